package consensus

import (
	"testing"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

func TestRecoveryDoesNotCompleteOnAnAbandonedBlockWithTheSameNonce(t *testing.T) {
	committee := fixture.NewCommittee(4)
	newBlock := func(view protocol.View) *protocol.Block {
		return committee.NewChild(&protocol.Block{}, protocol.BlockContent{View: view, RecoveryRequests: []protocol.RecoveryRequest{{}}})
	}
	abandoned, committed := newBlock(1), newBlock(2)
	for highest, expected := range map[*protocol.Block]bool{abandoned: false, committed: true} {
		engine := &Engine{
			identity: &protocol.Identity{Committee: committee}, committee: committee, highest: protocol.CertifiedBlock{Block: highest},
			chain: chain.New(environment.Runtime{}, nil, committed, nil), votes: &safety.Record{}, log: &groupcommit.Queue{},
		}
		if actual := engine.CompleteRecovery(committed.Sequence); actual != expected {
			t.Errorf("recovery completed with a certificate of view %d: %t, expected %t", highest.View, actual, expected)
		}
	}
}
