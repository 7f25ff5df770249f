package outgoingindex

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
)

// ScanRecordsUpTo calls visit with each record of the blocks up to last. The record is valid only during that call.
func (o *Outbox) ScanRecordsUpTo(ctx context.Context, last protocol.Sequence, visit func(*Record)) error {
	for _, summary := range o.ListSummaries() {
		err := o.store.Load().ScanPartition(ctx, recordstore.Partition(summary.Partition), func(scanned recordstore.Record) error {
			record, err := decodeRecord(scanned.Value)
			switch {
			case err != nil:
				return err
			case record.Sequence > last:
				return errScanComplete
			}
			visit(&record)
			return nil
		})
		if err != nil && !errors.Is(err, errScanComplete) {
			return err
		}
	}
	return nil
}
