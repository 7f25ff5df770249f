package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// 9 Byzantine replicas and 2 disk losses in succession, so at most 10 faults at a time. All 22 correct replicas store the
// block for their PREPARE. Only 2 learn that it committed; the other 20 install a snapshot and discard it.
func TestPreparedCopiesSurviveASnapshot(t *testing.T) {
	byzantineReplicas, signers := listRange(1, 9), replicas{10, 11}
	runSchedule(t, Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...), CheckpointBlocks: 8}, func(s *Simulation) {
		others := s.ListReplicas(slices.Concat(byzantineReplicas, signers)...)
		s.FreezeViewTimers(true)
		s.Drop(MatchKinds(protocol.KindHistoryResponse, protocol.KindBatchResponse).SentBy(byzantineReplicas...))
		withheld := s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate).SentTo(others...))
		saved := s.SaveRequest(0, time.Second).Reply.Sequence
		saveRequests(s, 1, 8)
		// The backfill is slower than the faults below, as it is behind any newer gap.
		backfill := s.Drop(MatchKinds(protocol.KindHistoryResponse))
		waitForSnapshots(s, ConvergenceTimeout, len(others))
		withheld.Remove()
		s.FreezeViewTimers(false)
		saveRequests(s, 1, 40)
		s.WaitForConvergence(ConvergenceTimeout)
		s.RunFor(time.Second)
		t.Logf("correct holders of block %d after the snapshot: %v", saved, listHolders(s, saved))
		for _, replica := range signers {
			replaceWithEmptyDisk(s, replica)
			t.Logf("holders after replica %d has recovered: %v", replica, listHolders(s, saved))
		}
		backfill.Remove()
		s.RunFor(30 * time.Second)
		if holders := listHolders(s, saved); len(holders) == 0 {
			t.Errorf("no correct replica holds saved block %d, expected at least 1", saved)
		}
	})
}
