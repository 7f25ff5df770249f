package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// A distant replica that gets no proposals learns of the head in jumps of more than chain.Window.
func TestTransferEndsWithoutALinkToTheLeader(t *testing.T) {
	const rejoiner = 3
	config := Config{
		Size: 4, CheckpointBlocks: 512, CheckpointBytes: 1 << 30, StateChunkCount: 64, StateChunkSize: 16 << 10,
		AdjustTuning: func(tuning *environment.Tuning) {
			tuning.BlockInterval, tuning.BatchInterval = 2*time.Millisecond, 2*time.Millisecond
		},
	}
	runSchedule(t, config, func(s *Simulation) {
		s.SetRoute(Route{ExtraDelay: 200 * time.Millisecond}, rejoiner)
		s.RunFor(2 * time.Second)
		s.Isolate(rejoiner)
		var submitRequest func()
		submitRequest = func() {
			s.SubmitToPreferredOrigin(0, 4, 1000)
			s.After(2*time.Millisecond, submitRequest)
		}
		submitRequest()
		s.RunFor(3 * time.Second)
		// These filters space certificates and checkpoints as three times the simulated block rate does.
		s.Drop(MatchKinds(protocol.KindCertificate).SentBy(0).SentTo(rejoiner))
		s.Drop(Match{Predicate: func(envelope Envelope) bool {
			vote, isVote := envelope.Message.(*protocol.CheckpointVote)
			return isVote && vote.Checkpoint.Sequence%(2*chain.Window) != 0
		}})
		s.Heal()
		cutBothWays(s, replicas{rejoiner}, replicas{s.GetLeader()})
		target := uint64(s.GetLastExecuted())
		s.WaitUntil("the replica executes the blocks of the outage", ConvergenceTimeout, func() bool { return s.GetStatus(rejoiner).LastExecuted >= target })
		if actual := s.GetStatus(rejoiner).StateTransfers; actual < 1 || actual > 2 {
			s.Failf("the replica chose %d targets, expected 1 or 2", actual)
		}
	})
}
