package archive

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// workerPool limits the concurrent calls of one kind. A queued call makes progress while a running one does.
type workerPool struct {
	workers *semaphore.Weighted
	// queued has the *func() that reports the progress of each queued call as its keys.
	queued sync.Map
}

func newWorkerPool(workerCount int64) *workerPool {
	return &workerPool{workers: semaphore.NewWeighted(workerCount)}
}

func (p *workerPool) acquireWorker(ctx context.Context, reportProgress func()) error {
	p.queued.Store(&reportProgress, nil)
	defer p.queued.Delete(&reportProgress)
	return p.workers.Acquire(ctx, 1)
}

func (p *workerPool) reportQueueProgress() {
	for reportProgress := range p.queued.Range {
		(*reportProgress.(*func()))()
	}
}

// runOnWorker returns the result of call, unless ctx ends or call stalls first. A system call cannot be canceled, so
// call then continues on its own goroutine and keeps its worker. It must share no buffer with the caller.
func runOnWorker[T any](ctx context.Context, pool *workerPool, call func(ctx context.Context, reportProgress func()) (T, error)) (result T, err error) {
	err = RunWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		if err := pool.acquireWorker(ctx, reportProgress); err != nil {
			return err
		}
		var value T
		completion := make(chan error, 1)
		go func() {
			var err error
			value, err = call(ctx, func() {
				reportProgress()
				pool.reportQueueProgress()
			})
			pool.reportQueueProgress()
			pool.workers.Release(1)
			completion <- err
		}()
		select {
		case err := <-completion:
			result = value
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return result, err
}
