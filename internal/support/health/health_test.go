package health

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func hasSample(t *testing.T, registry *Registry, sample string) bool {
	recorder := httptest.NewRecorder()
	registry.NewMetricsHandler().ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	return strings.Contains(recorder.Body.String(), sample)
}

func TestLastingConditionShowsInStatusReadinessMetricAndOneLogLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		registry := NewRegistry(slog.New(slog.NewTextHandler(&log, nil)))
		condition := registry.Register("disk_full", Critical, time.Second)
		condition.Report(errors.New("transient"))
		advanceTime(900 * time.Millisecond)
		condition.Report(nil)
		condition.Report(errors.New("first cause"))
		advanceTime(900 * time.Millisecond)
		require.Equal(t, len(registry.ListProblems()), 0)

		advanceTime(100 * time.Millisecond)
		condition.Report(errors.New("second cause"))
		require.Equal(t, CheckReadiness(registry.ListProblems()).Error(), "disk_full: second cause")
		require.Equal(t, hasSample(t, registry, `viewsync_problem{problem="disk_full",severity="critical"} 1`), true)

		condition.Report(nil)
		require.NoError(t, CheckReadiness(registry.ListProblems()))
		require.Equal(t, hasSample(t, registry, `viewsync_problem{problem="disk_full",severity="critical"} 0`), true)
		require.Equal(t, strings.Count(log.String(), "problem detected"), 1)
		require.Equal(t, strings.Count(log.String(), "problem resolved"), 1)
	})
}

func TestFinishedOperationsDoNotHideABlockedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := NewRegistry(slog.New(slog.DiscardHandler))
		condition := registry.Register("write_stalled", Critical, time.Second)
		finishBlocked := condition.TrackOperation("a write")
		for range 4 {
			advanceTime(300 * time.Millisecond)
			condition.TrackOperation("another write")()
		}
		require.Equal(t, registry.ListProblems()[0].Cause, "a write has not finished after 1s")
		finishBlocked()
		require.Equal(t, len(registry.ListProblems()), 0)
	})
}

func TestWarningLeavesTheProcessReady(t *testing.T) {
	registry := NewRegistry(slog.New(slog.DiscardHandler))
	registry.Register("certificate_expiring", Warning, 0).Report(errors.New("3 days left"))
	require.Equal(t, len(registry.ListProblems()), 1)
	require.NoError(t, CheckReadiness(registry.ListProblems()))
}
