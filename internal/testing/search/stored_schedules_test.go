package search

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/testing/simulation"
)

// openBugIDs holds the known issue of each schedule in testdata that still exceeds a bound.
var openBugIDs = map[string]string{
	"p99_slow_uplink_second_seed.json": "R15",
	"rejoin_lossy_31.json":             "R8",
}

func TestStoredSchedulesStayWithinTheBounds(t *testing.T) {
	entries, err := os.ReadDir("testdata")
	require.NoError(t, err)
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(filepath.Join("testdata", entry.Name()))
			require.NoError(t, err)
			schedule, err := ParseSchedule(string(text))
			require.NoError(t, err)
			measurement := measureSchedule(t, schedule)
			bugID, isOpen := openBugIDs[entry.Name()]
			checkBounds := func(t testing.TB) {
				// The objectives excuse any time while a flood fills the rejoiner's link, so they would show R8 only by chance.
				if strings.HasPrefix(entry.Name(), "rejoin_") && measurement.RejoinTime > simulation.ConvergenceTimeout {
					t.Errorf("the rejoin took %v, expected at most %v", measurement.RejoinTime, simulation.ConvergenceTimeout)
				}
				if err := new(Bounds).CheckValues(measurement.Values); err != nil {
					t.Errorf("%v\nreplay: %s", err, schedule.FormatReplayCommand())
				}
			}
			if isOpen {
				knownbug.ExpectFailure(t, bugID, checkBounds)
			} else {
				checkBounds(t)
			}
		})
	}
}
