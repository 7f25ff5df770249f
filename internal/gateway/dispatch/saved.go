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

// FindUnsavedRows returns those of indexes whose elements of rows are not saved with the same content, by the member or a predecessor. It waits for the
// outcome of a queued transfer. A row that is saved never executes again.
func (t *Term) FindUnsavedRows(ctx context.Context, rows []Row, indexes []int) (unsavedIndexes []int, _ error) {
	subjects := make([]payment.Subject, len(indexes))
	for offset, index := range indexes {
		subjects[offset] = rows[index].subjects[0]
	}
	holders, err := t.FindHolders(ctx, subjects)
	if err != nil {
		return nil, err
	}
	for offset, index := range indexes {
		if rows[index].matchesRecord(holders[offset]) {
			continue
		}
		if isInherited, err := t.IsInherited(ctx, rows[index]); err != nil {
			return nil, err
		} else if !isInherited {
			unsavedIndexes = append(unsavedIndexes, index)
		}
	}
	if unsavedIndexes == nil {
		return nil, nil
	}
	// A superseded term may lack the payment.
	return unsavedIndexes, t.Confirm(ctx)
}
