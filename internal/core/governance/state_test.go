package governance

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

// fixture is a cluster of five voters, whose quorum is four. It moves the state through its encoding after
// every action.
type fixture struct {
	*testing.T
	context       Context
	state         State
	keys          map[signing.PublicKey]*signing.PrivateKey
	lastSession   uint64
	appliedCount  int
	isMotionValid bool
}

func newFixture(t *testing.T) *fixture { return newFixtureWithVoters(t, 5) }

func newFixtureWithVoters(t *testing.T, voterCount protocol.MemberID) *fixture {
	f := &fixture{T: t, keys: map[signing.PublicKey]*signing.PrivateKey{}, isMotionValid: true}
	var replicaKeys []signing.PublicKey
	var clientKeys []protocol.ClientKey
	for member := range voterCount {
		replicaKeys, clientKeys = append(replicaKeys, f.newKey()), append(clientKeys, protocol.ClientKey{Member: member, PublicKey: f.newKey()})
	}
	f.context = Context{
		Committee: protocol.NewCommittee(protocol.Hash{1}, protocol.NewGenesisConfiguration(replicaKeys, clientKeys), signing.NewVerifier()), Time: 1, Motions: f,
	}
	return f
}

func (f *fixture) DescribeMotion(protocol.MemberID, []string) (string, error) {
	if !f.isMotionValid {
		return "", errors.New("invalid")
	}
	return "description", nil
}

func (f *fixture) ApplyMotion(protocol.MemberID, []string) { f.appliedCount++ }

func (*fixture) GetMotionSubject(words []string) string { return words[0] }

func (f *fixture) Code(c *protocol.Codec) {
	f.state.Code(c, f.context.Committee)
	if f.state.participants != nil || f.state.offlineKeys != nil || c.HasInput() {
		f.state.CodeParticipants(c)
		f.state.CodeOfflineKeys(c)
	}
}

func (f *fixture) newKey() signing.PublicKey {
	key := signing.NewPrivateKey([32]byte{byte(len(f.keys)), byte(len(f.keys) >> 8)})
	f.keys[key.PublicKey()] = key
	return key.PublicKey()
}

func (f *fixture) newChange(kind Kind, member protocol.MemberID) *Change {
	if kind == KindMotion {
		return &Change{Kind: kind, Words: []string{fmt.Sprintf("subject-%x", f.newKey())}}
	}
	return &Change{
		Kind: kind, Member: member, ClientKeys: []signing.PublicKey{f.newKey()}, Words: []string{"checkpoint_blocks", "7"},
		Entry: protocol.Member{Name: "joiner", ReplicaKey: f.newKey(), PeerAddress: "host:1", ClientAddress: "[::1]:2"},
	}
}

func (f *fixture) getNextSlot(member protocol.MemberID) Slot {
	return Slot{f.context.Committee.ListClientKeys(member)[0], f.lastSession + 1, 1}
}

func (f *fixture) signAction(member protocol.MemberID, action Action) *Action {
	signers := []signing.Signer{f.keys[f.context.Committee.Members[member].ReplicaKey]}
	if change := action.Change; change != nil && change.Kind == KindRotate {
		for _, key := range change.ListNewKeys() {
			signers = append(signers, f.keys[key])
		}
	}
	action.Lifetime = time.Hour
	action.Sign(f.context.Committee, f.getNextSlot(member), signers...)
	if change := action.Change; change != nil && change.NeedsKeyProofs(f.context.Committee.Version) {
		action.Signatures = append(action.Signatures, f.proveKeys(change)...)
	}
	return &action
}

// proveKeys signs with those new keys of change whose private half the fixture has.
func (f *fixture) proveKeys(change *Change) (proofs []protocol.Signature) {
	for _, keys := range change.ListKeySets() {
		for _, key := range keys {
			if signer := f.keys[key]; signer != nil {
				proofs = append(proofs, signer.Sign(protocol.GetPossessionStatement(keys)))
			}
		}
	}
	return proofs
}

func (f *fixture) newRequest(member protocol.MemberID, action *Action) *protocol.Request {
	slot := f.getNextSlot(member)
	f.lastSession++
	request := &protocol.Request{Key: slot.Key, Session: slot.Session, Number: 1, Payload: protocol.AppendItem(nil, protocol.Encode(action))}
	request.Digest = request.ComputeDigest(request.Key)
	return request
}

func (f *fixture) executeAction(member protocol.MemberID, action *Action) Result {
	request, snapshot := f.newRequest(member, action), *f
	before := string(protocol.Encode(&snapshot))
	result := f.state.ExecuteRequest(f.context, request)
	require.Equal(f, string(protocol.Encode(&snapshot)), before)
	encoded := protocol.Encode(f)
	f.state = State{}
	require.NoError(f, protocol.Decode(encoded, f))
	return result
}

func (f *fixture) requireRefusal(member protocol.MemberID, action Action, expected Refusal) ProposalID {
	f.Helper()
	result := f.executeAction(member, f.signAction(member, action))
	require.Equal(f, result.Refusal, expected)
	return result.Proposal
}

// proposeChange lets the first of members propose, and the others approve.
func (f *fixture) proposeChange(change *Change, members ...protocol.MemberID) ProposalID {
	f.Helper()
	id := f.requireRefusal(members[0], Action{Change: change}, RefusalNone)
	for _, member := range members[1:] {
		f.requireRefusal(member, Action{Proposal: id}, RefusalNone)
	}
	return id
}

func (f *fixture) enactCandidate(index int) {
	previous := f.context.Committee
	f.context.Committee = previous.GetNext(&protocol.Block{Change: &protocol.EpochChange{Next: (*f.state.GetCandidates())[index].Next}})
	f.state.BeginEpoch(f.context, previous)
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.context.Time += protocol.Timestamp(duration)
	f.state.BeginBlock(f.context)
}

func (f *fixture) requireStage(id ProposalID, expected Stage) {
	f.Helper()
	require.Equal(f, f.state.AnswerQuery(f.context, 0, &Query{Proposal: id})[0].Stage, expected)
}

func TestAQuorumOfDistinctVotersDecidesAMotionOnce(t *testing.T) {
	f := newFixture(t)
	motion := f.newChange(KindMotion, 0)
	id := f.proposeChange(motion, 0, 0, 1, 1, 2)
	f.requireRefusal(2, Action{Proposal: id, IsWithdrawal: true}, RefusalNone)
	require.Equal(t, f.proposeChange(motion, 3), id)
	require.Equal(t, f.appliedCount, 0)
	f.proposeChange(motion, 4, 2)
	require.Equal(t, f.appliedCount, 1)
	f.requireRefusal(0, Action{Proposal: id, IsWithdrawal: true}, RefusalDecided)

	id = f.proposeChange(f.newChange(KindMotion, 0), 0, 1, 2)
	f.isMotionValid = false
	f.requireRefusal(3, Action{Proposal: id}, RefusalNone)
	f.requireStage(id, StageFailed)
	require.Equal(t, f.appliedCount, 1)
}

func TestAClientKeyAloneDecidesNothing(t *testing.T) {
	f := newFixture(t)
	rotation := &Action{Change: f.newChange(KindRotate, 0), Lifetime: time.Hour}
	clientKey, replicaKey := f.keys[f.context.Committee.ClientKeys[0].PublicKey], f.keys[f.context.Committee.Members[0].ReplicaKey]
	newReplicaKey, newClientKey := f.keys[rotation.Change.Entry.ReplicaKey], f.keys[rotation.Change.ClientKeys[0]]
	for _, signers := range [][]signing.Signer{nil, {clientKey, newReplicaKey, newClientKey}, {replicaKey, newReplicaKey, clientKey}} {
		rotation.Sign(f.context.Committee, f.getNextSlot(0), signers...)
		require.Equal(t, f.executeAction(0, rotation).Refusal, RefusalUnauthorized)
	}
	f.requireRefusal(1, *rotation, RefusalUnauthorized)

	announcement := f.signAction(0, Action{Change: f.newChange(KindAnnounce, 0)})
	require.Equal(t, f.executeAction(0, announcement).Refusal, RefusalNone)
	require.Equal(t, f.executeAction(0, announcement).Refusal, RefusalUnauthorized)
}

func TestProposalsOutlastOtherEpochsAndDelayNone(t *testing.T) {
	f := newFixture(t)
	replacement, parameter := f.proposeChange(f.newChange(KindReplace, 4), 0, 1, 2, 3), f.proposeChange(f.newChange(KindParameter, 0), 0, 1, 2)
	f.enactCandidate(0)
	f.requireRefusal(5, Action{Proposal: parameter}, RefusalNotVoter)
	rotation := f.proposeChange(f.newChange(KindRotate, 1), 1)
	f.enactCandidate(1)
	f.requireStage(rotation, StageDone)
	f.requireRefusal(3, Action{Proposal: parameter}, RefusalNone)
	f.enactCandidate(1)
	f.requireStage(replacement, StageJoining)
	require.Equal(t, f.context.Committee.CheckpointBlocks == 7 && f.context.Committee.IsVoter(4), true)
	f.enactCandidate(0)
	f.requireStage(replacement, StageDone)
	require.Equal(t, f.context.Committee.IsVoter(5) && !f.context.Committee.IsActive(4), true)
}

func TestConcurrentRemovalsLeaveFourVoters(t *testing.T) {
	f := newFixture(t)
	first := f.proposeChange(f.newChange(KindRemove, 3), 0, 1, 2, 3)
	f.proposeChange(f.newChange(KindRemove, 4), 0, 1, 2, 3)
	withLeaver, withoutLeaver := f.proposeChange(f.newChange(KindMotion, 0), 0, 1, 4), f.proposeChange(f.newChange(KindMotion, 0), 0, 1, 2)
	f.enactCandidate(1)
	f.requireStage(first, StageFailed)
	f.requireStage(withLeaver, StageOpen)
	f.requireStage(withoutLeaver, StageDone)
	require.Equal(t, f.state.GetCandidates(), nil)
}

func TestTakingAMembersKeysVoidsWhatTheySigned(t *testing.T) {
	for _, kind := range []Kind{KindSuspend, KindReplaceKeys} {
		f := newFixture(t)
		rotation, motion := f.proposeChange(f.newChange(KindRotate, 4), 4), f.proposeChange(f.newChange(KindMotion, 0), 0, 1, 4)
		f.proposeChange(f.newChange(kind, 4), 0, 1, 2, 3)
		f.enactCandidate(1)
		f.requireStage(rotation, StageFailed)
		f.requireRefusal(2, Action{Proposal: motion}, RefusalNone)
		f.requireStage(motion, StageOpen)
		require.Equal(t, f.context.Committee.ClientKeys[4].IsRetired, true)
	}
}

func TestProposalsExpire(t *testing.T) {
	f := newFixture(t)
	id := f.proposeChange(f.newChange(KindMotion, 0), 0, 1, 2)
	f.proposeChange(f.newChange(KindRemove, 4), 0, 1, 2, 3)
	f.advanceTime(time.Hour)
	f.requireRefusal(3, Action{Proposal: id}, RefusalUnknownProposal)
	require.Equal(t, f.state.GetCandidates(), nil)
}

func TestEachMemberHasItsOwnLimits(t *testing.T) {
	f := newFixture(t)
	for range ownChangeBurst {
		f.proposeChange(f.newChange(KindRotate, 0), 0)
		f.enactCandidate(0)
	}
	f.advanceTime(ownChangeInterval)
	f.proposeChange(f.newChange(KindAnnounce, 0), 0)
	f.requireRefusal(0, Action{Change: f.newChange(KindRotate, 0)}, RefusalOwnChangeLimit)
	for range maxOpenProposals {
		f.proposeChange(f.newChange(KindMotion, 0), 0)
	}
	f.requireRefusal(0, Action{Change: f.newChange(KindMotion, 0)}, RefusalProposalLimit)
	for range actionBurst {
		f.requireRefusal(1, Action{}, RefusalUnknownProposal)
	}
	f.requireRefusal(1, Action{}, RefusalRateLimit)
	f.proposeChange(f.newChange(KindRotate, 2), 2)
}

func TestRandomActionsYieldOnlyValidCandidates(t *testing.T) {
	for seed := range uint64(10) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			voters := f.context.Committee.ListVoters()
			change := f.newChange(Kind(random.IntN(13)), protocol.MemberID(random.IntN(f.context.Committee.MemberCount()+1)))
			for _, voter := range voters[random.IntN(3):] {
				f.executeAction(voter, f.signAction(voter, Action{Change: change}))
			}
			candidates := f.state.GetCandidates()
			if f.advanceTime(5 * time.Minute); candidates == nil || f.state.GetCandidates() != candidates {
				continue
			}
			index := random.IntN(len(*candidates))
			next := &(*candidates)[index].Next
			require.NoError(t, f.context.Committee.ValidateSuccessor(next))
			// The fixture has no key for a suspended member.
			if !slices.ContainsFunc(next.Members, func(member protocol.Member) bool { return f.keys[member.ReplicaKey] == nil }) {
				f.enactCandidate(index)
			}
		}
		require.Equal(t, f.context.Committee.Epoch > 0, true)
	}
}

func TestProposingFirstGivesNoVeto(t *testing.T) {
	for _, isWithdrawn := range []bool{true, false} {
		f := newFixture(t)
		suspension := &Change{Kind: KindSuspend, Member: 4}
		first := f.signAction(4, Action{Change: suspension})
		if !isWithdrawn {
			first.Lifetime = time.Second
			first.Sign(f.context.Committee, f.getNextSlot(4), f.keys[f.context.Committee.Members[4].ReplicaKey])
		}
		firstID := f.executeAction(4, first).Proposal
		id := f.proposeChange(suspension, 0, 1)
		if f.advanceTime(time.Minute); isWithdrawn {
			f.requireRefusal(4, Action{Proposal: firstID, IsWithdrawal: true}, RefusalNone)
		}
		f.requireRefusal(2, Action{Proposal: id}, RefusalNone)
		f.requireRefusal(3, Action{Proposal: id}, RefusalNone)
		f.requireStage(id, StageDecided)
	}
}

func TestRefusedRotationsRetainNoMemory(t *testing.T) {
	const actionCount, maxBytesPerAction = 200, 2000
	getHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	f := newFixture(t)
	before := getHeapSize()
	for range actionCount {
		rotation := &Action{Change: &Change{Kind: KindRotate, Member: 1, Entry: protocol.Member{ReplicaKey: f.newKey()}}, Lifetime: time.Hour}
		rotation.Sign(f.context.Committee, f.getNextSlot(0), f.keys[f.context.Committee.Members[0].ReplicaKey], f.keys[rotation.Change.Entry.ReplicaKey])
		require.Equal(t, f.executeAction(0, rotation).Refusal, RefusalUnauthorized)
		f.advanceTime(time.Duration(len(rotation.Signatures)) * actionInterval)
	}
	if size := (getHeapSize() - before) / actionCount; size > maxBytesPerAction {
		t.Errorf("each refused rotation retains %d bytes, expected at most %d", size, maxBytesPerAction)
	}
	runtime.KeepAlive(f)
}

// A proposer finds two requests whose digests share b bits with 2^(b/2) hashes.
func TestApprovalDoesNotCountForAProposalWithTheSameDigestPrefix(t *testing.T) {
	f := newFixture(t)
	proposeWithDigest := func(change *Change, digest protocol.Hash) ProposalID {
		request := f.newRequest(0, f.signAction(0, Action{Change: change}))
		request.Digest = digest
		result := f.state.ExecuteRequest(f.context, request)
		require.NoError(t, result.Err())
		return result.Proposal
	}
	reviewed := proposeWithDigest(f.newChange(KindParameter, 0), protocol.Hash{0: 1, 31: 1})
	f.requireRefusal(0, Action{Proposal: reviewed, IsWithdrawal: true}, RefusalNone)
	proposeWithDigest(f.newChange(KindReplaceKeys, 1), protocol.Hash{0: 1, 31: 2})
	f.requireRefusal(2, Action{Proposal: reviewed}, RefusalUnknownProposal)
}
