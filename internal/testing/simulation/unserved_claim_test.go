package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const emptiedReplica = 3

func requireScarceBlocks(s *Simulation, expected bool) {
	requireEqual(s, "whether scarce blocks delay readiness", s.GetStatus(emptiedReplica).History.ScarceBlockCount > 0, expected)
}

// claimPrunedHistory lets claimants claim the oldest blocks after every replica has pruned them, and empties a disk.
func claimPrunedHistory(s *Simulation, claimants ...protocol.MemberID) {
	saveLargeHistory(s)
	s.PruneLogs(s.ListReplicas()...)
	claimHistory(s, claimants, protocol.SequenceRange{First: 1, Last: 10})
	replaceWithEmptyDisk(s, emptiedReplica)
}

func TestFalseClaimOfOneVoterDelaysReadinessForALimitedTime(t *testing.T) {
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(0)}, func(s *Simulation) {
		claimPrunedHistory(s, 0)
		s.RunFor(170 * time.Second)
		requireScarceBlocks(s, true)
		s.RunFor(20 * time.Second)
		requireScarceBlocks(s, false)
	})
}

func TestUnservedClaimsOfAWeakQuorumKeepDelayingReadiness(t *testing.T) {
	runSchedule(t, Config{Size: 4, Byzantine: listScriptedByzantine(0)}, func(s *Simulation) {
		claimPrunedHistory(s, 0, 1)
		s.RunFor(4 * time.Minute)
		requireScarceBlocks(s, true)
	})
}

func TestSlowBackfillFromTheLastHolderKeepsDelayingReadiness(t *testing.T) {
	const holder = 2
	config := Config{Size: 4, AdjustTuning: func(tuning *environment.Tuning) { tuning.BackfillBytesPerSecond = 512 }}
	runSchedule(t, config, func(s *Simulation) {
		saveLargeHistory(s)
		s.PruneLogs(s.ListReplicas(holder)...)
		s.CutOneWay(replicas{holder}, replicas{emptiedReplica}) // Otherwise the holder's log is replayed.
		dropped := s.Drop(MatchKinds(protocol.KindHistoryResponse))
		replaceWithEmptyDisk(s, emptiedReplica)
		s.Heal()
		s.RunFor(10 * time.Second)
		// The peers have pruned to different sequences, so two of them claim some later blocks.
		holderBlockCount := s.GetStatus(emptiedReplica).History.LastSequence
		requireHolderBlocks := func(expected bool) {
			requireEqual(s, "whether the holder's blocks delay readiness", s.GetStatus(emptiedReplica).History.ScarceBlockCount > holderBlockCount/2, expected)
		}
		requireHolderBlocks(true)
		s.RunFor(3 * time.Minute)
		requireHolderBlocks(false)

		dropped.Remove()
		s.RunFor(20 * time.Second)
		for range 20 {
			requireHolderBlocks(true)
			s.RunFor(10 * time.Second)
		}
	})
}
