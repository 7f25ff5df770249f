package submitter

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

// admitReturn refuses a return that exceeds what is left of its original, and blocks one that fits only if another in
// flight is rejected. Only the paying session signs returns, and its outbox is complete, so the sum is too.
func admitReturn(candidate *operation) admission {
	terms, original := candidate.returnTerms, candidate.original
	switch remaining := terms.originalAmount - original.settledAmount; {
	case terms.amount > remaining:
		candidate.setRefusal(payment.ReasonReturnExceedsOriginal)
		return admissionResolved
	case terms.amount > remaining-original.inFlightAmount:
		return admissionBlocked
	}
	original.inFlightAmount += terms.amount
	return admissionSigned
}

func completeReturn(executed *operation, reason payment.Reason) {
	amount, original := executed.returnTerms.amount, executed.original
	if original.inFlightAmount -= amount; reason == payment.ReasonNone {
		original.settledAmount += amount
	}
}
