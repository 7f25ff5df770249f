package consensus

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// synchronousEnvironment runs each task at once, at a constant time.
type synchronousEnvironment struct{ environment.Environment }

func (synchronousEnvironment) Now() time.Duration { return time.Second }

func (synchronousEnvironment) Submit(_ environment.Queue, work, done func()) {
	work()
	done()
}

func TestLeaderChecksOneClockReadingOfAVoterPerProposal(t *testing.T) {
	const voter = 3
	committee, verifier, runtime := fixture.NewCommittee(4), &fixture.CountingVerifier{}, environment.Runtime{Environment: synchronousEnvironment{}}
	committee.Verifier = verifier
	engine := NewEngine(Config{
		Runtime: runtime, Identity: &protocol.Identity{Committee: committee}, Peers: peers.NewTable(runtime, 0, committee), Verifier: peers.NewVerifier(runtime),
	})
	sendReading := func(basis protocol.Rank) {
		engine.HandleClockReading(voter, &protocol.ClockReading{Basis: basis, ReplicaSignature: protocol.ReplicaSignature{Signer: voter}})
	}
	engine.view.lastProposed = &protocol.Block{View: 4, Sequence: 1}
	engine.clock.RecordPrepare(engine.view.lastProposed.ID().Rank())
	for sequence := range protocol.Sequence(1000) {
		sendReading(protocol.Rank{View: 3, Sequence: sequence})
	}
	require.Equal(t, verifier.CheckCount, 1)
	sendReading(engine.view.lastProposed.ID().Rank())
	require.Equal(t, verifier.CheckCount, 2)
}
