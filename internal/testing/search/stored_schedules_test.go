package search

import (
	"fmt"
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
	"p99_slow_uplink.json":             "R15",
	"p99_slow_uplink_second_seed.json": "R15",
	"rejoin_2_mbit_second_seed.json":   "R8",
	"rejoin_lossy_31.json":             "R8",
}

// openBugSeedCount is the number of seeds under which a schedule must meet its bounds before its bug counts as fixed.
const openBugSeedCount = 48

func loadStoredSchedule(t *testing.T, name string) Schedule {
	text, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	schedule, err := ParseSchedule(string(text))
	require.NoError(t, err)
	return schedule
}

func checkStoredSchedule(t *testing.T, name string, schedule Schedule) error {
	measurement := measureSchedule(t, schedule)
	// The objectives exclude any time while a flood fills the rejoiner's link, so they would show R8 only by chance.
	if strings.HasPrefix(name, "rejoin_") && measurement.RejoinTime > simulation.ConvergenceTimeout {
		return fmt.Errorf("the rejoin took %v, expected at most %v", measurement.RejoinTime, simulation.ConvergenceTimeout)
	}
	if err := new(Bounds).CheckValues(measurement.Values); err != nil {
		return fmt.Errorf("%w\nreplay: %s", err, schedule.FormatReplayCommand())
	}
	return nil
}

func TestStoredSchedulesStayWithinTheBounds(t *testing.T) {
	entries, err := os.ReadDir("testdata")
	require.NoError(t, err)
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			schedule := loadStoredSchedule(t, entry.Name())
			bugID, isOpen := openBugIDs[entry.Name()]
			if !isOpen {
				require.NoError(t, checkStoredSchedule(t, entry.Name(), schedule))
				return
			}
			// An open bug may need a certain timing, which any change of the protocol shifts.
			violation := checkStoredSchedule(t, entry.Name(), schedule)
			for count := 1; violation == nil && count < openBugSeedCount; count++ {
				schedule.Seed++
				violation = checkStoredSchedule(t, entry.Name(), schedule)
			}
			knownbug.ExpectFailure(t, bugID, func(t testing.TB) { require.NoError(t, violation) })
		})
	}
}

// The live traffic takes about all of the link. The rejoin needs the capacity of the duplicates, of the backfill and of most certificates.
func TestRejoinBesideAFloodThatAlmostFillsTheLinkEndsUnderEverySeed(t *testing.T) {
	const name, seedCount = "rejoin_4_mbit.json", 12
	for offset := range uint64(seedCount) {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			t.Parallel()
			schedule := loadStoredSchedule(t, name)
			schedule.Seed += offset
			require.NoError(t, checkStoredSchedule(t, name, schedule))
		})
	}
}
