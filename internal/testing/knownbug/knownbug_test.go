package knownbug

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestExpectFailureInvertsTheResult(t *testing.T) {
	for name, testCase := range map[string]struct {
		check                func(testing.TB)
		expectedFailureCount int
	}{
		"pass":    {func(testing.TB) {}, 1},
		"Errorf":  {func(t testing.TB) { t.Errorf("value is %d", 1) }, 0},
		"Fatalf":  {func(t testing.TB) { t.Fatalf("value is %d", 1) }, 0},
		"FailNow": {testing.TB.FailNow, 0},
	} {
		t.Run(name, func(t *testing.T) {
			failures := collectFailures(t, func(t testing.TB) { ExpectFailure(t, name, testCase.check) })
			require.Equal(t, len(failures), testCase.expectedFailureCount)
		})
	}
}
