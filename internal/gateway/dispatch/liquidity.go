package dispatch

import (
	"context"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// findOutcomesOfOtherAgents replaces the duplicate_id of each funding or defunding that another member has executed
// as the settlement agent. The outbox refuses such a resend if an own payment has its ID, and only the ledger knows both.
func (t *Term) findOutcomesOfOtherAgents(ctx context.Context, rows []Row, outcomes []Outcome) error {
	for index := range outcomes {
		if outcomes[index].Reason != payment.ReasonDuplicateID || !rows[index].isLiquidity {
			continue
		}
		// The row may have become a cancellation.
		transfer, err := payment.AppendTransfer(nil, DecodeTransfer(&outgoingindex.Record{Instruction: rows[index].data}))
		if err != nil {
			return err
		}
		// Before protocol version 5 the read is malformed, and finds nothing.
		reads, err := t.Read(ctx, &Attempt{}, payment.AppendFindLiquidity(nil, transfer))
		if err != nil {
			return err
		}
		repeat := &outgoingindex.Record{Instruction: transfer, Result: reads[0].Record.Result}
		if result := decodeResult(repeat); result.GetFirstOutcome().Sequence != 0 {
			outcomes[index] = rows[index].getOutcome(repeat, false)
		}
	}
	return nil
}
