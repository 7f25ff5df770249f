package checker

import (
	"bytes"
	"crypto/sha256"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// getUndatedLink returns the block to which the payer's next undated transfer would link.
func (p *ledgerPayer) getUndatedLink(call *ledgerCall) uint64 {
	if call.committee.Version < protocol.Version3 {
		return 0
	}
	return p.undatedBound
}

// applyToCheckpoint executes a read or a commit of the member's checkpoint.
func (l *sequentialLedger) applyToCheckpoint(call *ledgerCall, data []byte) payment.Result {
	if call.committee.Version < protocol.Version3 {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	payer := l.getPayer(call.getMember())
	result := payment.Result{Digest: payer.checkpoint}
	if next, isExpected := bytes.CutPrefix(data[1:], payer.checkpoint[:]); isExpected {
		payer.checkpoint = [sha256.Size]byte(next)
	}
	return result
}

// dropSuspendedCheckpoints must be called with each epoch.
func (l *sequentialLedger) dropSuspendedCheckpoints(committee *protocol.Committee) {
	for member, payer := range l.payers {
		if len(committee.ListClientKeys(protocol.MemberID(member))) == 0 {
			payer.checkpoint = [sha256.Size]byte{}
		}
	}
}
