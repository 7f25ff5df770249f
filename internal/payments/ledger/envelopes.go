package ledger

import "mirova.example/viewsync/payment"

// hasWrongEnvelopeKey reports whether a transfer has an envelope that owner, which owns its creditor, cannot open. A retired
// key of owner is accepted, because a rotation hands it over to the next one.
func (s *state) hasWrongEnvelopeKey(envelope payment.Envelope, owner int) bool {
	if envelope.State == payment.EnvelopeAbsent {
		return false
	}
	key := int(envelope.RecipientKey)
	return key >= len(s.keys) || int(s.keys[key].Member) != owner
}
