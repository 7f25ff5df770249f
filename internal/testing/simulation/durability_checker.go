package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// durableState is what a replica would read back after a power loss.
type durableState struct {
	*storage.Recovery
	highest            *protocol.CertifiedBlock
	newView            *protocol.NewView
	timeoutCertificate *protocol.TimeoutCertificate
}

// checkDurable samples statements, each a vote or a claim, at Config.DurabilityCheckRate. It cuts the
// power of a copy of the sender's disk and requires that what the statement promises survives.
func (m *messageChecker) checkDurable(sender *process, statement protocol.Signed) {
	s := m.simulation
	if sender.isDamaged || !s.drawEvent(s.config.DurabilityCheckRate) {
		return
	}
	state, err := sender.readDurableState(m.committee)
	if err != nil {
		s.Failf("durability: the disk of replica %d does not survive a power loss: %v", sender.replica, err)
	}
	switch typed := statement.(type) {
	case *protocol.Vote:
		if !state.coversVote(typed) {
			s.Failf("durability: replica %d sent %s before it was durable", sender.replica, describeMessage(typed))
		}
	case *protocol.Claim:
		if max(state.timeoutCertificate.View+1, state.newView.View, m.committee.FirstView()) < typed.View {
			s.Failf("durability: replica %d sent VIEW-CHANGE for view %d before its timeout certificate was durable", sender.replica, typed.View)
		}
	}
}

func (p *process) readDurableState(committee *protocol.Committee) (*durableState, error) {
	disk := p.disk.Clone()
	disk.Crash(p.simulation.random.Uint64())
	store, recovery, err := storage.Open(disk, p.getStorageIdentity(), storageOptions)
	if err != nil {
		return nil, err
	}
	if !recovery.Intact {
		return nil, fmt.Errorf("the log of replica %d reads as damaged", p.replica)
	}
	if epochs, err := store.ReadEpochs(p.simulation.epochs.GetCommittee(0)); err != nil || epochs.Latest().Epoch < committee.Epoch {
		return nil, errors.Join(fmt.Errorf("the proof of epoch %d is missing", committee.Epoch), err)
	}
	highest, highestErr := groupcommit.LoadEpochRegister[protocol.CertifiedBlock](recovery, groupcommit.RegisterHighest, committee.Epoch)
	newView, newViewErr := groupcommit.LoadEpochRegister[protocol.NewView](recovery, groupcommit.RegisterNewView, committee.Epoch)
	timeout, timeoutErr := groupcommit.LoadEpochRegister[protocol.TimeoutCertificate](recovery, groupcommit.RegisterTimeoutCertificate, committee.Epoch)
	return &durableState{
		Recovery: recovery, highest: cmp.Or(highest, &protocol.CertifiedBlock{}),
		newView: cmp.Or(newView, &protocol.NewView{}), timeoutCertificate: cmp.Or(timeout, &protocol.TimeoutCertificate{}),
	}, errors.Join(highestErr, newViewErr, timeoutErr)
}

func (d *durableState) coversVote(vote *protocol.Vote) bool {
	if d.newView.View < vote.Block.View {
		return false
	}
	if vote.Phase == protocol.PhaseCommit {
		return !isBelow(d.highest.ID(), vote.Block)
	}
	isVoted := func(block *protocol.FullBlock) bool { return block.Block.Hash == vote.Block.Hash }
	return d.LastCommitted >= vote.Block.Sequence || slices.ContainsFunc(d.Uncommitted, isVoted)
}
