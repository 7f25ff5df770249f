package governance

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func newFixtureOfVersion(t *testing.T, version protocol.Version) *fixture {
	f := newFixture(t)
	f.setVersion(version)
	return f
}

func (f *fixture) setVersion(version protocol.Version) {
	configuration := f.context.Committee.Configuration
	configuration.Version = version
	f.context.Committee = protocol.NewCommittee(f.context.Committee.ClusterID, configuration, f.context.Committee.Verifier)
}

func TestDelayedApprovalIsRefusedAfterAWithdrawal(t *testing.T) {
	for version, expected := range map[protocol.Version]struct {
		refusal Refusal
		stage   Stage
	}{protocol.Version3: {RefusalNone, StageDone}, protocol.Version4: {RefusalOutOfOrder, StageOpen}} {
		f := newFixtureOfVersion(t, version)
		id := f.proposeChange(f.newChange(KindMotion, 0), 0, 2)
		otherMemberApproval := f.newRequest(3, f.signAction(3, Action{Proposal: id}))
		delayedApproval := f.newRequest(1, f.signAction(1, Action{Proposal: id}))
		f.requireRefusal(1, Action{Proposal: id, IsWithdrawal: true}, RefusalNone)
		// Neither another member's action nor one without the replica key is a fence.
		require.Equal(t, f.executeAction(3, &Action{Proposal: id}).Refusal, RefusalUnauthorized)
		require.Equal(t, f.state.ExecuteRequest(f.context, otherMemberApproval).Refusal, RefusalNone)
		require.Equal(t, f.state.ExecuteRequest(f.context, delayedApproval).Refusal, expected.refusal)
		f.requireStage(id, expected.stage)
		f.requireRefusal(1, Action{Proposal: id}, RefusalNone)
		f.requireStage(id, StageDone)
	}
}

func TestPromotionCompletesAnExpiredReplacement(t *testing.T) {
	const leaver, joiner = 4, 5
	promotion := &Change{Kind: KindPromote, Member: joiner}
	for name, test := range map[string]struct {
		version protocol.Version
		// expiringChange is decided after the replacement has expired, and expires too.
		expiringChange *Change
		isRemoved      bool
	}{
		"version 3":                   {protocol.Version3, nil, false},
		"version 4":                   {protocol.Version4, nil, true},
		"second promotion":            {protocol.Version4, promotion, true},
		"later vote about the leaver": {protocol.Version4, &Change{Kind: KindSuspend, Member: leaver}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureOfVersion(t, test.version)
			f.proposeChange(f.newChange(KindReplace, leaver), 0, 1, 2, 3)
			f.enactCandidate(0)
			f.advanceTime(time.Hour)
			if test.expiringChange != nil {
				f.proposeChange(test.expiringChange, 0, 1, 2, 3)
				f.advanceTime(time.Hour)
			}
			require.Equal(t, f.state.GetCandidates(), nil)
			review := f.state.AnswerQuery(f.context, 0, &Query{Change: promotion})[0]
			require.Equal(t, strings.Contains(review.MotionDescription, "member 4 is removed"), test.isRemoved)
			id := f.proposeChange(promotion, 0, 1, 2, 3)
			f.enactCandidate(0)
			f.requireStage(id, StageDone)
			require.Equal(t, f.context.Committee.IsVoter(joiner), true)
			require.Equal(t, f.context.Committee.IsActive(leaver), !test.isRemoved)
		})
	}
}

func TestPromotionThatPrecedesTheExpiryCompletesAReplacement(t *testing.T) {
	const leaver, joiner = 4, 5
	promotion := &Change{Kind: KindPromote, Member: joiner}
	for name, test := range map[string]struct {
		// version is in force when the leaver proposes, and the others propose after delay.
		version protocol.Version
		delay   time.Duration
	}{
		"decided before the expiry": {protocol.Version4, 0},
		"decided after the expiry":  {protocol.Version4, time.Hour / 2},
		"proposed in version 3":     {protocol.Version3, time.Hour / 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureOfVersion(t, test.version)
			f.proposeChange(f.newChange(KindReplace, leaver), 0, 1, 2, 3)
			f.enactCandidate(0)
			f.advanceTime(time.Hour / 2)
			id := f.proposeChange(promotion, leaver)
			f.setVersion(protocol.Version4)
			f.advanceTime(test.delay)
			for member := range protocol.MemberID(4) {
				id = f.proposeChange(promotion, member)
			}
			f.enactCandidate(0)
			f.requireStage(id, StageDone)
			require.Equal(t, f.context.Committee.IsVoter(joiner), true)
			require.Equal(t, f.context.Committee.IsActive(leaver), false)
		})
	}
}
