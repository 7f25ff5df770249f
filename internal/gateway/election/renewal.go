package election

import (
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	claimCheckInterval = 10 * time.Second
	// maxParticipantCheckJitter lengthens that for a participant, since each check makes f+1 voters read an old block.
	maxParticipantCheckJitter = 2 * time.Minute
)

func (e *Elector) getClaimCheckDelay() time.Duration {
	if e.config.Reader.IsParticipant() {
		return claimCheckInterval + rand.N(maxParticipantCheckJitter)
	}
	return claimCheckInterval
}

// keepClaimReadable repeats the claim in state whenever its block cannot be read, since other gateways find the payer
// only there. The term and its requests continue. It returns when own ends.
func (e *Elector) keepClaimReadable(own *ownTerm, state reconcile.State, sealed []byte) {
	for wait.Sleep(own.GetLifetime(), e.getClaimCheckDelay()) == nil {
		if _, err := e.secrets.readAnnouncement(own.GetLifetime(), e.config.Reader, &state.Payer, state.Sequence); err == nil || e.checkPayer() != nil {
			continue
		}
		sequence, err := own.RenewClaim(sealed)
		if err != nil {
			return
		}
		state.Sequence = sequence
		state.Payer.ClaimSequence = uint64(sequence)
		state.Payer.Generation = own.GetGeneration()
		e.config.Logger.Info("gateway renewed its claim, whose block was not readable", "generation", state.Payer.Generation)
	}
}
