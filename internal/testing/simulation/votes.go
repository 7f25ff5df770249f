package simulation

import (
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// recordCandidates notes the configurations that the votes up to the highest executed block allow.
func (s *Simulation) recordCandidates(candidates *governance.Candidates) {
	if candidates != nil && candidates != s.candidates {
		for _, candidate := range *candidates {
			s.requestedChanges[candidate.Next.Digest()] = true
		}
	}
	if candidates == nil && s.candidates != nil {
		s.tracef("no decided proposal is pending any more")
	}
	s.candidates = candidates
}

// startAdmittedJoiners starts, soon, the members that the latest epoch adds to previous.
func (s *Simulation) startAdmittedJoiners(previous *protocol.Committee) {
	for joiner := previous.MemberCount(); joiner < s.Committee.MemberCount(); joiner++ {
		s.After(s.drawLatency(Latency{0, s.Committee.StatusInterval}), func() { s.Start(protocol.MemberID(joiner)) })
	}
}

// waitForLateDecisions returns once the epoch has stayed the same for a while. Approvals that the faults held up
// may decide a proposal after the recovery, and a quorum of the earlier voters is then no quorum.
func (s *Simulation) waitForLateDecisions() {
	for previous := (*protocol.Committee)(nil); s.config.HasOperators && (previous != s.Committee || s.getPendingChange() != nil); {
		previous = s.Committee
		s.RunFor(2 * s.Committee.BaseTimeout)
		s.WaitForChange(progressTimeout)
		s.WaitForVoting(progressTimeout)
		s.WaitForConvergence(ConvergenceTimeout)
	}
}

// sendAction submits action once, through a random voter. It returns the ID that a proposal gets.
func (s *Simulation) sendAction(member protocol.MemberID, action governance.Action) governance.ProposalID {
	requests := s.newActionRequests(member, action)
	for _, voter := range shuffleCopy(s, s.Committee.ListVoters()) {
		if _, err := s.submitOnce(voter, requests); err == nil {
			break
		}
	}
	return governance.ProposalID(requests[1].Digest)
}

// newActionRequests returns the requests that open a session of the operator of member, which has its last key, and send action.
func (s *Simulation) newActionRequests(member protocol.MemberID, action governance.Action) []*protocol.Request {
	committee := s.Committee
	key := slices.Max(committee.ListClientKeys(member))
	s.operatorSession++
	signers := []signing.Signer{plainKey(committee.Members[member].ReplicaKey)}
	if change := action.Change; change != nil && change.Kind == governance.KindRotate {
		for _, newKey := range change.ListNewKeys() {
			signers = append(signers, plainKey(newKey))
		}
	}
	action.Sign(committee, governance.Slot{Key: key, Session: s.operatorSession, Number: 1}, signers...)
	if change := action.Change; change != nil && change.NeedsKeyProofs(committee.Version) {
		for _, newKey := range change.ListNewKeys() {
			action.Signatures = append(action.Signatures, plainKey(newKey).Sign(protocol.GetPossessionStatement(change.ListNewKeys())))
		}
	}
	requests := []*protocol.Request{
		{Kind: protocol.RequestOpen, Payload: protocol.AppendItem(nil, make([]byte, len(protocol.Nonce{})))},
		{Kind: protocol.RequestGovern, Number: 1, Payload: protocol.AppendItem(nil, protocol.Encode(&action))},
	}
	for _, request := range requests {
		request.Key, request.Session, request.InstructionCount = key, s.operatorSession, 1
		request.Sign(committee, plainKey(committee.ClientKeys[key].PublicKey))
	}
	return requests
}

// acceptsClientKey models the frontend, which admits only the current keys of its latest epoch.
func (i *instance) acceptsClientKey(key protocol.KeyID) bool {
	keys := i.epochs.Latest().ClientKeys
	return int(key) < len(keys) && !keys[key].IsRetired
}

// proposeChange lets a member propose a random change, and most voters approve it over the next moments. Any
// of these requests may be lost, and proposals overlap.
func (f *faultInjector) proposeChange(target protocol.MemberID) {
	change, proposer := f.drawChange(target), target
	if change.NeedsVote() {
		proposer = chooseOne(f.random, f.Committee.ListVoters()...)
	}
	f.tracef("member %d proposes kind %d about member %d %v", proposer, change.Kind, change.Member, change.Words)
	id := f.sendAction(proposer, governance.Action{Change: change, Lifetime: chooseOne(f.random, time.Hour, time.Hour, 300*time.Millisecond)})
	if !change.NeedsVote() {
		return
	}
	for _, voter := range slices.Repeat(f.Committee.ListVoters(), 2) {
		f.runLater(f.drawLatency(Latency{4 * f.config.Network.Delay.Max, 300 * time.Millisecond}), func() {
			if f.Committee.IsActive(voter) {
				f.sendAction(voter, governance.Action{Proposal: id, IsWithdrawal: f.drawEvent(0.02)})
			}
		})
	}
}

// drawChange keeps f at that of the first epoch, even if every proposal so far is decided.
func (f *faultInjector) drawChange(member protocol.MemberID) *governance.Change {
	committee, change := f.Committee, &governance.Change{Member: member}
	change.Entry = protocol.Member{Name: "joiner", PeerAddress: fmt.Sprint("peer:", f.random.IntN(9)), ClientAddress: "client:1"}
	hasClient := int(member) < f.config.ClientCount
	staying := slices.DeleteFunc(slices.Clone(committee.ListVoters()), func(voter protocol.MemberID) bool { return voter == member || slices.Contains(f.leavers, voter) })
	switch choice := f.random.IntN(10); {
	case choice < 4 && committee.MemberCount() < f.config.Size+f.config.SpareCount:
		joiner := committee.MemberCount()
		change.Kind, change.Entry.ReplicaKey = chooseOne(f.random, governance.KindAdd, governance.KindAddObserver), signing.PublicKey(newPlainKey(replicaKeyTag, joiner))
		if !hasClient && f.drawEvent(0.6) {
			change.Kind, f.leavers = governance.KindReplace, append(f.leavers, member)
		}
		change.ClientKeys = []signing.PublicKey{signing.PublicKey(newPlainKey(operatorKeyTag, joiner))}
	case choice < 6 && !hasClient && len(staying) > 3*f.getFaultBudget():
		change.Kind, f.leavers = governance.KindRemove, append(f.leavers, member)
	case choice < 7 && committee.IsActive(member) && !committee.IsVoter(member):
		change.Kind = governance.KindPromote
	case !committee.IsActive(member) || choice == 9:
		change.Kind, change.Words = governance.KindParameter, []string{"checkpoint_blocks", chooseOne(f.random, "1", "3", "8", "1000")}
	case choice == 8 || hasClient && committee.ClientKeys[member].IsRetired:
		// A request that is in flight across two rotations may have an unknown outcome.
		change.Kind = governance.KindAnnounce
	default:
		f.setRotation(change)
	}
	return change
}

// setRotation makes change replace each key of its member with that key's successor.
func (s *Simulation) setRotation(change *governance.Change) {
	change.Kind, change.Entry.ReplicaKey = governance.KindRotate, getNextKey(s.Committee.Members[change.Member].ReplicaKey)
	for _, key := range s.Committee.ListClientKeys(change.Member) {
		change.ClientKeys = append(change.ClientKeys, getNextKey(s.Committee.ClientKeys[key].PublicKey))
	}
}

func getNextKey(key signing.PublicKey) signing.PublicKey {
	key[keyGenerationIndex]++
	return key
}
