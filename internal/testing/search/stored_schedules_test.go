package search

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// openBugIDs holds the known issue of each schedule in testdata that still exceeds a bound.
var openBugIDs = map[string]string{
	"p99_slow_uplink.json": "R15",
	"rejoin_4_mbit.json":   "R8",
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
			values := measureSchedule(t, schedule).Values
			checkBounds := func(t testing.TB) {
				if err := new(Bounds).CheckValues(values); err != nil {
					t.Errorf("%v\nreplay: %s", err, schedule.FormatReplayCommand())
				}
			}
			if bugID, isOpen := openBugIDs[entry.Name()]; isOpen {
				knownbug.ExpectFailure(t, bugID, checkBounds)
			} else {
				checkBounds(t)
			}
		})
	}
}
