package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestOnlyTheWrongClocksReportSkewUntilTheyAreCorrected(t *testing.T) {
	clockErrors := map[protocol.MemberID]time.Duration{1: 20 * time.Hour, 2: -5 * time.Second}
	runSchedule(t, Config{Size: 7, WallClockErrors: clockErrors}, func(s *Simulation) {
		s.RunFor(time.Second)
		for _, replica := range s.ListReplicas() {
			requireEqual(s, "the skew", s.GetStatus(replica).ClockSkew.Round(time.Second), clockErrors[replica])
		}
		requireEqual(s, "the ignored lead", s.GetStatus(1).ClockStep.Round(time.Second), clockErrors[1])
		for _, peer := range s.GetStatus(0).Peers {
			requireEqual(s, "the offset of a peer", peer.ClockOffset.Round(time.Second), clockErrors[protocol.MemberID(peer.ID)])
		}
		for _, peer := range s.GetStatus(2).Peers {
			requireEqual(s, "the offset of a peer from the slow clock", peer.ClockOffset.Round(time.Second), clockErrors[protocol.MemberID(peer.ID)]-clockErrors[2])
		}
		s.SetWallClockError(0, 1, 2)
		s.RunFor(time.Second)
		for _, peer := range s.GetStatus(0).Peers {
			status := s.GetStatus(protocol.MemberID(peer.ID))
			requireEqual(s, "the offset, step and skew", [3]time.Duration{peer.ClockOffset, status.ClockStep, status.ClockSkew}, [3]time.Duration{})
		}
	})
}

func TestReplicasThatStartDuringAStepDoNotConfirmIt(t *testing.T) {
	runSchedule(t, Config{Size: 7}, func(s *Simulation) {
		s.SetWallClockError(24*time.Hour, s.ListReplicas()...)
		s.Kill(5, 6)
		s.Start(5, 6)
		requireBlockTimeError(s, 0)
		requireEqual(s, "the ignored step", s.GetStatus(0).ClockStep, 24*time.Hour)
	})
}
