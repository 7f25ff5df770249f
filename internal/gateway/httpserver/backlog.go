package httpserver

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// acquireInTime takes size of budget within half of the time that ctx has left. Otherwise the head of a long queue would
// always be a request that is about to time out, and whose work its retry repeats.
func acquireInTime(ctx context.Context, budget *semaphore.Weighted, size int64) error {
	if ctx.Err() == nil && budget.TryAcquire(size) {
		return nil
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	return budget.Acquire(ctx, size)
}
