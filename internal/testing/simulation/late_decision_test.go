package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

func TestBareQuorumCheckRepeatsIfAVoterJoinsMeanwhile(t *testing.T) {
	runScript(t, Config{Size: 4, SpareCount: 1, HasOperators: true}, func(s *Simulation) {
		entry := protocol.Member{Name: "joiner", PeerAddress: "peer:4", ClientAddress: "client:4", ReplicaKey: signing.PublicKey(newPlainKey(replicaKeyTag, 4))}
		change := &governance.Change{Kind: governance.KindAdd, Entry: entry, ClientKeys: []signing.PublicKey{signing.PublicKey(newPlainKey(operatorKeyTag, 4))}}
		proposal := s.sendAction(0, governance.Action{Change: change, Lifetime: time.Hour})
		s.RunFor(baseTimeout)
		for _, voter := range s.ListReplicas(0) {
			s.sendAction(voter, governance.Action{Proposal: proposal})
		}
		isPromotion := func(envelope Envelope) bool {
			block := envelope.Message.(*protocol.Proposal).Block
			return block.Epoch == 1 && block.Change != nil
		}
		waitForMessage[*protocol.Proposal](s, ConvergenceTimeout, s.Record(Match{Kinds: []protocol.Kind{protocol.KindProposal}, Predicate: isPromotion}))
		s.ProveVoting(s.GetLeader())
		requireEqual(s, "the number of voters", s.Committee.VoterCount(), 5)
		requireEqual(s, "the number of running replicas", len(s.ListCorrectReplicas()), s.Committee.Quorum())
	})
}
