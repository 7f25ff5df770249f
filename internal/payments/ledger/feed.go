package ledger

import "mirova.example/viewsync/payment"

// SelectFeedMembers gives a payee each transfer that is reserved for it, and both parties the result that ends a
// reservation. It reads no state, so it is safe for concurrent use.
func (*Ledger) SelectFeedMembers(instruction, encodedResult []byte) (members [2]int, includesInstruction bool) {
	const none = -1
	if !payment.PeekIsDecision(instruction) && !payment.PeekIsReserved(encodedResult) {
		return [2]int{none, none}, false
	}
	result, _ := payment.DecodeResult(encodedResult) // A malformed result neither begins nor ends a reservation.
	switch {
	case result.Decided.Reservation.Sequence != 0:
		return [2]int{result.CreditorMember, int(result.Decided.Payer)}, false
	case result.Reason == payment.ReasonReserved:
		return [2]int{result.CreditorMember, none}, true
	}
	return [2]int{none, none}, false
}
