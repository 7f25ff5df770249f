package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
)

// rebootClockError is below wallclock.MaxLead, so the newest block does not refute it.
const rebootClockError = 20 * time.Hour

// The replicas have the same disks, clocks and messages as after a halt of rebootClockError with correct clocks.
func TestSimultaneousRebootsWithClocksHoursAheadDoNotMoveBlockTime(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		rebootAfterHalt(s, 0, rebootClockError, replicas{1, 2, 3})
		s.RunFor(5 * time.Second)
		s.SaveRequest(1, 5*time.Second)
		lead := time.Duration(s.GetExecutedBlock(s.GetLastExecuted()).Time - s.GetTrueTime())
		knownbug.ExpectFailure(t, "W19", func(t testing.TB) {
			if lead > time.Minute {
				t.Errorf("the block time is %v ahead, expected at most a minute", lead)
			}
		})
	})
}
