package dispatch

import (
	"context"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// SubmitLiquidity is Submit for one funding or defunding. If another agent holds an unclean spelling of the ID of row,
// the row gets that transfer's outcome or, with other content, duplicate_id. An outcome of its exact spelling takes precedence.
func (t *Term) SubmitLiquidity(ctx context.Context, index *UncleanLiquidityIndex, row Row, attempt *Attempt) ([]Outcome, error) {
	// The repeat of an own transfer does not wait for history.
	if !index.isComplete(row.date == 0) {
		holders, err := t.FindHolders(ctx, row.subjects[:1])
		if err != nil {
			return nil, err
		}
		if row.matchesRecord(holders[0]) {
			return t.Submit(ctx, []Row{row}, attempt)
		}
	}
	savedRows, err := index.findRows(ctx, t, &row)
	if err != nil {
		return nil, err
	}
	var repeat *outgoingindex.Record
	for _, saved := range savedRows {
		// If the ledger no longer holds saved, it refuses every transfer with that date itself.
		held, err := t.FindLiquidityRepeat(ctx, &saved)
		if err != nil {
			return nil, err
		}
		if held != nil {
			row.refusal = payment.ReasonDuplicateID
		}
		if row.matchesRecord(held) {
			repeat = held
		}
	}
	outcomes, err := t.Submit(ctx, []Row{row}, attempt)
	if err == nil && repeat != nil && outcomes[0].State == StateRefused {
		outcomes[0] = row.getOutcome(repeat, false)
	}
	return outcomes, err
}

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
