package consensus

import (
	"slices"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// tallyKey names the votes of one phase and sequence of the entered view.
type tallyKey struct {
	phase    protocol.Phase
	sequence protocol.Sequence
}

// tally holds the first vote of each voter for one tallyKey.
type tally struct {
	*protocol.Collector[*protocol.Vote]
	// isValid is indexed by member. It is set for this replica's own vote, and for each vote that has been verified.
	isValid []bool
}

// HandleVote counts a vote. Signatures are checked in one batch when a quorum has voted for a block.
func (e *Engine) HandleVote(from protocol.MemberID, vote *protocol.Vote) {
	if !e.verifier.IsSignedBySender(from, vote) || !e.isInWindow(vote.Block) || !e.advancesState(vote.Phase, vote.Block) {
		return
	}
	key := tallyKey{phase: vote.Phase, sequence: vote.Block.Sequence}
	t := e.view.tallies[key]
	if t == nil {
		t = &tally{Collector: protocol.NewCollector[*protocol.Vote](e.committee), isValid: make([]bool, e.committee.MemberCount())}
		e.view.tallies[key] = t
	}
	if first := t.Get(from); first != nil {
		e.recordVoteEquivocation(first, vote)
		return
	}
	t.Put(vote)
	t.isValid[from] = from == e.identity.Self
	e.certifyTally(t, vote.Phase, vote.Block)
}

// certifyTally forms the certificate for id from t, and first verifies as few votes as that needs. If the missing vote is this
// replica's PREPARE, which waits for the log, it verifies the others meanwhile. The COMMIT is then queued as soon as that PREPARE
// is durable, and does not miss the next sync.
func (e *Engine) certifyTally(t *tally, phase protocol.Phase, id protocol.BlockID) {
	quorum := e.committee.Quorum()
	minimum := quorum
	if phase == protocol.PhasePrepare && t.Get(e.identity.Self) == nil && e.isPrepareQueued(id) {
		minimum--
	}
	votes := t.Select(minimum, func(vote *protocol.Vote) bool { return vote.Block == id })
	if votes == nil || !e.advancesState(phase, id) {
		return
	}
	var signatures []protocol.ReplicaSignature
	unverified := slices.DeleteFunc(votes, func(vote *protocol.Vote) bool {
		if t.isValid[vote.Signer] {
			signatures = append(signatures, vote.ReplicaSignature)
		}
		return t.isValid[vote.Signer]
	})
	if len(signatures) >= quorum {
		e.addOwnCertificate(&protocol.Certificate{Phase: phase, Block: id, Signatures: signatures[:quorum]})
		return
	}
	if unverified = unverified[:min(len(unverified), quorum-len(signatures))]; len(unverified) == 0 {
		return
	}
	peers.VerifySelection(e.verifier, t.Collector, unverified, func(bool) {
		for _, vote := range unverified {
			// An invalid vote has been removed.
			t.isValid[vote.Signer] = t.Get(vote.Signer) == vote
		}
		e.certifyTally(t, phase, id)
	})
}

func (e *Engine) isPrepareQueued(id protocol.BlockID) bool {
	entry := e.view.proposals[id.Sequence]
	return entry != nil && entry.preparedAt > 0 && entry.Block.Hash == id.Hash
}

// addOwnCertificate applies a certificate that this replica has formed, and sends it if this replica leads its view.
func (e *Engine) addOwnCertificate(certificate *protocol.Certificate) {
	if e.committee.Leader(certificate.Block.View) == e.identity.Self {
		e.sendCertificate(certificate)
	}
	e.AddCertificate(certificate)
}
