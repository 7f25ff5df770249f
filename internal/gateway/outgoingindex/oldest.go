package outgoingindex

import (
	"context"
	"errors"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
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
