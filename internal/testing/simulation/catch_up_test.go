package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

var outagesByName = map[string]func(*Simulation){
	"cut":     func(s *Simulation) { s.Isolate(staleReplica) },
	"restart": func(s *Simulation) { s.Kill(staleReplica) },
}

func endOutage(s *Simulation) {
	s.Heal()
	s.Start(staleReplica)
}

func TestRejoinerVotesOnlyOnceItsBacklogIsSmall(t *testing.T) {
	const requestSize, maxBacklogCount = 200_000, 25
	for name, beginOutage := range outagesByName {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30}, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindCheckpointVote).SentTo(staleReplica))
				beginOutage(s)
				for range 80 {
					s.clients[0].origin = 0
					s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(20, requestSize/20).IsSaved)
				}
				s.SetResources(Resources{CPURate: 20 << 20}, staleReplica)
				endOutage(s)
				s.RunFor(300 * time.Millisecond)
				s.WaitUntil("the rejoiner votes", ConvergenceTimeout, func() bool { return s.GetStatus(staleReplica).Voting })
				if backlogCount := s.GetStatus(0).LastCommitted - s.GetStatus(staleReplica).LastExecuted; backlogCount > maxBacklogCount {
					s.Failf("the rejoiner votes with %d blocks unexecuted, expected at most %d", backlogCount, maxBacklogCount)
				}
			})
		})
	}
}

func TestRejoinerReplaysNothingAfterAnOldCheckpointWhileItAwaitsATarget(t *testing.T) {
	const requestSize = 20_000
	for name, beginOutage := range outagesByName {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 9 << 20, HasIncrementalSnapshots: true}, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindHistoryResponse))
				beginOutage(s)
				for range 600 {
					s.clients[0].origin = 0
					s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(10, requestSize/10).IsSaved)
				}
				s.RunFor(2 * time.Second)
				s.Delay(MatchKinds(protocol.KindCertificate).SentTo(staleReplica), 20*time.Millisecond)
				s.Delay(MatchKinds(protocol.KindCheckpointVote).SentTo(staleReplica), 200*time.Millisecond)
				endOutage(s)
				s.WaitForRejoin(ConvergenceTimeout, staleReplica)
				requireReceivedAtMost(s, protocol.KindBatchResponse, 2*requestSize)
			})
		})
	}
}

// A transfer takes longer than a fetch, so each would leave the replica far enough behind for the next.
func TestReplicaThatFetchesLiveBatchesStartsNoTransfer(t *testing.T) {
	runScript(t, Config{Size: 4, CheckpointBlocks: 2}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindBatch).SentTo(staleReplica))
		s.Delay(MatchKinds(protocol.KindBatchResponse).SentTo(staleReplica), 60*time.Millisecond)
		s.StartLoad(Load{Interval: Latency{0, 20 * time.Millisecond}, Window: 16})
		s.RunFor(time.Second)
		requireEqual(s, "the number of transfers", s.GetResult().TransferCount, 0)
	})
}
