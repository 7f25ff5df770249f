package api

import (
	"fmt"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// DecodeTransfer decodes entry into instruction, and reports whether it is an ordered payment of any purpose.
func DecodeTransfer(entry *query.Entry, instruction *payment.Instruction) (result payment.Result, isPayment bool, err error) {
	if isValid := instruction.Interpret(entry.Instruction) == nil; !isValid || instruction.Kind != payment.KindTransfer {
		return result, false, nil
	}
	if result, err = payment.DecodeOutcome(entry.Instruction, entry.Result); err != nil {
		return result, false, fmt.Errorf("result at sequence %d, index %d: %w", entry.Sequence, entry.Index, err)
	}
	// A superseded gateway's attempt is no outcome: its successor may have made the payment. Nor is a repeat
	// of another member's funding or defunding.
	return result, result.Reason != payment.ReasonNotPayingSession && result.GetFirstOutcome().Sequence == 0, nil
}

// DecodeOutcome returns the JSON form of the ledger's result of a transfer or of its cancellation.
func DecodeOutcome(instruction, result []byte) (Result, error) {
	decoded, err := payment.DecodeOutcome(instruction, result)
	return newResult(&decoded), err
}
