package archive

import (
	"context"
	"path"
	"time"
)

// maxStalledFileReads is the number of stalled reads of one archive file at which no further one starts. Each keeps
// one of maxDirectoryReads workers, and an unreadable file is retried indefinitely.
const maxStalledFileReads = 4

type runningRead struct {
	name      string
	startTime time.Time
}

// countStalledReads returns the number of reads of name that have been running for stallTimeout.
func (d *directory) countStalledReads(name string) (count int) {
	for key := range d.runningReads.Range {
		if read := key.(*runningRead); read.name == name && time.Since(read.startTime) >= stallTimeout {
			count++
		}
	}
	return count
}

// runRead is runOnWorker for a read of the object name. At maxStalledFileReads, it returns ErrStalled at once.
func runRead[T any](ctx context.Context, d *directory, name string, read func() (T, error)) (result T, err error) {
	if path.Ext(name) == path.Ext(fileNameFormat) && d.countStalledReads(name) >= maxStalledFileReads {
		return result, ErrStalled
	}
	return runOnWorker(ctx, d.readers, func(context.Context, func()) (T, error) {
		running := &runningRead{name, time.Now()}
		d.runningReads.Store(running, nil)
		defer d.runningReads.Delete(running)
		return read()
	})
}
