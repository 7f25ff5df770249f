// Package wait pauses a goroutine in a way that a context can end.
package wait

import (
	"context"
	"time"
)

// Sleep returns after duration, or earlier if ctx ends. The result is nil unless ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
