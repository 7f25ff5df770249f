package dispatch

import (
	"context"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// DecodeTransfer returns the transfer of a row that is not an unresolved return.
func (r *Row) DecodeTransfer() payment.Transfer {
	return DecodeTransfer(&outgoingindex.Record{Instruction: r.data})
}

// FindUnsavedRow returns the first of indexes whose element of rows is not saved with the same content, or -1. It waits
// for the outcome of a queued transfer. A row that is saved never executes again.
func (t *Term) FindUnsavedRow(ctx context.Context, rows []Row, indexes []int) (int, error) {
	subjects := make([]payment.Subject, len(indexes))
	for offset, index := range indexes {
		subjects[offset] = rows[index].subjects[0]
	}
	holders, err := t.FindHolders(ctx, subjects)
	if err != nil {
		return -1, err
	}
	for offset, index := range indexes {
		if !rows[index].matchesRecord(holders[offset]) {
			// A superseded term may lack the payment.
			return index, t.Confirm(ctx)
		}
	}
	return -1, nil
}
