package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestSleepEndsWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.NoError(t, Sleep(ctx, 2*time.Second))
		require.ErrorIs(t, Sleep(ctx, 2*time.Second), context.DeadlineExceeded)
		require.ErrorIs(t, Sleep(ctx, 0), context.DeadlineExceeded)
		if elapsed := time.Since(startTime); elapsed != 3*time.Second {
			t.Errorf("slept for %v, expected 3s", elapsed)
		}
	})
}
