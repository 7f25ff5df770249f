package httpserver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/testing/require"
)

func TestBacklogThatOutlastsTheTimeoutDrainsAtThePeakRate(t *testing.T) {
	const requestCount = 300
	const serviceTime = 100 * time.Millisecond
	const timeout = 10 * serviceTime
	const maxDrainTime = requestCount * serviceTime * 10 / 9
	synctest.Test(t, func(t *testing.T) {
		budget := semaphore.NewWeighted(1)
		sendAttempt := func() (isAnswered bool) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if acquireInTime(ctx, budget, 1) != nil {
				return false
			}
			defer budget.Release(1)
			time.Sleep(serviceTime)
			return ctx.Err() == nil
		}
		startTime := time.Now()
		var callers sync.WaitGroup
		for range requestCount {
			time.Sleep(serviceTime / 7)
			callers.Go(func() {
				for !sendAttempt() && time.Since(startTime) < maxDrainTime {
					time.Sleep(time.Second)
				}
			})
		}
		callers.Wait()
		require.Equal(t, time.Since(startTime) < maxDrainTime, true)
	})
}
