package governance

import (
	"crypto/sha256"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func listMemberRange(first, last protocol.MemberID) (members []protocol.MemberID) {
	for member := first; member <= last; member++ {
		members = append(members, member)
	}
	return members
}

// motionLog records the first argument of each applied motion.
type motionLog struct{ arguments []string }

func (*motionLog) DescribeMotion(protocol.MemberID, []string) (string, error) {
	return "description", nil
}

func (l *motionLog) ApplyMotion(_ protocol.MemberID, words []string) {
	l.arguments = append(l.arguments, words[1])
}

func (*motionLog) GetMotionSubject(words []string) string { return words[0] }

// Members 21 to 30 are Byzantine. No correct member signs anything after the revocation.
func TestFaultyMembersCannotReenactARevokedMotion(t *testing.T) {
	f, applied := newFixtureWithVoters(t, 31), &motionLog{}
	f.context.Motions = applied
	appointment := &Change{Kind: KindMotion, Words: []string{"settlement-agent", "30"}}
	revocation := &Change{Kind: KindMotion, Words: []string{"settlement-agent", "none"}}

	// Each member runs "members propose" with the same words. Member 0 repeats its command, which docs/operating/membership.md calls safe.
	var latestID ProposalID
	for _, member := range append(append(listMemberRange(21, 30), listMemberRange(0, 20)...), 0) {
		latestID = f.proposeChange(appointment, member)
	}
	require.Equal(t, len(applied.arguments), 1)
	f.advanceTime(time.Minute)
	f.proposeChange(revocation, listMemberRange(0, 20)...)
	require.Equal(t, applied.arguments[1], "none")

	for _, member := range listMemberRange(21, 30) {
		f.executeAction(member, f.signAction(member, Action{Proposal: latestID}))
	}
	if len(applied.arguments) != 2 {
		t.Fatalf("the applied settlement agents are %v, expected [30 none]: 10 Byzantine approvals reversed the revocation", applied.arguments)
	}
}

// A vote admits the keys of a descriptor without a signature by them.
func TestNoAdmittedKeyPreventsASuspension(t *testing.T) {
	const suspect = 4
	f := newFixture(t)
	admission := f.newChange(KindAddObserver, 0)
	admission.ClientKeys = append(admission.ClientKeys, sha256.Sum256(f.context.Committee.Members[suspect].ReplicaKey[:]))
	if result := f.executeAction(0, f.signAction(0, Action{Change: admission})); result.Refusal != RefusalNone {
		return // Refusing the descriptor satisfies the rule.
	}
	f.proposeChange(admission, 1, 2, 3)
	f.enactCandidate(0)

	suspension := &Change{Kind: KindSuspend, Member: suspect}
	if result := f.executeAction(0, f.signAction(0, Action{Change: suspension})); result.Refusal != RefusalNone {
		t.Fatalf("proposal to suspend member %d is refused with %q, expected no refusal", suspect,
			f.state.AnswerQuery(f.context, 0, &Query{Change: suspension})[0].Problem)
	}
}

func newParameterChange(value string) *Change {
	return &Change{Kind: KindParameter, Words: []string{"checkpoint_blocks", value}}
}

// enactChange lets a quorum decide change, and begins its epoch if it has one.
func (f *fixture) enactChange(change *Change) ProposalID {
	f.Helper()
	id := f.proposeChange(change, 0, 1, 2, 3)
	if change.Kind != KindMotion {
		f.enactCandidate(0)
	}
	return id
}

// runWithReversals passes test a change and one that overrides it, for each kind of subject.
func runWithReversals(t *testing.T, test func(f *fixture, change, reversal *Change)) {
	t.Run("motion", func(t *testing.T) {
		test(newFixture(t), &Change{Kind: KindMotion, Words: []string{"trial", "on"}}, &Change{Kind: KindMotion, Words: []string{"trial", "off"}})
	})
	t.Run("parameter", func(t *testing.T) { test(newFixture(t), newParameterChange("7"), newParameterChange("8")) })
	t.Run("member", func(t *testing.T) {
		f := newFixture(t)
		test(f, &Change{Kind: KindSuspend, Member: 4}, f.newChange(KindReplaceKeys, 4))
	})
}

func TestRepeatedProposalReturnsTheFirstUntilItIsOverridden(t *testing.T) {
	runWithReversals(t, func(f *fixture, change, reversal *Change) {
		first := f.enactChange(change)
		f.enactChange(f.newChange(KindMotion, 0))
		require.Equal(f, f.proposeChange(change, 2), first)
		require.Equal(f, f.state.AnswerQuery(f.context, 0, &Query{Change: change})[0].ID, first)
		f.enactChange(reversal)
		second := f.enactChange(change)
		require.Equal(f, second != first, true)
		f.requireStage(second, StageDone)
	})
}

func TestDecisionClosesOnlyTheOpenProposalsOnItsSubject(t *testing.T) {
	runWithReversals(t, func(f *fixture, change, reversal *Change) {
		leftover, unrelated := f.proposeChange(change, 0, 1, 2), f.proposeChange(&Change{Kind: KindRemove, Member: 3}, 0)
		f.enactChange(reversal)
		f.requireRefusal(3, Action{Proposal: leftover}, RefusalUnknownProposal)
		f.requireStage(unrelated, StageOpen)
	})
}

func TestLeftoverOfVersion2CannotBeDecidedInVersion3(t *testing.T) {
	runWithReversals(t, func(f *fixture, change, reversal *Change) {
		f.context.Committee.Version = protocol.Version2
		first := f.enactChange(change)
		leftover := f.proposeChange(change, 0, 1, 2)
		f.enactChange(reversal)
		f.requireStage(leftover, StageOpen)
		f.enactChange(&Change{Kind: KindParameter, Words: []string{"protocol_version", "3"}})
		f.requireRefusal(3, Action{Proposal: leftover}, RefusalUnknownProposal)
		require.Equal(f, f.enactChange(change) != first, true)
	})
}

// Replicas may have signed the earlier candidate, so a leader can begin either epoch first.
func TestLaterOfTwoPendingDecisionsStaysInForce(t *testing.T) {
	for _, expectedStage := range []Stage{StageFailed, StageDone} {
		f := newFixture(t)
		earlier := f.proposeChange(newParameterChange("7"), 0, 1, 2, 3)
		signed := f.state.candidates
		f.proposeChange(newParameterChange("8"), 0, 1, 2, 3)
		if expectedStage == StageDone {
			f.state.candidates = signed
			f.enactCandidate(0)
		}
		for f.state.GetCandidates() != nil {
			f.enactCandidate(len(*f.state.GetCandidates()) - 1)
		}
		require.Equal(t, f.context.Committee.CheckpointBlocks, 8)
		f.requireStage(earlier, expectedStage)
	}
}

func TestOwnChangeClosesNoProposalAgainstItsMember(t *testing.T) {
	f := newFixture(t)
	suspension := f.proposeChange(&Change{Kind: KindSuspend, Member: 4}, 0, 1, 2)
	f.proposeChange(f.newChange(KindRotate, 4), 4)
	f.enactCandidate(0)
	f.requireRefusal(3, Action{Proposal: suspension}, RefusalNone)
	f.proposeChange(f.newChange(KindAnnounce, 4), 4)
	f.enactCandidate(1)
	f.enactCandidate(0)
	f.requireStage(suspension, StageDone)
}

func TestEveryNewKeyProvesPossession(t *testing.T) {
	for _, kind := range []Kind{KindAdd, KindAddObserver, KindReplace, KindReplaceKeys} {
		f := newFixture(t)
		change, other := f.newChange(kind, 4), f.newChange(kind, 4)
		// This change takes the client key of another descriptor, with that descriptor's proof.
		mixed := *change
		mixed.ClientKeys = other.ClientKeys
		action := f.signAction(0, Action{Change: &mixed})
		action.Signatures[2] = f.proveKeys(other)[1]
		require.Equal(t, f.executeAction(0, action).Refusal, RefusalUnprovenKeys)
		for signatureCount := 1; signatureCount < 3; signatureCount++ {
			action = f.signAction(0, Action{Change: change})
			action.Signatures = action.Signatures[:signatureCount]
			require.Equal(t, f.executeAction(0, action).Refusal, RefusalUnprovenKeys)
		}
		f.enactChange(change)
	}
}

func TestNoKeyFromGenesisPreventsASuspension(t *testing.T) {
	f := newFixture(t)
	committee := f.context.Committee
	committee.ClientKeys[0].PublicKey = sha256.Sum256(committee.Members[4].ReplicaKey[:])
	f.requireStage(f.enactChange(&Change{Kind: KindSuspend, Member: 4}), StageDone)
}

func TestActionTakesATokenForEachSignature(t *testing.T) {
	for version, expectedCount := range map[protocol.Version]int{protocol.Version2: actionBurst, protocol.Version3: actionBurst / 3} {
		f := newFixture(t)
		f.context.Committee.Version = version
		foreignRotation := Action{Change: f.newChange(KindRotate, 1)}
		for range expectedCount {
			f.requireRefusal(0, foreignRotation, RefusalUnauthorized)
		}
		f.requireRefusal(0, foreignRotation, RefusalRateLimit)
	}
}

// Replicas may have signed a joint candidate before a further change was decided.
func TestJointCandidateCompletesExactlyItsOwnChanges(t *testing.T) {
	f := newFixture(t)
	announceAddress := func(member protocol.MemberID, address string) ProposalID {
		change := f.newChange(KindAnnounce, member)
		change.Entry.PeerAddress = address
		return f.proposeChange(change, member)
	}
	rotation, announcement := f.proposeChange(f.newChange(KindRotate, 0), 0), announceAddress(1, "first:1")
	signed := f.state.candidates
	later := []ProposalID{announceAddress(1, "second:1"), announceAddress(2, "third:1")}
	f.state.candidates = signed
	f.enactCandidate(0)
	f.requireStage(rotation, StageDone)
	f.requireStage(announcement, StageDone)
	for _, id := range later {
		f.requireStage(id, StageDecided)
	}
	f.enactCandidate(0)
	for _, id := range later {
		f.requireStage(id, StageDone)
	}
	require.Equal(t, f.context.Committee.Members[1].PeerAddress, "second:1")
}
