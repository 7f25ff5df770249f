package checker

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// handOverKey keeps the first instruction for each pair of a key and the signing key.
func (l *sequentialLedger) handOverKey(call *ledgerCall, data []byte) payment.Reason {
	key, keys := protocol.KeyID(l.instruction.Key), call.committee.ClientKeys
	if int(key) >= len(keys) || l.getOwner(int(keys[key].Member)) != call.getMember() {
		return payment.ReasonNotAuthorized
	}
	pair := [2]protocol.KeyID{key, call.key}
	if first, exists := l.handovers[pair]; exists && first != string(data) {
		return payment.ReasonDuplicateID
	}
	l.handovers[pair] = string(data)
	return payment.ReasonNone
}
