package storage

import "sync"

// The first write to preallocated space changes the file's extents, which its fdatasync must also make durable. While
// syncs are small, the log therefore writes zeros ahead of its records. See journal/log-sync-cost.md.
const (
	// prewriteSize is the number of zeros that are written at a time, once fewer are left. More would delay the syncs of
	// replicas that share a disk, which all write theirs at once.
	prewriteSize = WriteBackSize
	// maxPrewrittenSyncSize is the mean size of a sync from which writing every byte twice would cost more than it saves.
	maxPrewrittenSyncSize = 128 << 10
	// syncSizeDivisor is the weight of the earlier syncs in that mean.
	syncSizeDivisor = 8
)

// prewritableFile is a File whose syncs are faster for ranges that have been written before.
type prewritableFile interface {
	// WriteZeros writes zeros to a range that holds zeros, and starts to send them to the device. It may be called while other
	// ranges are written, and leaves errors of the device to the next Sync.
	WriteZeros(offset, length int64)
}

// prewriter writes zeros ahead of the records of one segment, on another goroutine.
type prewriter struct {
	// The latest range of zeros is from startOffset to endOffset. running waits for it.
	startOffset, endOffset int
	running                sync.WaitGroup
	// excessSize is the moving average of the bytes by which syncs exceed maxPrewrittenSyncSize.
	excessSize int
}

// waitForRange returns once no zeros can overwrite a record that ends at endOffset.
func (p *prewriter) waitForRange(endOffset int) {
	if endOffset > p.startOffset {
		p.running.Wait()
	}
}

// prewriteAfterSync follows a sync of syncSize bytes, so that the zeros can reach the device before the next one.
func (w *segmentWriter) prewriteAfterSync(syncSize int) {
	p := &w.prewriter
	p.excessSize += (syncSize - maxPrewrittenSyncSize - p.excessSize) / syncSizeDivisor
	file, isPrewritable := w.file.(prewritableFile)
	startOffset := max(p.endOffset, (w.endOffset/diskBlockSize+1)*diskBlockSize)
	if !isPrewritable || p.excessSize >= 0 || startOffset-w.endOffset >= prewriteSize || startOffset >= w.capacity {
		return
	}
	p.running.Wait()
	endOffset := min(startOffset+prewriteSize, w.capacity)
	p.startOffset, p.endOffset = startOffset, endOffset
	p.running.Go(func() { file.WriteZeros(int64(startOffset), int64(endOffset-startOffset)) })
}
