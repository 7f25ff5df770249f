package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// Each disk is replaced as soon as the previous replica votes again and the status allows it.
// Nothing is dropped or delayed. The low backfill rate stands for a history of some hundred GB.
func TestRollingDiskLossesKeepHistory(t *testing.T) {
	runRollingDiskLosses(t, func(s *Simulation, replica protocol.MemberID) bool { return s.GetStatus(replica).History.IsRedundant })
}

// An orchestrator waits only for the readiness of every replica.
func TestRollingDiskLossesOfReadyReplicasKeepHistory(t *testing.T) {
	runRollingDiskLosses(t, func(s *Simulation, _ protocol.MemberID) bool {
		return !slices.ContainsFunc(s.ListReplicas(), func(replica protocol.MemberID) bool {
			status := s.GetStatus(replica)
			return !status.Voting || status.History.ScarceBlockCount > 0
		})
	})
}

func runRollingDiskLosses(t *testing.T, canReplaceDisk func(*Simulation, protocol.MemberID) bool) {
	t.Helper()
	config := Config{Size: 4, AdjustTuning: func(tuning *environment.Tuning) { tuning.BackfillBytesPerSecond = 20 << 10 }}
	runScript(t, config, func(s *Simulation) {
		first := s.SaveRequest(0, time.Second).Reply.Sequence
		s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 4, PaddingSize: 4000})
		s.RunFor(3 * time.Second)
		s.StopLoad()
		for _, replica := range s.ListReplicas() {
			s.WaitUntil("the disk may be replaced", 10*time.Minute, func() bool { return canReplaceDisk(s, replica) })
			replaceWithEmptyDisk(s, replica)
			s.RunFor(5 * time.Second)
		}
		s.RunFor(10 * time.Minute)
		if holders := listHolders(s, first); len(holders) == 0 {
			t.Errorf("no replica holds saved block %d of %d, expected at least 1", first, s.GetLastExecuted())
		}
	})
}
