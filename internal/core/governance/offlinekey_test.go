package governance

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

func newOfflineKeyChange(member protocol.MemberID, key signing.PublicKey) *Change {
	return &Change{Kind: KindOfflineKey, Member: member, Entry: protocol.Member{ReplicaKey: key}}
}

// newOfflineKeyFixture gives member 0 a governance key.
func newOfflineKeyFixture(t *testing.T) (*fixture, signing.PublicKey) {
	f := newFixture(t)
	key := f.newKey()
	f.requireStage(f.proposeChange(newOfflineKeyChange(0, key), 0), StageDone)
	return f, key
}

// authorizeAction returns action of member 0 with the signature of key over its vote, as edited by edits.
func (f *fixture) authorizeAction(key signing.PublicKey, action Action, edits ...func(*Vote)) Action {
	action.Lifetime = time.Hour
	var named *Proposal
	if action.Change == nil {
		named = f.state.proposals[f.state.findProposal(action.Proposal)]
	}
	vote := NewVote(f.context.Committee.ClusterID, 0, &action, named)
	vote.Authorization = Authorization{
		Epoch: f.context.Committee.Epoch, Number: f.state.offlineKeys.GetKey(0).VoteCount, ExpiresAt: f.context.Time + protocol.Timestamp(time.Minute),
	}
	for _, edit := range edits {
		edit(vote)
	}
	vote.Signature = f.keys[key].Sign(vote.GetStatement())
	action.Authorization = &vote.Authorization
	return action
}

func TestOnlineKeysCastNoVoteAndKeepTheGovernanceKey(t *testing.T) {
	f, key := newOfflineKeyFixture(t)
	motion, otherKey := f.newChange(KindMotion, 0), f.newKey()
	id := f.proposeChange(motion, 1, 2)
	requireOnlineKeysRefused := func() {
		for _, action := range []Action{
			{Proposal: id}, {Proposal: id, IsWithdrawal: true}, {Change: motion}, {Change: f.newChange(KindSuspend, 3)}, {Change: f.newAdmission(1)},
			{Change: newOfflineKeyChange(0, otherKey)}, {Change: newOfflineKeyChange(0, signing.PublicKey{})},
		} {
			f.requireRefusal(0, action, RefusalOfflineKey)
			f.requireRefusal(0, f.authorizeAction(otherKey, action), RefusalOfflineKey)
		}
	}
	requireOnlineKeysRefused()
	f.proposeChange(f.newChange(KindRotate, 0), 0)
	f.enactCandidate(0)
	requireOnlineKeysRefused()
	f.proposeChange(f.newChange(KindReplaceKeys, 0), 1, 2, 3, 4)
	f.enactCandidate(0)
	requireOnlineKeysRefused()
	f.requireRefusal(0, Action{IsWithdrawal: true}, RefusalUnknownProposal)

	f.requireRefusal(3, Action{Proposal: id}, RefusalNone)
	require.Equal(t, f.appliedCount, 0)
	f.requireRefusal(0, f.authorizeAction(key, Action{Proposal: id}), RefusalNone)
	require.Equal(t, f.appliedCount, 1)
}

func TestSignedVoteExecutesOnceAndOnlyAsSigned(t *testing.T) {
	f, key := newOfflineKeyFixture(t)
	id, otherID := f.proposeChange(f.newChange(KindMotion, 0), 1), f.proposeChange(f.newChange(KindMotion, 0), 1)
	for _, edit := range []func(*Vote){
		func(vote *Vote) { vote.ClusterID[0]++ },
		func(vote *Vote) { vote.Member++ },
		func(vote *Vote) { vote.Proposal.ID = otherID },
		func(vote *Vote) { vote.Proposal.Proposer++ },
		func(vote *Vote) { vote.Proposal.Words = []string{"what the signer was shown"} },
		func(vote *Vote) { vote.IsWithdrawal = true },
	} {
		f.requireRefusal(0, f.authorizeAction(key, Action{Proposal: id}, edit), RefusalOfflineKey)
	}
	approval := f.authorizeAction(key, Action{Proposal: id})
	f.requireRefusal(0, approval, RefusalNone)
	f.requireRefusal(0, f.authorizeAction(key, Action{Proposal: id, IsWithdrawal: true}), RefusalNone)
	f.requireRefusal(0, approval, RefusalStaleVote)
	approval.Authorization.Number += 2
	f.requireRefusal(0, approval, RefusalOfflineKey)

	approval = f.authorizeAction(key, Action{Proposal: id})
	f.proposeChange(f.newChange(KindRotate, 2), 2)
	f.enactCandidate(0)
	f.requireRefusal(0, approval, RefusalStaleVote)
	approval.Authorization.Epoch++
	f.requireRefusal(0, approval, RefusalOfflineKey)

	approval = f.authorizeAction(key, Action{Proposal: id})
	f.advanceTime(time.Minute)
	f.requireRefusal(0, approval, RefusalStaleVote)
	approval.Authorization.ExpiresAt++
	f.requireRefusal(0, approval, RefusalOfflineKey)
	require.Equal(t, len(f.state.proposals[f.state.findProposal(id)].Approvers), 1)
}

func TestGovernanceKeyIsReplacedByItsHolderOrByAQuorum(t *testing.T) {
	f, first := newOfflineKeyFixture(t)
	second, third := f.newKey(), f.newKey()
	f.requireRefusal(0, f.authorizeAction(first, Action{Change: newOfflineKeyChange(0, signing.PublicKey{7})}), RefusalUnprovenKeys)
	recovery := f.proposeChange(newOfflineKeyChange(0, third), 1, 2, 3)
	f.requireRefusal(0, f.authorizeAction(first, Action{Change: newOfflineKeyChange(0, second)}), RefusalNone)
	require.Equal(t, f.state.offlineKeys.GetKey(0).PublicKey, second)
	require.Equal(t, len(f.state.proposals), 2)
	f.requireRefusal(4, Action{Proposal: recovery}, RefusalNone)
	require.Equal(t, f.state.offlineKeys.GetKey(0).PublicKey, third)

	removal := f.authorizeAction(third, Action{Change: newOfflineKeyChange(0, signing.PublicKey{})})
	f.requireRefusal(0, removal, RefusalNone)
	f.requireRefusal(0, removal, RefusalStaleVote)
	f.proposeChange(f.newChange(KindMotion, 0), 0)
	f.proposeChange(newOfflineKeyChange(0, third), 0)
	f.requireRefusal(0, removal, RefusalStaleVote)
	f.requireRefusal(1, Action{Change: newOfflineKeyChange(9, third)}, RefusalInvalid)
}

func TestVersion4KnowsNoGovernanceKey(t *testing.T) {
	f := newFixture(t)
	configuration := f.context.Committee.Configuration
	configuration.Version = protocol.Version4
	f.context.Committee = protocol.NewCommittee(protocol.Hash{1}, configuration, signing.NewVerifier())
	key := f.newKey()
	f.requireRefusal(0, Action{Change: newOfflineKeyChange(0, key)}, RefusalInvalid)
	f.requireRefusal(0, f.authorizeAction(key, Action{Change: f.newChange(KindMotion, 0)}), RefusalMalformed)
}
