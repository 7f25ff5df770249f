package outgoingindex

import (
	"bytes"
	"context"
	"errors"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
)

var errScanComplete = errors.New("the scan has read its record")

// LocateOldestUndatedRecord returns the block of the first record that never expires, and the time of that block. sequence is 0 if
// there is no such record or the outbox is unreadable, which GetFailure reports.
func (o *Outbox) LocateOldestUndatedRecord(ctx context.Context) (sequence protocol.Sequence, blockTime time.Time) {
	_ = o.store.Load().ScanPartition(ctx, 0, func(scanned recordstore.Record) error {
		if record, err := decodeRecord(scanned.Value); err == nil {
			sequence = record.Sequence
			blockTime = time.Unix(0, record.Time)
		}
		return errScanComplete
	})
	return sequence, blockTime
}

// FindUndatedInstructions returns, for each of positions, which are in ascending order, the instruction of the record there that
// never expires, or nil. It reads every such record up to the last of positions, but only while mayContinue returns true.
func (o *Outbox) FindUndatedInstructions(ctx context.Context, positions []payment.Position, mayContinue func() bool) ([][]byte, error) {
	instructions := make([][]byte, len(positions))
	index := 0
	err := o.store.Load().ScanPartition(ctx, 0, func(scanned recordstore.Record) error {
		record, err := decodeRecord(scanned.Value)
		// Records of version 1 are not stored in order, and none is a reservation.
		for ; err == nil && record.Time != 0 && index < len(positions) && positions[index].Compare(record.GetPosition()) <= 0; index++ {
			if positions[index] == record.GetPosition() {
				instructions[index] = bytes.Clone(record.Instruction)
			}
		}
		if index == len(positions) || !mayContinue() {
			return errScanComplete
		}
		return err
	})
	if errors.Is(err, errScanComplete) {
		err = nil
	}
	return instructions, err
}
