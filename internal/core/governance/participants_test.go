package governance

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

const firstParticipant = protocol.MaxReplicas

func newParticipantFixture(t *testing.T) (f *fixture, updates *[][2]int) {
	f, updates = newFixture(t), new([][2]int)
	f.context.UpdateParticipants = func(first, end int) { *updates = append(*updates, [2]int{first, end}) }
	return f, updates
}

func (f *fixture) newAdmission(count int) *Change {
	change := &Change{Kind: KindAddParticipants}
	for range count {
		keys := protocol.ParticipantKeys{Authority: f.newKey(), Clients: [...]signing.PublicKey{f.newKey(), f.newKey()}}
		change.Applicants = append(change.Applicants, protocol.Applicant{Name: "bank", Keys: keys})
	}
	return change
}

func (f *fixture) newKeyChange(kind Kind, member protocol.MemberID) *Change {
	return &Change{Kind: kind, Member: member, Entry: protocol.Member{ReplicaKey: f.newKey()}, ClientKeys: []signing.PublicKey{f.newKey(), f.newKey()}}
}

// executeAsParticipant signs change with authority and its new keys, and sends it with the first participant's client key.
func (f *fixture) executeAsParticipant(authority signing.PublicKey, change *Change) Refusal {
	return f.executeWithKey(protocol.FirstParticipantKey, authority, change)
}

func (f *fixture) executeWithKey(keyID protocol.KeyID, authority signing.PublicKey, change *Change) Refusal {
	slot, signers := Slot{keyID, 1, 1}, []signing.Signer{f.keys[authority]}
	for _, key := range change.ListNewKeys() {
		signers = append(signers, f.keys[key])
	}
	action := &Action{Change: change}
	action.Sign(f.context.Committee, slot, signers...)
	request := &protocol.Request{Key: slot.Key, Session: 1, Number: 1, Payload: protocol.AppendItem(nil, protocol.Encode(action))}
	return f.state.ExecuteRequest(f.context, request).Refusal
}

func (f *fixture) requireKeyInForce(key signing.PublicKey, expected bool) {
	f.Helper()
	_, isInForce := f.state.GetParticipants().FindKey(key)
	require.Equal(f, isInForce, expected)
}

func TestOneVoteAdmitsManyParticipantsWithoutAnEpoch(t *testing.T) {
	f, updates := newParticipantFixture(t)
	admission := f.newAdmission(MaxApplicants)
	id := f.proposeChange(admission, 0, 1, 2)
	f.requireKeyInForce(admission.Applicants[0].Keys.Clients[0], false)
	f.proposeChange(admission, 3)
	second := f.proposeChange(f.newAdmission(2), 0, 1, 2, 3)
	require.Equal(t, f.proposeChange(admission, 4), id)
	require.DeepEqual(t, *updates, [][2]int{{0, MaxApplicants}, {MaxApplicants, MaxApplicants + 2}})
	require.Equal(t, f.state.AnswerQuery(f.context, 0, &Query{Proposal: second})[0].Joiner, firstParticipant+MaxApplicants)
	require.Equal(t, f.state.GetCandidates(), nil)
	key, _ := f.state.GetParticipants().FindKey(admission.Applicants[7].Keys.Clients[1])
	require.Equal(t, f.context.Committee.GetKeyOwner(key), firstParticipant+7)
	f.requireKeyInForce(admission.Applicants[7].Keys.Authority, false)
}

func TestAdmissionNeedsNewKeysAndVersion5(t *testing.T) {
	f, _ := newParticipantFixture(t)
	first, overlapping, ofVoter := f.newAdmission(2), f.newAdmission(2), f.newAdmission(1)
	overlapping.Applicants[1].Keys.Clients[0] = first.Applicants[0].Keys.Clients[1]
	ofVoter.Applicants[0].Keys.Clients[0] = f.context.Committee.ClientKeys[0].PublicKey
	id := f.proposeChange(overlapping, 0, 1, 2)
	f.proposeChange(first, 0, 1, 2, 3)
	f.requireRefusal(3, Action{Proposal: id}, RefusalNone)
	f.requireStage(id, StageFailed)
	f.requireRefusal(0, Action{Change: ofVoter}, RefusalInvalid)
	for range maxOpenAdmissions {
		f.proposeChange(f.newAdmission(1), 4)
	}
	f.requireRefusal(4, Action{Change: f.newAdmission(1)}, RefusalProposalLimit)

	old, _ := newParticipantFixture(t)
	old.context.Committee.Version = protocol.Version4
	old.requireRefusal(0, Action{Change: old.newAdmission(1)}, RefusalMalformed)
	old.requireRefusal(0, Action{Change: old.newAdmission(0)}, RefusalInvalid)
}

func TestVotesSuspendRestoreAndRemoveAParticipant(t *testing.T) {
	f, _ := newParticipantFixture(t)
	admission, replacement := f.newAdmission(1), f.newKeyChange(KindReplaceKeys, firstParticipant)
	f.requireRefusal(0, Action{Change: replacement}, RefusalInvalid)
	f.proposeChange(admission, 0, 1, 2, 3)
	f.proposeChange(&Change{Kind: KindSuspend, Member: firstParticipant}, 0, 1, 2, 3)
	f.requireKeyInForce(admission.Applicants[0].Keys.Clients[1], false)
	f.proposeChange(replacement, 0, 1, 2, 3)
	f.requireKeyInForce(admission.Applicants[0].Keys.Clients[1], false)
	f.requireKeyInForce(replacement.ClientKeys[1], true)
	f.proposeChange(&Change{Kind: KindRemove, Member: firstParticipant}, 0, 1, 2, 3)
	f.requireKeyInForce(replacement.ClientKeys[1], false)
	f.requireRefusal(0, Action{Change: f.newKeyChange(KindReplaceKeys, firstParticipant)}, RefusalInvalid)
}

func TestParticipantRotatesOnlyItsOwnKeysWithItsAuthority(t *testing.T) {
	f, _ := newParticipantFixture(t)
	admission := f.newAdmission(2)
	f.proposeChange(admission, 0, 1, 2, 3)
	keys, rotation := admission.Applicants[0].Keys, f.newKeyChange(KindRotate, firstParticipant)
	require.Equal(t, f.executeAsParticipant(keys.Authority, f.newKeyChange(KindReplaceKeys, firstParticipant)), RefusalNotVoter)
	require.Equal(t, f.executeAsParticipant(keys.Clients[0], rotation), RefusalUnauthorized)
	require.Equal(t, f.executeAsParticipant(keys.Authority, f.newKeyChange(KindRotate, firstParticipant+1)), RefusalUnauthorized)
	require.Equal(t, f.executeAsParticipant(keys.Authority, rotation), RefusalNone)
	f.requireKeyInForce(keys.Clients[0], false)
	f.requireKeyInForce(rotation.ClientKeys[0], true)

	reuse := f.newKeyChange(KindRotate, firstParticipant)
	reuse.ClientKeys[1] = keys.Clients[1]
	// Two attempts had the authority's signature.
	for range 2*rotationAttemptBurst - 2 {
		require.Equal(t, f.executeAsParticipant(rotation.Entry.ReplicaKey, reuse), RefusalInvalid)
	}
	next := f.newKeyChange(KindRotate, firstParticipant)
	require.Equal(t, f.executeAsParticipant(rotation.Entry.ReplicaKey, next), RefusalRateLimit)
	f.advanceTime(time.Minute)
	require.Equal(t, f.executeAsParticipant(rotation.Entry.ReplicaKey, next), RefusalNone)
}

func TestClusterWithGenesisParticipantsAdmitsNoReplica(t *testing.T) {
	f, _ := newParticipantFixture(t)
	f.context.Committee.GenesisParticipants = f.newAdmission(1).Applicants
	require.Equal(t, f.state.AdmitParticipants(f.context, f.context.Committee.GenesisParticipants), 5)
	f.requireRefusal(0, Action{Change: f.newChange(KindAdd, 0)}, RefusalInvalid)
}
