package statement

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/support/recovery"
)

const (
	// stallTimeout is the time after which a reader stops waiting for one access to the index's files.
	stallTimeout = time.Second
	// stalledGapBlocks is the number of blocks that it then reads from history before it tries the index again.
	stalledGapBlocks = 1024
)

// accessFiles runs access, which uses the index's files, and reports whether it has returned. A system call cannot be
// cancelled, so a server runs access on another goroutine, and abandons it after stallTimeout or once ctx ends. After
// false, the caller must not touch what access uses. No access starts while another is stalled, which bounds
// the goroutines.
func (x Index) accessFiles(ctx context.Context, access func()) (isComplete bool) {
	if x.writer == nil {
		access()
		return true
	}
	if x.writer.stalledCount.Load() > 0 {
		return false
	}
	completed := make(chan struct{})
	stalled := make(chan struct{})
	timer := time.AfterFunc(stallTimeout, func() {
		x.writer.stalledCount.Add(1)
		close(stalled)
		<-completed
		x.writer.stalledCount.Add(-1)
	})
	var failure error
	go func() {
		failure = recovery.Run(ctx, access)
		timer.Stop()
		close(completed)
	}()
	select {
	case <-completed:
		return failure == nil
	case <-stalled:
	case <-ctx.Done():
	}
	return false
}
