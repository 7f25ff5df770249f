// Package workerpool bounds the number of slow tasks that requests run at once.
package workerpool

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// Pool runs a bounded number of tasks, in order of arrival. It is safe for concurrent use.
type Pool struct {
	workers   *semaphore.Weighted
	busyError error
}

// New returns a pool whose RunTask returns busyError if no worker becomes free in time.
func New(workerCount int, busyError error) *Pool {
	return &Pool{semaphore.NewWeighted(int64(workerCount)), busyError}
}

// RunTask waits for a worker during half of the time until the deadline that ctx must have. A task that began later
// would, under overload, mostly time out and waste the worker.
func (p *Pool) RunTask(ctx context.Context, task func() error) error {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	if p.workers.Acquire(ctx, 1) != nil {
		return p.busyError
	}
	defer p.workers.Release(1)
	return task()
}
