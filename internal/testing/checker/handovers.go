package checker

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// getKeyHolder returns the member whose key has number, or noOwner.
func (c *ledgerCall) getKeyHolder(number payment.KeyNumber) int {
	if int(number) >= len(c.committee.ClientKeys) {
		return noOwner
	}
	return int(c.committee.ClientKeys[number].Member)
}

// hasLaterKey reports whether the holder of the existing key with number has one with a higher number.
func (c *ledgerCall) hasLaterKey(number payment.KeyNumber) bool {
	keys := c.committee.ClientKeys
	return slices.ContainsFunc(keys[number+1:], func(later protocol.ClientKey) bool { return later.Member == keys[number].Member })
}

// handOverKey keeps the first handover for each pair of keys.
func (l *sequentialLedger) handOverKey(call *ledgerCall, data []byte) payment.Reason {
	added, _ := payment.DecodeHandOverKey(data)
	holder := call.getKeyHolder(added.Key)
	isSignedByRecipient := call.getKeyHolder(added.RecipientKey) == call.getMember() && added.RecipientKey.GetKeyID() == int(call.key)
	if !isSignedByRecipient || holder == noOwner || l.getOwner(holder) != call.getMember() {
		return payment.ReasonNotAuthorized
	}
	for _, stored := range l.handovers[added.RecipientKey] {
		if stored.Key != added.Key {
			continue
		}
		if stored.Secret != added.Secret {
			return payment.ReasonDuplicateID
		}
		return payment.ReasonNone
	}
	if len(l.handovers[added.RecipientKey]) >= payment.MaxHandoversPerKey {
		return payment.ReasonAccountLimit
	}
	l.handovers[added.RecipientKey] = append(l.handovers[added.RecipientKey], added)
	return payment.ReasonNone
}
