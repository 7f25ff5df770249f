package ledger

import "mirova.example/viewsync/payment"

// SelectFeedMembers gives a payee each instruction that begins or ends one of its incoming reservations, and the payer the
// result that ends it. It reads no state, so it is safe for concurrent use.
func (*Ledger) SelectFeedMembers(instruction, encodedResult []byte) (instructionMember, resultMember int) {
	const none = -1
	if !payment.PeekIsDecision(instruction) && !payment.PeekIsReserved(encodedResult) {
		return none, none
	}
	result, _ := payment.DecodeResult(encodedResult) // A malformed result neither begins nor ends a reservation.
	payee, payer := result.CreditorMember, int(result.Decided.Payer)
	switch hasEnded := result.Decided.Reservation.Sequence != 0; {
	case hasEnded && payer != payee:
		return payee, payer
	case hasEnded || result.Reason == payment.ReasonReserved:
		return payee, none
	}
	return none, none
}
