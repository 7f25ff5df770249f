package simulation

import (
	"fmt"
	"testing"
	"time"
)

const longHalt = 72 * time.Hour

// rebootAfterHalt stops the machines for halt, and starts them with clockError and without a saved time.
func rebootAfterHalt(s *Simulation, halt, clockError time.Duration, rebooted replicas) {
	s.Kill(rebooted...)
	s.ClearClockOrigins(rebooted...)
	s.RunFor(halt)
	s.SetWallClockError(clockError, rebooted...)
	s.Start(rebooted...)
	s.WaitForVoting(ConvergenceTimeout, rebooted...)
}

func TestLongHaltNeedsTheConfirmationsOfAWeakQuorum(t *testing.T) {
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		rebootAfterHalt(s, longHalt, 0, s.ListReplicas())
		requireBlockTimeError(s, -longHalt)
		s.ConfirmClocks(0, 1)
		requireBlockTimeError(s, -longHalt)
		s.ConfirmClocks(2)
		requireBlockTimeError(s, 0)
		for _, replica := range s.ListReplicas() {
			requireEqual(s, "the ignored lead", s.GetStatus(replica).ClockStep, 0)
		}
	})
}

func TestSavedTimesOfAWeakQuorumProveALongHalt(t *testing.T) {
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		s.Kill(s.ListReplicas()...)
		s.ClearClockOrigins(0, 1, 2, 3)
		s.RunFor(longHalt)
		s.Start(s.ListReplicas()...)
		s.WaitForVoting(ConvergenceTimeout, s.ListReplicas()...)
		requireBlockTimeError(s, 0)
	})
}

func TestHaltOfADayNeedsNoConfirmation(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		rebootAfterHalt(s, 24*time.Hour, 0, s.ListReplicas())
		requireBlockTimeError(s, 0)
	})
}

func TestDistantTimeIsNotAdoptedAfterAnHour(t *testing.T) {
	for _, rebooted := range []replicas{{3}, {2, 3}, {0, 1, 2, 3}} {
		t.Run(fmt.Sprint(len(rebooted), " reboots"), func(t *testing.T) {
			runSchedule(t, Config{Size: 4}, func(s *Simulation) {
				requireBlockTimeError(s, 0)
				s.SetWallClockError(longHalt, s.ListReplicas()...)
				rebootAfterHalt(s, 0, longHalt, rebooted)
				s.Pause(s.ListReplicas()...)
				s.RunFor(time.Hour + time.Minute)
				s.Resume(s.ListReplicas()...)
				s.RunFor(5 * time.Second)
				requireBlockTimeError(s, 0)
			})
		})
	}
}

func TestCorrectedDistantClocksNeedNoConfirmation(t *testing.T) {
	const halt = 3 * time.Hour
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		rebootAfterHalt(s, halt, longHalt, s.ListReplicas())
		requireBlockTimeError(s, -halt)
		s.SetWallClockError(0, s.ListReplicas()...)
		requireBlockTimeError(s, 0)
	})
}

func TestConfirmationAppliesOnlyToTheConfirmedClock(t *testing.T) {
	const step = 10 * time.Minute
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		s.SetWallClockError(step, s.ListReplicas()...)
		s.ConfirmClocks(s.ListReplicas()...)
		requireBlockTimeError(s, step)
		rebootAfterHalt(s, 0, longHalt, s.ListReplicas())
		for _, replica := range s.ListReplicas() {
			s.GetNode(replica).ConfirmClock(startTime.Add(step))
		}
		requireBlockTimeError(s, step)
	})
}

func TestRebootedReplicasDoNotProveAStepOfHoursToRunningOnes(t *testing.T) {
	const step = 20 * time.Hour
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		requireBlockTimeError(s, 0)
		s.SetWallClockError(step, s.ListReplicas()...)
		rebootAfterHalt(s, 0, step, replicas{3, 4, 5, 6})
		s.RunFor(5 * time.Second)
		requireBlockTimeError(s, 0)
	})
}
