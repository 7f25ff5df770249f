package protocol_test

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func newParticipantRequest(signer *signing.PrivateKey, number uint64) *protocol.Request {
	request := &protocol.Request{
		Key: protocol.GetParticipantKey(9999, 1), PublicKey: new(signer.PublicKey()), Session: 1, Number: number,
		InstructionCount: 1, Payload: protocol.AppendItem(nil, []byte("payment")),
	}
	request.Digest = request.ComputeDigest(request.Key)
	return request
}

func TestRequestOfAParticipantIsVerifiedUnderItsOwnPublicKey(t *testing.T) {
	committee, signer, other := fixture.NewCommittee(4), signing.NewPrivateKey([32]byte{1}), signing.NewPrivateKey([32]byte{2})
	run := []*protocol.Request{newParticipantRequest(signer, 1), newParticipantRequest(signer, 2)}
	committee.SignRequests(run, signer)
	encoded := protocol.Encode(protocol.AssembleBatch(protocol.LanePosition{Position: protocol.Position{Incarnation: 1, Number: 1}}, run, func(protocol.Hash) protocol.Signature { return protocol.Signature{} }))
	var batch protocol.Batch
	require.NoError(t, protocol.Decode(encoded, &batch))
	require.DeepEqual(t, batch.ListRequests(), run)
	require.NoError(t, committee.VerifyRequests(run))
	require.Equal(t, newParticipantRequest(other, 1).Digest == run[0].Digest, false)

	// Execution trusts the public key of each request, so one signature must not cover another key's.
	mixed := []*protocol.Request{newParticipantRequest(signer, 1), newParticipantRequest(other, 2)}
	committee.SignRequests(mixed, other)
	require.ErrorContains(t, committee.VerifyRequests(mixed), "another key")
	committee.SignRequests(run, other)
	require.Equal(t, committee.VerifyRequests(run) == nil, false)
	committee.SignRequests(run, signer)
	committee.Version = protocol.Version4
	require.ErrorContains(t, committee.VerifyRequests(run), "protocol version 4")

	run[0].Payload = protocol.AppendItem(nil, make([]byte, protocol.MaxParticipantRequestSize))
	require.ErrorContains(t, run[0].Validate(), "expected at most")
}
