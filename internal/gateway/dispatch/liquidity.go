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
		repeat, err := t.FindLiquidityRepeat(ctx, &rows[index])
		if err != nil {
			return err
		}
		if repeat != nil {
			outcomes[index] = rows[index].getOutcome(repeat, false)
		}
	}
	return nil
}

// FindLiquidityRepeat returns the record that a resend of row would get, if the ledger holds row as a funding or
// defunding of any agent. It returns nil otherwise, and always before protocol version 5, which lacks the read.
func (t *Term) FindLiquidityRepeat(ctx context.Context, row *Row) (*outgoingindex.Record, error) {
	// The row may have become a cancellation.
	transfer, err := payment.AppendTransfer(nil, DecodeTransfer(&outgoingindex.Record{Instruction: row.data}))
	if err != nil {
		return nil, err
	}
	reads, err := t.Read(ctx, &Attempt{}, payment.AppendFindLiquidity(nil, transfer))
	if err != nil {
		return nil, err
	}
	repeat := &outgoingindex.Record{Instruction: transfer, Result: reads[0].Record.Result}
	if result := decodeResult(repeat); result.GetFirstOutcome().Sequence == 0 {
		return nil, nil
	}
	return repeat, nil
}
