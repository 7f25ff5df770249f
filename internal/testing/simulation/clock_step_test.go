package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// requireBlockTimeError saves requests until a block has new readings, and compares its time with the true time.
func requireBlockTimeError(s *Simulation, expected time.Duration) {
	for range 4 {
		s.RunFor(500 * time.Millisecond)
		s.SaveRequest(0, time.Second)
	}
	actual := time.Duration(s.GetExecutedBlock(s.GetLastExecuted()).Time - s.GetTrueTime())
	requireEqual(s, "the error of the block time", actual.Round(5*time.Second), expected)
}

func TestCorrectedClockStepDoesNotMoveBlockTime(t *testing.T) {
	for name, test := range map[string]struct {
		step    time.Duration
		stepped replicas
	}{
		"f+1 clocks 9 days ahead":   {9 * 24 * time.Hour, replicas{0, 3}},
		"every clock a year ahead":  {365 * 24 * time.Hour, replicas{0, 1, 2, 3}},
		"every clock a minute back": {-time.Minute, replicas{0, 1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4}, func(s *Simulation) {
				for _, clockError := range []time.Duration{0, test.step, test.step, 0} {
					s.SetWallClockError(clockError, test.stepped...)
					requireBlockTimeError(s, 0)
				}
			})
		})
	}
}

func TestClockStepThatLastsAnHourIsAdopted(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		s.SetWallClockError(10*time.Minute, s.ListReplicas()...)
		requireBlockTimeError(s, 0)
		s.Pause(s.ListReplicas()...)
		s.RunFor(time.Hour - 20*time.Second)
		s.Resume(s.ListReplicas()...)
		s.RunFor(5 * time.Second)
		requireBlockTimeError(s, 0)
		s.RunFor(20 * time.Second)
		requireBlockTimeError(s, 10*time.Minute)
	})
}

func TestStartDuringAClockStepDoesNotMoveBlockTime(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		s.Kill(2, 3)
		s.ClearClockOrigins(2, 3)
		s.SetWallClockError(40*24*time.Hour, 2, 3)
		s.Start(2, 3)
		s.WaitForVoting(ConvergenceTimeout, 2, 3)
		requireBlockTimeError(s, 0)
		s.Kill(1) // Every quorum now has both clocks.
		s.RunFor(3 * time.Second)
		requireBlockTimeError(s, 0)
		s.SetWallClockError(0, 2, 3)
		requireBlockTimeError(s, 0)
		requireEqual(s, "the ignored step", s.GetStatus(2).ClockStep, 0)
	})
}

func TestRestartWithoutARebootDuringAClockStepDoesNotMoveBlockTime(t *testing.T) {
	const step = 40 * 24 * time.Hour
	for _, restarted := range []replicas{{1, 2, 3}, {0, 1, 2, 3}} {
		t.Run(fmt.Sprint(len(restarted), " replicas"), func(t *testing.T) {
			runSchedule(t, Config{Size: 4}, func(s *Simulation) {
				requireBlockTimeError(s, 0)
				for _, clockError := range []time.Duration{step, step, 0} {
					s.Kill(restarted...)
					s.RunFor(10 * time.Second)
					s.SetWallClockError(clockError, restarted...)
					s.Start(restarted...)
					s.WaitForVoting(ConvergenceTimeout, restarted...)
					requireBlockTimeError(s, 0)
					requireEqual(s, "the ignored step", s.GetStatus(1).ClockStep, clockError)
				}
			})
		})
	}
}

func TestClockStepAcrossARestartIsAdoptedAfterAnHour(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		all := s.ListReplicas()
		requireBlockTimeError(s, 0)
		s.Kill(all...)
		s.SetWallClockError(10*time.Minute, all...)
		s.Start(all...)
		s.WaitForVoting(ConvergenceTimeout, all...)
		requireBlockTimeError(s, 0)
		s.Pause(all...)
		s.RunFor(time.Hour)
		s.Resume(all...)
		s.RunFor(5 * time.Second)
		requireBlockTimeError(s, 10*time.Minute)
	})
}

func TestRestartWithoutARebootFollowsNoSlowClocks(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		all := s.ListReplicas()
		requireBlockTimeError(s, 0)
		s.Kill(all...)
		s.RunFor(2 * time.Minute)
		s.ClearClockOrigins(0, 1)
		s.SetWallClockError(-time.Minute, 0, 1)
		s.Start(all...)
		s.RunFor(3 * time.Second)
		s.SetWallClockError(0, 0, 1)
		s.RunFor(5 * time.Second)
		requireBlockTimeError(s, 0)
	})
}

// A quorum that reboots with one wrong time cannot tell it from a long outage.
func TestStartOfAQuorumDuringAClockStepDoesNotMoveBlockTime(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		s.Kill(1, 2, 3)
		s.ClearClockOrigins(1, 2, 3)
		s.SetWallClockError(40*24*time.Hour, 1, 2, 3)
		s.Start(1, 2, 3)
		s.RunFor(5 * time.Second)
		s.SaveRequest(1, 5*time.Second)
		if lead := time.Duration(s.GetExecutedBlock(s.GetLastExecuted()).Time - s.GetTrueTime()); lead > time.Minute {
			t.Errorf("the block time is %v ahead, expected at most a minute", lead)
		}
	})
}

// Correct clocks that start beside f+1 slow ones follow them, but claim their own time, which proves the correction of the slow ones.
func TestCorrectionOfSlowStartClocksMovesBlockTime(t *testing.T) {
	const lag = 72 * time.Hour
	runSchedule(t, Config{Size: 4, WallClockErrors: map[protocol.MemberID]time.Duration{0: -lag, 1: -lag}}, func(s *Simulation) {
		s.RunFor(3 * time.Second)
		s.SetWallClockError(0, 0, 1)
		s.RunFor(5 * time.Second)
		s.SaveRequest(1, 5*time.Second)
		if actual := time.Duration(s.GetTrueTime() - s.GetExecutedBlock(s.GetLastExecuted()).Time); actual > time.Minute {
			t.Errorf("the block time is %v behind, expected at most a minute", actual)
		}
		s.Kill(1, 2, 3)
		s.ClearClockOrigins(1, 2, 3)
		s.Start(1, 2, 3)
		s.WaitForVoting(ConvergenceTimeout, 1, 2, 3)
		requireBlockTimeError(s, 0)
	})
}

func TestUncheckedStartClocksDoNotConfirmAStep(t *testing.T) {
	const step = 40 * 24 * time.Hour
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		s.SetWallClockError(step, s.ListReplicas()...)
		s.RunFor(time.Second)
		s.Kill(2, 3)
		s.ClearClockOrigins(2, 3)
		s.Pause(1)
		s.Start(2, 3)
		s.RunFor(500 * time.Millisecond)
		s.Resume(1)
		s.WaitForVoting(ConvergenceTimeout, 2, 3)
		s.RunFor(5 * time.Second)
		requireBlockTimeError(s, 0)
		requireEqual(s, "the ignored step", s.GetStatus(0).ClockStep, step)
	})
}

func TestCorrectionDuringAnOutageIsAdoptedAfterIt(t *testing.T) {
	runSchedule(t, Config{Size: 4, WallClockErrors: map[protocol.MemberID]time.Duration{0: -time.Hour}}, func(s *Simulation) {
		s.Kill(2, 3)
		s.RunFor(3 * time.Second)
		s.SetWallClockError(0, 0)
		s.RunFor(time.Second)
		requireEqual(s, "the unconfirmed step", s.GetStatus(0).ClockStep, time.Hour)
		s.Start(2, 3)
		s.RunFor(4 * time.Second)
		requireEqual(s, "the ignored step", s.GetStatus(0).ClockStep, 0)
	})
}

func restartWithClockError(s *Simulation, clockError time.Duration) {
	all := s.ListReplicas()
	s.Kill(all...)
	s.SetWallClockError(clockError, all...)
	s.Start(all...)
	s.WaitForVoting(ConvergenceTimeout, all...)
	s.RunFor(2 * time.Second)
}

func TestStartBehindTheLastBlockKeepsTheSavedTime(t *testing.T) {
	for _, clockError := range []time.Duration{0, 40 * 24 * time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) {
			runSchedule(t, Config{Size: 4}, func(s *Simulation) {
				requireBlockTimeError(s, 0)
				restartWithClockError(s, -72*time.Hour)
				restartWithClockError(s, clockError)
				requireEqual(s, "the ignored step", s.GetStatus(0).ClockStep, clockError)
				requireBlockTimeError(s, 0)
			})
		})
	}
}

func TestRestartDiscardsASavedTimeBehindTheLastBlock(t *testing.T) {
	runSchedule(t, Config{Size: 4, WallClockErrors: map[protocol.MemberID]time.Duration{3: -72 * time.Hour}}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		s.Kill(s.ListReplicas()...)
		s.SetWallClockError(0, 3)
		s.Start(3)
		s.RunFor(time.Second)
		requireEqual(s, "the ignored step", s.GetStatus(3).ClockStep, 0)
	})
}
