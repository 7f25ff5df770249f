package dispatch

import (
	"context"
	"fmt"

	"mirova.example/viewsync/payment"
)

// ValidateNewID applies payment.ValidateNewPaymentID to the ID of a transfer. It returns nil for any other row.
func (r *Row) ValidateNewID() error {
	if r.kind != payment.KindTransfer {
		return nil
	}
	violation := payment.ValidateNewPaymentID(r.subjects[0].Text)
	if violation != nil && r.isLiquidity {
		return fmt.Errorf("%w; if another agent may have sent this transfer, find it in an export, since another spelling would execute it again", violation)
	}
	return violation
}

// RefuseInvalidNewIDs modifies each of rows that fails ValidateNewID, so that Submit never executes it. Submit reports
// what the holder of its identifier implies, or else payment.ReasonMalformed.
//
// If such a row is a funding or defunding without a holder, its violation is returned, and rows must not be submitted.
// Another settlement agent may have executed that transfer, so a refusal could be false.
func (t *Term) RefuseInvalidNewIDs(ctx context.Context, rows []Row) error {
	for index := range rows {
		row := &rows[index]
		violation := row.ValidateNewID()
		if violation == nil {
			continue
		}
		row.refusal = payment.ReasonMalformed
		row.returnTerms = nil
		if !row.isLiquidity {
			continue
		}
		holders, err := t.FindHolders(ctx, row.subjects[:1])
		if err != nil {
			return err
		}
		if holders[0] == nil {
			return violation
		}
	}
	return nil
}
