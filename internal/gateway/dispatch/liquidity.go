package dispatch

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// SubmitLiquidity is Submit for one funding or defunding. If another agent has used an identifier of row in a way that the ledger
// does not show, because of an unclean spelling or an early protocol version, the row gets that transfer's outcome or, with other
// content, duplicate_id. An outcome of its exact spelling takes precedence.
func (t *Term) SubmitLiquidity(ctx context.Context, index *UncleanLiquidityIndex, row Row, attempt *Attempt) ([]Outcome, error) {
	outcomes, err := t.submitComparedLiquidity(ctx, index, row, attempt)
	if err != nil {
		return nil, err
	}
	return t.resubmitAfterSearch(ctx, row, attempt, outcomes)
}

func (t *Term) submitComparedLiquidity(ctx context.Context, index *UncleanLiquidityIndex, row Row, attempt *Attempt) ([]Outcome, error) {
	cleanID := payment.CleanPaymentID(row.subjects[0].Text)
	early := t.config.EarlyLiquidity
	if !index.mayContain(cleanID) && !early.isNeeded() {
		return t.Submit(ctx, []Row{row}, attempt)
	}
	// The repeat of an own transfer does not wait for history.
	holders, err := t.FindHolders(ctx, row.subjects[:1])
	if err != nil {
		return nil, err
	}
	if row.matchesRecord(holders[0]) {
		return t.Submit(ctx, []Row{row}, attempt)
	}
	records, err := index.findRecords(ctx, t, cleanID)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent, because the ID could not be compared with other agents' fundings and defundings "+
			"from before protocol version 5: %w; an export and the setting gateway.unclean_liquidity_ids can replace this comparison", err)
	}
	earlyRecords, err := early.findRecords(ctx, t, &row)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent, because the ID could not be compared with other agents' fundings and defundings "+
			"of protocol versions 2 and 3: %w; an export and the setting gateway.early_liquidity_ids can replace this comparison", err)
	}
	if early.isDeclared(&row) {
		row.refusal = payment.ReasonDuplicateID
	}
	var repeat *outgoingindex.Record
	for _, record := range append(earlyRecords, records...) {
		row.refusal = payment.ReasonDuplicateID
		if row.matchesRecord(record) {
			repeat = record
		}
	}
	outcomes, err := t.Submit(ctx, []Row{row}, attempt)
	if err == nil && repeat != nil && outcomes[0].State == StateRefused {
		outcomes[0] = row.getOutcome(repeat, false)
	}
	return outcomes, err
}

// hasOutdatedLayout reports whether rows is a funding or defunding that was signed before protocol version 5 and has executed
// under it. The ledger refuses such a one unless its ID is ASCII, and a second submission has the new layout.
func hasOutdatedLayout(rows []Row, outcomes []Outcome) bool {
	return len(rows) == 1 && rows[0].isLiquidity && outcomes[0].isLedgerRefusal && outcomes[0].Reason == payment.ReasonMalformed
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
