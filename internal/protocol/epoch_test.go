package protocol

import (
	"cmp"
	"errors"
	"testing"

	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
)

func newKey(seed byte) *signing.PrivateKey { return signing.NewPrivateKey([32]byte{seed}) }

// newChangeableCommittee returns four voters and an observer, with distinct keys.
func newChangeableCommittee() (committee *Committee, identities []*Identity) {
	var keys []signing.PublicKey
	for seed := range byte(5) {
		keys = append(keys, newKey(seed).PublicKey())
	}
	configuration := NewGenesisConfiguration(keys, []ClientKey{{PublicKey: newKey(9).PublicKey()}, {PublicKey: newKey(10).PublicKey(), IsRetired: true}})
	configuration.Members[4].Role = RoleObserver
	configuration.Members = append(configuration.Members, Member{Role: RoleRetired, ReplicaKey: newKey(5).PublicKey()})
	committee = NewCommittee(Hash{1}, configuration, signing.NewVerifier())
	for member := range MemberID(6) {
		identities = append(identities, &Identity{Committee: committee, Self: member, Signer: newKey(byte(member))})
	}
	return committee, identities
}

func approveChange(next Configuration, identities []*Identity, approvers ...MemberID) *EpochChange {
	change := &EpochChange{Next: next}
	for _, approver := range approvers {
		change.Approvals = append(change.Approvals, identities[approver].NewChangeApproval(&next).ReplicaSignature)
	}
	return change
}

func TestInvalidSuccessorsAreRefused(t *testing.T) {
	committee, _ := newChangeableCommittee()
	require.NoError(t, committee.ValidateSuccessor(new(committee.NewSuccessor())))
	for name, alter := range map[string]func(*Configuration){
		"skipped epoch":             func(g *Configuration) { g.Epoch++ },
		"lower version":             func(g *Configuration) { g.Version = Version1 },
		"dropped member":            func(g *Configuration) { g.Members = g.Members[:5] },
		"three voters":              func(g *Configuration) { g.Members[3].Role = RoleObserver },
		"new voter":                 func(g *Configuration) { g.Members = append(g.Members, Member{Role: RoleVoter}) },
		"revived member":            func(g *Configuration) { g.Members[5].Role = RoleObserver },
		"unknown role":              func(g *Configuration) { g.Members[4].Role = 3 },
		"shared key":                func(g *Configuration) { g.Members[1].ReplicaKey = g.Members[0].ReplicaKey },
		"key of a later member":     func(g *Configuration) { g.Members[0].ReplicaKey = g.Members[1].ReplicaKey },
		"client key as replica key": func(g *Configuration) { g.Members[0].ReplicaKey = g.ClientKeys[0].PublicKey },
		"repeated client key":       func(g *Configuration) { g.ClientKeys = append(g.ClientKeys, g.ClientKeys[0]) },
		"reassigned client key":     func(g *Configuration) { g.ClientKeys[0].Member = 1 },
		"revived client key":        func(g *Configuration) { g.ClientKeys[1].IsRetired = false },
		"dropped client key":        func(g *Configuration) { g.ClientKeys = nil },
		"key of a retired member":   func(g *Configuration) { g.ClientKeys = append(g.ClientKeys, ClientKey{Member: 5}) },
		"zero status interval":      func(g *Configuration) { g.StatusInterval = 0 },
	} {
		next := committee.NewSuccessor()
		if alter(&next); committee.ValidateSuccessor(&next) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestChangeNeedsAQuorumOfBothCommittees(t *testing.T) {
	committee, identities := newChangeableCommittee()
	next := committee.NewSuccessor()
	next.Members[3].Role, next.Members[4].Role = RoleRetired, RoleVoter
	require.NoError(t, committee.VerifyChange(approveChange(next, identities, 0, 1, 3, 4)))
	for _, approvers := range [][]MemberID{{0, 1, 3}, {0, 1, 4}, {0, 1, 1}, {0, 1, 2, 5}} {
		if committee.VerifyChange(approveChange(next, identities, approvers...)) == nil {
			t.Errorf("approvers %v: accepted", approvers)
		}
	}
	other := approveChange(next, identities, 0, 1, 2)
	if other.Next.LaneWeight++; committee.VerifyChange(other) == nil {
		t.Error("accepted the approvals of another configuration")
	}
}

func TestOnlyACommitCertificateOfTheLastBlockOrADescendantProvesAnEpoch(t *testing.T) {
	committee, identities := newChangeableCommittee()
	content := BlockContent{View: 1, Change: approveChange(committee.NewSuccessor(), identities, 0, 1, 2)}
	last := committee.NewChild(&Block{}, content)
	descendant := committee.NewChild(committee.NewChild(last, BlockContent{View: 2}), BlockContent{View: 3})
	unrelated := committee.NewChild(&Block{}, BlockContent{View: 2})
	newProof := func(signers []*Identity, phase Phase, descendant *Block) *EpochProof {
		return &EpochProof{Last: last, Descendant: descendant, Certificate: certifyBlock(signers, phase, cmp.Or(descendant, last)).Certificate}
	}
	for _, proof := range []*EpochProof{newProof(identities[:3], PhaseCommit, nil), newProof(identities[:3], PhaseCommit, descendant)} {
		epochs, err := NewEpochs(committee).VerifyAndAppend(proof, proof)
		require.NoError(t, err)
		if next := epochs.Latest(); next.Epoch != 1 || next.Base != last || next.VerifyEpochProof(proof) == nil {
			t.Errorf("epoch %d follows block %d, expected epoch 1 after block 1, which the same proof does not end", next.Epoch, next.Base.Sequence)
		}
	}
	for name, proof := range map[string]*EpochProof{
		"prepare certificate": newProof(identities[:3], PhasePrepare, nil),
		"observer's vote":     newProof(identities[2:5], PhaseCommit, nil),
		"unrelated block":     newProof(identities[:3], PhaseCommit, unrelated),
	} {
		if committee.VerifyEpochProof(proof) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	for _, content := range []BlockContent{content, {View: 1, Batches: []BatchRef{{}}}} {
		if committee.ValidateChild(last, committee.NewChild(last, content)) == nil {
			t.Error("accepted a descendant of the last block that is not empty")
		}
	}
}

func TestOnlyRequestsAndCountersSurviveAnEpochChange(t *testing.T) {
	committee, identities := newChangeableCommittee()
	next := committee.NewSuccessor()
	next.Members[0].ReplicaKey = newKey(20).PublicKey()
	epochs := NewEpochs(committee).Append(&EpochProof{Last: committee.NewChild(&Block{}, BlockContent{Change: &EpochChange{Next: next}})})
	request := &Request{}
	request.Sign(committee, newKey(9))
	require.NoError(t, errors.Join(epochs.Latest().VerifyRequests([]*Request{request}), epochs.Latest().VerifyCounter(1, new(identities[1].NewSignedCounter(Counter{Index: 1})))))
	if epochs.Latest().VerifyCounter(0, new(identities[0].NewSignedCounter(Counter{Index: 1}))) == nil {
		t.Error("a counter of a replaced key is valid in epoch 1")
	}
	if epochs.Latest().VerifySigned(identities[1].NewSuspect(1)) == nil {
		t.Error("a SUSPECT of epoch 0 is valid in epoch 1")
	}
}

func TestBlockTimeIsTheMedianAndNeverDecreases(t *testing.T) {
	committee, identities := newChangeableCommittee()
	block := &Block{}
	for _, step := range []struct {
		times    [3]Timestamp
		expected Timestamp
	}{{[3]Timestamp{1 << 62, 10, 20}, 20}, {[3]Timestamp{-1, 40, 30}, 30}, {[3]Timestamp{5, 6, 7}, 30}} {
		content := BlockContent{View: 1}
		for index, time := range step.times {
			content.ClockReadings = append(content.ClockReadings, *identities[index].NewClockReading(block.ID().Rank(), time))
		}
		if block = committee.NewChild(block, content); block.Time != step.expected {
			t.Errorf("time is %d after readings %v, expected %d", block.Time, step.times, step.expected)
		}
		require.NoError(t, committee.VerifyHeader(block))
	}
	if block.ClockReadings = block.ClockReadings[:2]; committee.VerifyHeader(block) == nil {
		t.Error("accepted fewer readings than a quorum")
	}
}
