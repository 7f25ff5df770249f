package outgoingindex

import (
	"bytes"
	"cmp"
	"context"

	"mirova.example/viewsync/payment"
)

// GetSecondaryTransactionID returns the clean spelling of the transaction ID of transfer. It is empty if that is the payment ID,
// or a marker of a missing value.
func GetSecondaryTransactionID(transfer *payment.Instruction) string {
	if len(transfer.TransactionID) == 0 {
		return ""
	}
	transactionID := payment.CleanPaymentID(string(transfer.TransactionID))
	if transactionID == payment.CleanPaymentID(string(transfer.ID)) || payment.ValidateNewPaymentID(transactionID) != nil {
		return ""
	}
	return transactionID
}

// ListByTransactionID returns up to maxCount transfers for which GetSecondaryTransactionID returns transactionID, and which
// satisfy isSelected. A payment that was reserved has its final outcome, if the outbox holds that.
func (o *Outbox) ListByTransactionID(ctx context.Context, transactionID string, maxCount int, isSelected func(*Record) bool) ([]*Record, error) {
	if o.LacksSubjectKeys() {
		return nil, errLacksSubjectKeys
	}
	var records []*Record
	_, err := o.store.Load().FindSelected([]string{transactionKeyPrefix + transactionID}, func(_ int, value []byte) (_, isLast bool) {
		record, _ := decodeRecord(bytes.Clone(value)) // The store has decoded it with listKeys.
		if isSelected(&record) {
			records = append(records, &record)
		}
		return false, len(records) == maxCount || ctx.Err() != nil
	})
	if err := cmp.Or(err, context.Cause(ctx)); err != nil {
		return nil, err
	}
	var reserved []**Record
	for index := range records {
		if records[index].IsReserved() {
			reserved = append(reserved, &records[index])
		}
	}
	return records, o.ApplyOutcomes(reserved)
}
