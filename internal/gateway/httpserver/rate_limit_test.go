package httpserver

import (
	"context"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestCallThatHasEndedIsNotReportedAsRateLimited(t *testing.T) {
	limit := rate.NewLimiter(rate.Every(time.Hour), 1)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, waitForRateLimit(ended, limit), context.Canceled)
	require.NoError(t, waitForRateLimit(t.Context(), limit))
	require.ErrorContains(t, waitForRateLimit(t.Context(), limit), api.CodeRateLimited)
}

// overdueContext is a context whose deadline has passed, and whose timer has not run yet.
type overdueContext struct{ context.Context }

func (overdueContext) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

func TestCallPastItsDeadlineIsNotReportedAsRateLimited(t *testing.T) {
	limit := rate.NewLimiter(rate.Every(time.Hour), 1)
	require.ErrorIs(t, waitForRateLimit(overdueContext{t.Context()}, limit), context.DeadlineExceeded)
	require.NoError(t, waitForRateLimit(t.Context(), limit))
}
