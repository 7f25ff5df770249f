package simulation

import (
	"fmt"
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

// rebootInTurn steps every clock to clockError, and then reboots one machine at a time.
func rebootInTurn(s *Simulation, clockError time.Duration) {
	s.SetWallClockError(clockError, s.ListReplicas()...)
	for _, replica := range s.ListReplicas() {
		rebootAfterHalt(s, time.Second, clockError, replicas{replica})
		s.RunFor(2 * time.Second)
	}
}

func TestRollingRebootDuringAClockStepDoesNotMoveBlockTime(t *testing.T) {
	for _, size := range []int{4, 7} {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) {
			runSchedule(t, Config{Size: size}, func(s *Simulation) {
				requireBlockTimeError(s, 0)
				rebootInTurn(s, rebootClockError)
				requireBlockTimeError(s, 0)
				s.SetWallClockError(0, s.ListReplicas()...)
				requireBlockTimeError(s, 0)
				requireEqual(s, "the ignored step", s.GetStatus(0).ClockStep, 0)
			})
		})
	}
}

func TestCorrectClockStepIsAdoptedAfterARollingReboot(t *testing.T) {
	for name, adoptStep := range map[string]func(*Simulation){
		"f+1 confirmations": func(s *Simulation) { s.ConfirmClocks(0, 1) },
		"an hour": func(s *Simulation) {
			s.Pause(s.ListReplicas()...)
			s.RunFor(time.Hour)
			s.Resume(s.ListReplicas()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4}, func(s *Simulation) {
				rebootAfterHalt(s, time.Hour, -10*time.Minute, s.ListReplicas())
				requireBlockTimeError(s, -10*time.Minute)
				rebootInTurn(s, 0)
				requireBlockTimeError(s, -10*time.Minute)
				adoptStep(s)
				s.RunFor(5 * time.Second)
				requireBlockTimeError(s, 0)
			})
		})
	}
}
