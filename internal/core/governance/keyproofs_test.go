package governance

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// proposeWithProofs lets member 4 propose admission with proofs in place of the valid ones.
func (f *fixture) proposeWithProofs(admission *Change, proofs []protocol.Signature) Result {
	action := f.signAction(4, Action{Change: admission})
	action.Signatures = append(action.Signatures[:1], proofs...)
	return f.executeAction(4, action)
}

func (f *fixture) approveProposal(id ProposalID, members ...protocol.MemberID) {
	f.Helper()
	for _, member := range members {
		f.requireRefusal(member, Action{Proposal: id}, RefusalNone)
	}
}

func TestAdmissionFailsUnlessOneHolderHasProvedEachApplicantsKeys(t *testing.T) {
	f, _ := newParticipantFixture(t)
	victim, forged := f.newAdmission(1), f.newAdmission(2)
	proofs := f.proveKeys(forged)
	forged.Applicants[1].Keys.Clients[1] = victim.Applicants[0].Keys.Clients[1]
	require.Equal(t, f.proposeWithProofs(forged, nil).Refusal, RefusalUnprovenKeys)
	require.Equal(t, f.proposeWithProofs(forged, proofs[1:]).Refusal, RefusalUnprovenKeys)
	// The victim's proof is public, but it covers the victim's other keys.
	proofs[len(proofs)-1] = f.proveKeys(victim)[keysPerApplicant-1]
	id := f.proposeWithProofs(forged, proofs).Proposal
	f.approveProposal(id, 0, 1, 2)
	f.requireStage(id, StageFailed)
	f.requireStage(f.proposeChange(victim, 0, 1, 2, 3), StageDone)
}

func TestAdmissionWithInvalidProofsDoesNotAbsorbAnEqualOne(t *testing.T) {
	f, _ := newParticipantFixture(t)
	admission := f.newAdmission(2)
	require.Equal(t, f.proposeWithProofs(admission, make([]protocol.Signature, 2*keysPerApplicant)).Refusal, RefusalNone)
	f.requireStage(f.proposeChange(admission, 0, 1, 2, 3), StageDone)
}

func TestFaultyVoterCannotHaveAnotherFirmsKeyAdmittedUnderVersion5(t *testing.T) {
	f, _ := newParticipantFixture(t)
	f.context.Committee.Version = protocol.Version5
	victim, forged := f.newAdmission(1), f.newAdmission(1)
	forged.Applicants[0].Keys.Clients[1] = victim.Applicants[0].Keys.Clients[1]
	f.requireStage(f.proposeChange(forged, 4, 0, 1, 2), StageDone)
	refusal := f.executeAction(0, f.signAction(0, Action{Change: victim})).Refusal
	knownbug.ExpectFailure(t, "X2028", func(t testing.TB) { require.Equal(t, refusal, RefusalNone) })
}

func TestAdmissionOfVersion5CarriesNoProofs(t *testing.T) {
	f, _ := newParticipantFixture(t)
	f.context.Committee.Version = protocol.Version5
	single, double := f.newAdmission(1), f.newAdmission(2)
	require.Equal(t, f.proposeWithProofs(single, f.proveKeys(single)).Refusal, RefusalUnauthorized)
	require.Equal(t, f.proposeWithProofs(double, f.proveKeys(double)).Refusal, RefusalMalformed)
	f.requireStage(f.proposeChange(single, 0, 1, 2, 3), StageDone)

	unproven := f.proposeChange(double, 0, 1, 2)
	f.context.Committee.Version = protocol.Version6
	f.approveProposal(unproven, 3)
	f.requireStage(unproven, StageFailed)
	f.requireStage(f.proposeChange(double, 0, 1, 2, 3), StageDone)
}

func TestFaultyVoterCannotHaveAnotherFirmsKeyAdmittedInVersion5(t *testing.T) {
	f, _ := newParticipantFixture(t)
	f.context.Committee.Version = protocol.Version5
	victim, forged := f.newAdmission(1), f.newAdmission(1)
	forged.Applicants[0].Keys.Clients[1] = victim.Applicants[0].Keys.Clients[1]
	f.approveProposal(f.proposeWithProofs(forged, nil).Proposal, 0, 1, 2)
	require.Equal(t, f.proposeWithProofs(f.newAdmission(1), nil).Refusal, RefusalNone)
	refusal := f.proposeWithProofs(victim, nil).Refusal
	knownbug.ExpectFailure(t, "X2028", func(t testing.TB) { require.Equal(t, refusal, RefusalNone) })
}
