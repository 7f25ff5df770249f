package dispatch

import (
	"mirova.example/viewsync/internal/gateway/outgoingindex"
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
	return &returnTerms{outgoingindex.GetPositionKey(original.Sequence, original.Index), decoded.Amount, original.Amount}
}

// admitReturn refuses a return that exceeds what is left of its original. It returns false for one that fits only if
// another in flight is rejected. Only the paying session signs returns, and its outbox is complete, so the sum is too.
func admitReturn(candidate *operation) (isDecided bool) {
	terms := candidate.returnTerms
	original := candidate.original
	remaining := terms.originalAmount - original.settledAmount
	switch {
	case terms.amount > remaining:
		candidate.reason = payment.ReasonReturnExceedsOriginal
	case terms.amount > remaining-original.inFlightAmount:
		return false
	default:
		original.inFlightAmount += terms.amount
	}
	return true
}

func completeReturn(executed *operation) {
	executed.original.inFlightAmount -= executed.returnTerms.amount
	if executed.isSettled {
		executed.original.settledAmount += executed.returnTerms.amount
	}
}
