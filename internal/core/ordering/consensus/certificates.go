package consensus

import (
	"fmt"
	"maps"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

type tallyKey struct {
	phase    protocol.Phase
	sequence protocol.Sequence
}

// tally holds each replica's first vote for one phase and sequence of the entered view.
type tally struct {
	votes       []*protocol.Vote
	count       int
	isVerifying bool
}

func (e *Engine) getHighestCertifiedID() protocol.BlockID {
	if e.highestCertificate == nil {
		return protocol.BlockID{}
	}
	return e.highestCertificate.Block
}

// isNews reports whether a certificate for id would change anything. It is checked before signatures.
func (e *Engine) isNews(phase protocol.Phase, id protocol.BlockID) bool {
	return id.Compare(e.getHighestCertifiedID()) > 0 || phase == protocol.PhaseCommit && id.Sequence > e.Chain.GetCertifiedID().Sequence
}

// HandleCertificate verifies and applies a certificate from any peer.
func (e *Engine) HandleCertificate(from protocol.MemberID, certificate *protocol.Certificate) {
	if e.isNews(certificate.Phase, certificate.Block) {
		e.Verify(from, func() error { return e.Committee.VerifyCertificate(certificate) }, func() { e.AddCertificate(certificate) })
	}
}

// AddCertificate applies a verified certificate.
func (e *Engine) AddCertificate(certificate *protocol.Certificate) {
	id := certificate.Block
	if id.Compare(e.getHighestCertifiedID()) > 0 {
		e.highestCertificate = certificate
		e.relayConflictingProposal(id)
	}
	if certificate.Phase == protocol.PhaseCommit {
		e.Chain.AddCommitCertificate(certificate)
		if entry := e.view.proposals[id.Sequence]; entry != nil {
			e.blockLatency.AddSample(e.Now() - entry.ProposedAt)
		}
		maps.DeleteFunc(e.view.tallies, func(key tallyKey, _ *tally) bool { return key.sequence <= id.Sequence })
		// Proposals outlive their commit for a while, so that a conflicting one is still recognized.
		maps.DeleteFunc(e.view.proposals, func(sequence protocol.Sequence, _ *Entry) bool { return sequence+4 <= id.Sequence })
	}
	e.adoptHighest()
}

func (e *Engine) addCertifiedBlock(block protocol.CertifiedBlock) {
	if block.Block == nil {
		return
	}
	e.Chain.AddHeader(block.Block)
	if block.ID().Compare(e.highest.ID()) > 0 {
		e.highest = block
	}
	e.AddCertificate(block.Certificate)
}

// adoptHighest makes the highest certificate claimable once its header is known.
func (e *Engine) adoptHighest() {
	certificate := e.highestCertificate
	if certificate == nil || certificate == e.highest.Certificate || certificate.Block.Compare(e.highest.ID()) <= 0 {
		return
	}
	if header := e.Chain.GetHeader(certificate.Block.Hash); header != nil {
		e.highest = protocol.CertifiedBlock{Block: header, Certificate: certificate}
	}
}

// FindMissingHighest returns a request for the header of the highest prepare certificate, or nil.
func (e *Engine) FindMissingHighest() *protocol.HeaderRequest {
	id := e.getHighestCertifiedID()
	if id.Sequence <= e.Chain.GetDecidedID().Sequence || id.Compare(e.highest.ID()) <= 0 || e.Chain.IsBehind() {
		return nil
	}
	return &protocol.HeaderRequest{Sequence: id.Sequence, Hash: id.Hash, Count: 1}
}

// voteToCommit sends COMMIT for the highest certificate of this view once it is durable.
func (e *Engine) voteToCommit() {
	if e.highest.Block == nil {
		return
	}
	id := e.highest.ID()
	if id.View != e.votes.Entered || id.Sequence <= max(e.view.lastCommitted, e.Chain.GetCertifiedID().Sequence) {
		return
	}
	e.view.lastCommitted = id.Sequence
	e.persistHighest()
	e.persistVotes(func() { e.sendVote(protocol.PhaseCommit, id) })
}

func (e *Engine) sendVote(phase protocol.Phase, id protocol.BlockID) {
	if !e.isNews(phase, id) && !e.ShouldBroadcastVotes() {
		return
	}
	vote := e.NewVote(phase, id)
	if phase == protocol.PhasePrepare {
		e.view.lastPrepare = vote
	} else {
		e.view.lastCommit = vote
	}
	e.routeVote(vote)
}

func (e *Engine) routeVote(vote *protocol.Vote) {
	switch {
	case e.ShouldBroadcastVotes():
		e.Broadcast(vote)
	case !e.IsLeader():
		e.Send(e.GetLeader(), vote)
		return
	}
	e.HandleVote(e.Self, vote)
}

// HandleVote counts a vote. Signatures are checked in one batch when a quorum has voted for a block.
func (e *Engine) HandleVote(from protocol.MemberID, vote *protocol.Vote) {
	if vote.Signer != from {
		e.Quarantine(from, fmt.Errorf("vote is signed by replica %d", vote.Signer))
		return
	}
	if !e.isInWindow(vote.Block) || !e.isNews(vote.Phase, vote.Block) {
		return
	}
	key := tallyKey{phase: vote.Phase, sequence: vote.Block.Sequence}
	t := e.view.tallies[key]
	if t == nil {
		t = &tally{votes: make([]*protocol.Vote, e.Committee.MemberCount())}
		e.view.tallies[key] = t
	}
	if first := t.votes[from]; first != nil {
		e.recordVoteEquivocation(first, vote)
		return
	}
	t.votes[from] = vote
	t.count++
	e.certifyTally(t, vote.Phase, vote.Block)
}

func (e *Engine) certifyTally(t *tally, phase protocol.Phase, id protocol.BlockID) {
	quorum := e.Committee.Quorum()
	if t.isVerifying || t.count < quorum {
		return
	}
	votes := make([]*protocol.Vote, 0, quorum)
	for _, vote := range t.votes {
		if vote != nil && vote.Block == id && len(votes) < quorum {
			votes = append(votes, vote)
		}
	}
	if len(votes) < quorum {
		return
	}
	t.isVerifying = true
	environment.VerifySet(e.Context, votes, func(invalid []*protocol.Vote) {
		if len(invalid) > 0 {
			for _, vote := range invalid {
				t.votes[vote.Signer] = nil
			}
			t.count -= len(invalid)
			t.isVerifying = false
			e.certifyTally(t, phase, id)
			return
		}
		certificate := &protocol.Certificate{Phase: phase, Block: id, Signatures: make([]protocol.ReplicaSignature, quorum)}
		for index, vote := range votes {
			certificate.Signatures[index] = vote.ReplicaSignature
		}
		if e.Committee.Leader(id.View) == e.Self && e.isNews(phase, id) {
			e.Broadcast(certificate)
		}
		e.AddCertificate(certificate)
	})
}
