package execution

import (
	"math"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

type participantHost struct {
	counter
	updates []application.Participant
}

func (h *participantHost) UpdateParticipants(_ application.Context, participants []application.Participant) {
	h.updates = append(h.updates, participants...)
}

func (*participantHost) GetLastLinkedSequence(int) uint64 { return 0 }

func (*participantHost) AppendLinks(links []application.Link, _ []byte, _ uint64) []application.Link {
	return links
}

// testParticipant holds the authority, the client key and the gateway key of the participant at index.
type testParticipant struct {
	index   int
	signers [3]*signing.PrivateKey
	keys    protocol.ParticipantKeys
}

func newTestParticipant(index int, generation byte) *testParticipant {
	p := &testParticipant{index: index}
	for role := range p.signers {
		p.signers[role] = signing.NewPrivateKey([32]byte{byte(index), byte(index >> 8), generation, byte(role)})
	}
	p.keys = protocol.ParticipantKeys{Authority: p.signers[0].PublicKey(), Clients: [...]signing.PublicKey{p.signers[1].PublicKey(), p.signers[2].PublicKey()}}
	return p
}

// claimRequest gives request the participant's client key.
func (p *testParticipant) claimRequest(request protocol.Request) protocol.Request {
	request.Key, request.PublicKey = protocol.GetParticipantKey(p.index, 0), &p.keys.Clients[0]
	request.Digest = request.ComputeDigest(request.Key)
	return request
}

func newParticipantFixture(tb testing.TB, host *participantHost, participants ...*testParticipant) *fixture {
	committee := protocol.NewCommittee(protocol.Hash{}, protocol.NewGenesisConfiguration(make([]signing.PublicKey, 4), nil), signing.NewVerifier())
	for _, p := range participants {
		committee.GenesisParticipants = append(committee.GenesisParticipants, protocol.Applicant{Name: "bank", Keys: p.keys})
	}
	f := &fixture{tb: tb, Executor: New(committee, host)}
	f.requireSuccess(f.LoadGenesis())
	return f
}

func TestOnlyThePublicKeyInForceExecutesForAParticipant(t *testing.T) {
	host, old, next := &participantHost{}, newTestParticipant(0, 0), newTestParticipant(0, 1)
	f := newParticipantFixture(t, host, old)
	f.requireStatus(next.claimRequest(newOpen(0, 1)), protocol.ReplySessionClosed, 0)
	f.requireStatus(newTestParticipant(1, 0).claimRequest(newOpen(0, 1)), protocol.ReplySessionClosed, 0)
	f.requireExecuted(old.claimRequest(newOpen(0, 1)))
	f.requireExecuted(old.claimRequest(newOpen(0, math.MaxUint64)))
	payment := old.claimRequest(newRequest(0, 1, 1, 0, 1))
	f.requireExecuted(payment)

	action := &governance.Action{Change: &governance.Change{
		Kind: governance.KindRotate, Member: 4, Entry: protocol.Member{ReplicaKey: next.keys.Authority}, ClientKeys: next.keys.Clients[:],
	}}
	slot := governance.Slot{Key: protocol.FirstParticipantKey, Session: 1, Number: 2}
	action.Sign(f.GetCommittee(), slot, old.signers[0], next.signers[0], next.signers[1], next.signers[2])
	rotation := sealRequest(protocol.Request{Kind: protocol.RequestGovern, Session: 1, Number: 2}, protocol.Encode(action))
	// The new key opens a session of the same number in the block of the rotation.
	replies := f.executeBlock(old.claimRequest(rotation), next.claimRequest(newOpen(0, 1)), payment)
	requireEqual(t, [...]protocol.ReplyStatus{replies[0].Status, replies[1].Status, replies[2].Status},
		[...]protocol.ReplyStatus{protocol.ReplyExecuted, protocol.ReplyExecuted, protocol.ReplySessionClosed})
	requireEqual(t, host.updates, []application.Participant{{Member: 4, ClientKey: 8192}, {Member: 4, ClientKey: 8192, Generation: 1}})

	store, restored := newChunkStore(), newParticipantFixture(t, &participantHost{}, old)
	restored.requireSuccess(restored.Restore(f.saveState(store), store))
	restored.sequence = f.sequence
	for _, current := range []*fixture{f, restored} {
		current.requireStatus(payment, protocol.ReplySessionClosed, 0)
		current.requireExecuted(next.claimRequest(newRequest(0, 1, 1, 0, 1)))
	}
	requireEqual(t, restored.saveState(store), f.saveState(store))
	requireEqual(t, host.count, uint64(2))
}

func TestFaultyParticipantsAddLittleToTheState(t *testing.T) {
	const participantCount, maxSizePerParticipant = 200, 3500
	var participants []*testParticipant
	for index := range participantCount {
		participants = append(participants, newTestParticipant(index, 0))
	}
	f := newParticipantFixture(t, &participantHost{}, participants...)
	for _, p := range participants {
		var requests []protocol.Request
		for session := range uint64(2 * MaxSessionsPerParticipantKey) {
			requests = append(requests, p.claimRequest(newOpen(0, session+1)), p.claimRequest(newRequest(0, session+1, 1, 0, 500)))
		}
		f.executeBlock(requests...)
	}
	store, size := newChunkStore(), 0
	chunks := f.saveState(store)
	for _, chunk := range chunks {
		size += int(chunk.Size)
	}
	if limit := participantSharedBytes*11/10 + participantCount*maxSizePerParticipant; size < participantSharedBytes || size > limit {
		t.Fatalf("the state has %d bytes, expected %d to %d", size, participantSharedBytes, limit)
	}
	sharedBytes := f.state.participantKeys.sharedBytes
	f.requireSuccess(f.Restore(chunks, store))
	requireEqual(t, f.state.participantKeys.sharedBytes, sharedBytes)
}
