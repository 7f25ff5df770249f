package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// stallTimeout is the time without progress after which a call of an ObjectStore fails.
	stallTimeout = 16 * time.Second
	// minStallTimeout is what remains of it for a call that follows a long wait for the lock.
	minStallTimeout = 3 * time.Second
)

// ErrStalled means that a call of an ObjectStore made no progress in time.
var ErrStalled = errors.New("the archive has not responded in time")

type lockWaitKey struct{}

type lockWait struct{ start, end time.Time }

// CountLockWaits returns a context in which a wait for the lock counts towards the stall timeout of the calls that
// follow it at once. The holder may have waited for the same store, and a command must not wait twice.
func CountLockWaits(ctx context.Context) context.Context {
	return context.WithValue(ctx, lockWaitKey{}, new(atomic.Pointer[lockWait]))
}

func recordLockWait(ctx context.Context, start time.Time) {
	if last, isCounted := ctx.Value(lockWaitKey{}).(*atomic.Pointer[lockWait]); isCounted {
		last.Store(&lockWait{start, time.Now()})
	}
}

func getFirstStallTimeout(ctx context.Context) time.Duration {
	if last, isCounted := ctx.Value(lockWaitKey{}).(*atomic.Pointer[lockWait]); isCounted {
		if waited := last.Load(); waited != nil && time.Since(waited.end) < time.Second {
			return max(stallTimeout-time.Since(waited.start), minStallTimeout)
		}
	}
	return stallTimeout
}

// RunWithStallTimeout runs call with a context that ends once reportProgress has not been called for stallTimeout.
// It then returns ErrStalled. A slow transfer has no time limit.
func RunWithStallTimeout(ctx context.Context, call func(ctx context.Context, reportProgress func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(getFirstStallTimeout(ctx), func() { cancel(ErrStalled) })
	defer timer.Stop()
	err := call(ctx, func() { timer.Reset(stallTimeout) })
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
