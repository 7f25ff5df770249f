package chain

import (
	"testing"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOneRequestCoversMissingRunsUpToAWindowOfHeldHeaders(t *testing.T) {
	committee := fixture.NewCommittee(4)
	c := New(environment.Runtime{Environment: stoppedClock{}}, nil, committee.Base, nil)
	c.EnterEpoch(committee)
	getHash := func(sequence protocol.Sequence) protocol.Hash {
		return protocol.Hash{byte(sequence), byte(sequence >> 8)}
	}
	for sequence := protocol.Sequence(400); sequence > 400-Window; sequence-- {
		c.AddHeader(&protocol.Block{Sequence: sequence, Hash: getHash(sequence), Parent: getHash(sequence - 1)})
	}
	for _, sequence := range []protocol.Sequence{100, 200, 300, 400, 500} {
		c.AddCommitCertificate(&protocol.Certificate{Block: protocol.BlockID{Sequence: sequence, Hash: getHash(sequence)}})
	}
	require.Equal(t, *c.FindMissingDecided(), protocol.HeaderRequest{Sequence: 400 - Window, Hash: getHash(400 - Window), Count: 400 - Window})
}
