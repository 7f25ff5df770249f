package submitter

import (
	"maps"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/payment"
)

// returnTerms are the fields of a return that its limit depends on.
type returnTerms struct {
	originalKey            string
	amount, originalAmount int64
}

// returnedPayment is a payment that has returns in flight.
type returnedPayment struct {
	settledAmount, inFlightAmount int64
	// waiting holds the returns that fit only if one in flight is rejected.
	waiting []*operation
}

// getReturnTerms returns nil unless decoded is a return that could settle.
func getReturnTerms(decoded *payment.Instruction) *returnTerms {
	if decoded.Kind != payment.KindTransfer || decoded.Purpose != payment.PurposeReturn || decoded.Amount <= 0 {
		return nil
	}
	original := decoded.CopyOriginal()
	return &returnTerms{outbox.GetPositionKey(original.Sequence, original.Index), decoded.Amount, original.Amount}
}

// admitReturn is markInFlight for a return. If the return exceeds what is left of its original, it sets the
// record of a refusal. Only the paying session signs returns, and its outbox is complete, so the sum is too.
func (d *dispatcher) admitReturn(candidate *operation) (isAdmitted bool, err error) {
	terms := candidate.returnTerms
	original := d.returnedPayments[terms.originalKey]
	if original == nil {
		original = &returnedPayment{}
		if original.settledAmount, err = d.outbox.SumReturns(terms.originalKey); err != nil {
			return false, err
		}
		d.returnedPayments[terms.originalKey] = original
	}
	switch remaining := terms.originalAmount - original.settledAmount; {
	case terms.amount > remaining:
		candidate.record = &outbox.Record{Instruction: candidate.data, Result: payment.AppendResult(nil, payment.Result{Reason: payment.ReasonReturnExceedsOriginal})}
	case terms.amount > remaining-original.inFlightAmount:
		original.waiting = append(original.waiting, candidate)
	case markInFlight(candidate):
		original.inFlightAmount += terms.amount
		return true, nil
	}
	return false, nil
}

// completeReturn returns the operations that need wait no longer.
func (d *dispatcher) completeReturn(terms *returnTerms, reason payment.Reason) (retried []*operation) {
	original := d.returnedPayments[terms.originalKey]
	if original.inFlightAmount -= terms.amount; reason == payment.ReasonNone {
		original.settledAmount += terms.amount
	}
	if original.inFlightAmount == 0 {
		retried, original.waiting = original.waiting, nil
	}
	return retried
}

// evictReturnedPayments keeps only the payments whose sums are not all in the outbox.
func (d *dispatcher) evictReturnedPayments() {
	maps.DeleteFunc(d.returnedPayments, func(_ string, original *returnedPayment) bool { return original.inFlightAmount == 0 })
}
