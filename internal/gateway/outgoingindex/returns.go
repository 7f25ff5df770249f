package outgoingindex

import (
	"cmp"
	"context"
	"encoding/binary"

	"mirova.example/viewsync/payment"
)

// GetPositionKey returns the key of the returns of the payment at a position.
func GetPositionKey(sequence uint64, index uint32) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(positionKeyPrefix), sequence), index))
}

// ReturnSum describes the recorded returns of one payment.
type ReturnSum struct {
	// Amount is that of the settled ones.
	Amount      int64
	RecordCount int
}

// SumReturns returns the sum for each key of GetPositionKey. No dated partition of a return is before the day of its
// original, so the outbox has all of them while the ledger accepts another.
func (o *Outbox) SumReturns(ctx context.Context, originalKeys []string) ([]ReturnSum, error) {
	sums := make([]ReturnSum, len(originalKeys))
	_, err := o.store.Load().FindSelected(originalKeys, func(index int, value []byte) (isSelected, isLast bool) {
		instruction := InstructionPool.Get().(*payment.Instruction)
		defer InstructionPool.Put(instruction)
		// The store has decoded both with listKeys.
		record, _ := decodeRecord(value)
		_ = instruction.Decode(record.Instruction)
		sums[index].RecordCount++
		if _, isSettled := payment.PeekCreditorMember(record.Result); isSettled {
			sums[index].Amount += instruction.Amount
		}
		return false, ctx.Err() != nil
	})
	return sums, cmp.Or(err, context.Cause(ctx))
}
