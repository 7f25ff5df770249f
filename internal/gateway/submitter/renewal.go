package submitter

import (
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const claimCheckInterval = 10 * time.Second

// keepClaimReadable repeats the claim in state whenever its block cannot be read, since other gateways find the payer
// only there. The term and its calls continue. It returns when own ends.
func (s *Submitter) keepClaimReadable(own *term, state reconcile.State, announcement []byte) {
	for wait.Sleep(own.lifetime, claimCheckInterval) == nil {
		if _, _, err := s.readAnnouncement(own.lifetime, &state); err == nil || s.checkPayer() != nil {
			continue
		}
		claim := newOperation(&instruction{data: payment.AppendClaim(nil, state.Payer.Generation, announcement), kind: payment.KindClaim})
		own.queue.prependOperation(claim)
		// A refused claim ends the term.
		if own.waitForSignal(own.lifetime, claim.done) != nil {
			return
		}
		state.Payer.Generation++
		state.Sequence, state.Payer.ClaimSequence = claim.record.Sequence, uint64(claim.record.Sequence)
		own.generation.Store(state.Payer.Generation)
		s.config.Logger.Info("gateway renewed its claim, whose block was not readable", "generation", state.Payer.Generation)
	}
}
