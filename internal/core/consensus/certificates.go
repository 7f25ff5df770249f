package consensus

import (
	"maps"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

func (e *Engine) getHighestCertifiedID() protocol.BlockID {
	if e.highestCertificate == nil {
		return protocol.BlockID{}
	}
	return e.highestCertificate.Block
}

// advancesState reports whether a certificate for id would change anything. It is checked before signatures.
func (e *Engine) advancesState(phase protocol.Phase, id protocol.BlockID) bool {
	return id.Compare(e.getHighestCertifiedID()) > 0 || phase == protocol.PhaseCommit && id.Sequence > e.chain.GetCertifiedID().Sequence
}

// HandleCertificate verifies and applies a certificate from any peer.
func (e *Engine) HandleCertificate(from protocol.MemberID, certificate *protocol.Certificate) {
	e.verifyCertificate(from, certificate, func() { e.neededCertificateAt = e.runtime.Now() })
}

// verifyCertificate applies certificate if it is valid, and first calls onNew if it still advances the state.
func (e *Engine) verifyCertificate(from protocol.MemberID, certificate *protocol.Certificate, onNew func()) {
	if e.advancesState(certificate.Phase, certificate.Block) {
		e.verifier.Verify(from, func() error { return e.committee.VerifyCertificate(certificate) }, func() {
			if e.advancesState(certificate.Phase, certificate.Block) {
				onNew()
			}
			e.AddCertificate(certificate)
		})
	}
}

// AddCertificate applies a verified certificate.
func (e *Engine) AddCertificate(certificate *protocol.Certificate) {
	id := certificate.Block
	if id.Compare(e.getHighestCertifiedID()) > 0 {
		e.recordStages(environment.StagePrepareCertificate, e.getHighestCertifiedID(), id)
		e.highestCertificate = certificate
		e.relayConflictingProposal(id)
		e.sampleLatency(&e.blockInterval.PrepareLatency, id)
	}
	if certificate.Phase == protocol.PhaseCommit {
		e.recordStages(environment.StageCommitCertificate, e.chain.GetCertifiedID(), id)
		e.chain.AddCommitCertificate(certificate)
		e.sampleLatency(&e.blockInterval.CommitLatency, id)
		maps.DeleteFunc(e.view.tallies, func(key tallyKey, _ *tally) bool { return key.sequence <= id.Sequence })
		// Proposals outlive their commit for a while, so that a conflicting one is still recognized.
		maps.DeleteFunc(e.view.proposals, func(sequence protocol.Sequence, _ *proposedBlock) bool { return sequence+4 <= id.Sequence })
	}
	e.adoptHighest()
}

// recordStages ends stage for the proposals above previous, through certified.
func (e *Engine) recordStages(stage environment.Stage, previous, certified protocol.BlockID) {
	for sequence := certified.Sequence; sequence > previous.Sequence && e.view.proposals[sequence] != nil; sequence-- {
		e.runtime.RecordStage(stage, e.view.proposals[sequence].ProposedAt)
	}
}

func (e *Engine) addCertifiedBlock(block protocol.CertifiedBlock) {
	if block.Block == nil {
		return
	}
	e.chain.AddHeader(block.Block)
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
	if header := e.chain.GetHeader(certificate.Block.Hash); header != nil {
		e.highest = protocol.CertifiedBlock{Block: header, Certificate: certificate}
	}
}

// FindMissingHighest returns a request for the header of the highest prepare certificate, or nil.
func (e *Engine) FindMissingHighest() *protocol.HeaderRequest {
	id := e.getHighestCertifiedID()
	if id.Sequence <= e.chain.GetDecidedID().Sequence || id.Compare(e.highest.ID()) <= 0 || e.chain.IsBehind() {
		return nil
	}
	return &protocol.HeaderRequest{Sequence: id.Sequence, Hash: id.Hash, Count: 1}
}

// voteToCommit sends COMMIT for the highest certificate of this view once it is durable. Unless it can share the sync
// of a PREPARE that has just been queued, it may wait briefly for the next one.
func (e *Engine) voteToCommit(hasQueuedPrepare bool) {
	if e.highest.Block == nil {
		return
	}
	id := e.highest.ID()
	if id.View != e.votes.EnteredView() || id.Sequence <= max(e.view.lastCommitted, e.chain.GetCertifiedID().Sequence) {
		return
	}
	if !hasQueuedPrepare && !e.schedule.IsCommitDue() {
		return
	}
	e.view.lastCommitted = id.Sequence
	e.persistHighest()
	e.persistVotes(func() { e.sendVote(protocol.PhaseCommit, id) })
}

func (e *Engine) sendVote(phase protocol.Phase, id protocol.BlockID) {
	if !e.advancesState(phase, id) && !e.shouldBroadcastVotes() {
		return
	}
	if err := e.checkVote(phase, id); err != nil {
		e.runtime.FailInvariant(err)
		return
	}
	vote := e.identity.NewVote(phase, id)
	if phase == protocol.PhasePrepare {
		e.view.lastPrepare = vote
	} else {
		e.view.lastCommit = vote
	}
	e.routeVote(vote)
}

func (e *Engine) routeVote(vote *protocol.Vote) {
	switch {
	case e.shouldBroadcastVotes():
		e.runtime.Broadcast(vote, e.listLaggingMembers()...)
	case !e.IsLeader():
		e.runtime.Send(e.GetLeader(), vote)
		return
	}
	e.HandleVote(e.identity.Self, vote)
}
