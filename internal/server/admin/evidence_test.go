package admin

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// newEquivocation returns a cluster and two conflicting votes of its replica 2.
func newEquivocation() (*protocol.Committee, protocol.Equivocation) {
	committee := fixture.NewCommittee(4)
	identity := protocol.Identity{Committee: committee, Self: 2, Signer: signing.NewPrivateKey([32]byte{2})}
	return committee, signConflictingVotes(identity)
}

func signConflictingVotes(identity protocol.Identity) protocol.Equivocation {
	equivocation := protocol.Equivocation{Tag: protocol.TagPrepare, Epoch: identity.Committee.Epoch, Signer: identity.Self}
	for index := range byte(2) {
		vote := identity.NewVote(protocol.PhasePrepare, protocol.BlockID{View: 3, Sequence: 9, Hash: protocol.Hash{index}})
		equivocation.Blocks[index], equivocation.Signatures[index] = vote.Block, vote.Signature
	}
	return equivocation
}

func encodeEvidence(t testing.TB, evidence Evidence) []byte {
	t.Helper()
	encoded, err := json.Marshal(evidence)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestServedEvidenceVerifies(t *testing.T) {
	committee, expected := newEquivocation()
	config := Config{Monitor: newTestMonitor(func(*Status) {}), GetEvidence: func() (Evidence, bool) {
		return NewEvidence(protocol.NewEpochs(committee), []protocol.Equivocation{expected}), true
	}}
	actual, err := VerifyEvidence(protocol.NewEpochs(committee), getResponse(t, config, http.MethodGet, "/v1/evidence").Body)
	if err != nil || len(actual) != 1 || actual[0] != expected {
		t.Fatalf("VerifyEvidence returned %+v, %v; expected %+v", actual, err, expected)
	}
	config.GetEvidence = func() (Evidence, bool) { return Evidence{}, false }
	if code := getResponse(t, config, http.MethodGet, "/v1/evidence").Code; code != http.StatusServiceUnavailable {
		t.Fatalf("status is %d during disk recovery, expected %d", code, http.StatusServiceUnavailable)
	}
}

func TestInvalidEvidenceIsRejected(t *testing.T) {
	committee, genuine := newEquivocation()
	otherSigner, repeated := genuine, genuine
	otherSigner.Signer = 1
	repeated.Blocks[1], repeated.Signatures[1] = genuine.Blocks[0], genuine.Signatures[0]
	for expected, change := range map[string]func(*Evidence){
		"wire_version":               func(e *Evidence) { e.WireVersion++ },
		"fingerprint":                func(e *Evidence) { e.Fingerprint = "00" },
		"empty":                      func(e *Evidence) { e.Proofs = nil },
		"more than":                  func(e *Evidence) { e.Proofs[0] = make([]byte, maxEvidenceSize) },
		"index 0":                    func(e *Evidence) { e.Proofs[0] = e.Proofs[0][1:] },
		"index 1: invalid signature": func(e *Evidence) { e.Proofs = append(e.Proofs, protocol.Encode(&otherSigner)) },
		"do not conflict":            func(e *Evidence) { e.Proofs[0] = protocol.Encode(&repeated) },
	} {
		evidence := NewEvidence(protocol.NewEpochs(committee), []protocol.Equivocation{genuine})
		change(&evidence)
		if _, err := VerifyEvidence(protocol.NewEpochs(committee), bytes.NewReader(encodeEvidence(t, evidence))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func FuzzVerifyEvidence(f *testing.F) {
	committee, genuine := newEquivocation()
	f.Add(encodeEvidence(f, NewEvidence(protocol.NewEpochs(committee), []protocol.Equivocation{genuine})))
	f.Fuzz(func(t *testing.T, content []byte) {
		equivocations, _ := VerifyEvidence(protocol.NewEpochs(committee), bytes.NewReader(content))
		for _, actual := range equivocations {
			if actual.Signer != genuine.Signer {
				t.Fatalf("evidence against replica %d was accepted", actual.Signer)
			}
		}
	})
}

func TestEvidenceOfALaterEpochVerifiesFromGenesis(t *testing.T) {
	genesis, newKey := fixture.NewCommittee(4), signing.NewPrivateKey([32]byte{99})
	var keys []ed25519.PrivateKey
	for id := range byte(4) {
		keys = append(keys, ed25519.NewKeyFromSeed((&[32]byte{id})[:]))
	}
	epochs := protocoltest.AppendEpoch(protocol.NewEpochs(genesis), keys, func(next *protocol.Configuration) { next.Members[2].ReplicaKey = newKey.PublicKey() })
	identity := protocol.Identity{Committee: epochs.Latest(), Self: 2, Signer: newKey}
	evidence := NewEvidence(epochs, []protocol.Equivocation{signConflictingVotes(identity)})
	_, err := VerifyEvidence(protocol.NewEpochs(genesis), bytes.NewReader(encodeEvidence(t, evidence)))
	require.NoError(t, err)
	evidence.EpochProofs = nil
	_, err = VerifyEvidence(protocol.NewEpochs(genesis), bytes.NewReader(encodeEvidence(t, evidence)))
	require.ErrorContains(t, err, "epoch_proofs ends at epoch 0")
}
