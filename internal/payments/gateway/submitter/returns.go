package submitter

import (
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/payment"
)

// returnTerms are the fields of a return that its limit depends on.
type returnTerms struct {
	originalKey            string
	amount, originalAmount int64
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
func admitReturn(candidate *operation) (isAdmitted bool) {
	terms, original := candidate.returnTerms, candidate.original
	switch remaining := terms.originalAmount - original.settledAmount; {
	case terms.amount > remaining:
		candidate.record = &outbox.Record{Instruction: candidate.data, Result: payment.AppendResult(nil, payment.Result{Reason: payment.ReasonReturnExceedsOriginal})}
	case terms.amount > remaining-original.inFlightAmount:
		original.waiting, candidate.hasWaited = append(original.waiting, candidate), true
	case markInFlight(candidate):
		original.inFlightAmount += terms.amount
		return true
	}
	return false
}

// completeReturn returns the operations that need wait no longer.
func completeReturn(executed *operation, reason payment.Reason) (retried []*operation) {
	amount, original := executed.returnTerms.amount, executed.original
	if original.inFlightAmount -= amount; reason == payment.ReasonNone {
		original.settledAmount += amount
	}
	if original.inFlightAmount == 0 {
		retried, original.waiting = original.waiting, nil
	}
	return retried
}
