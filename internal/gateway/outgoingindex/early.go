package outgoingindex

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
)

// ScanRecordsUpTo calls visit with each record of the blocks up to last. The record is valid only during that call.
func (o *Outbox) ScanRecordsUpTo(ctx context.Context, last protocol.Sequence, visit func(*Record)) error {
	// Partition 0 has no summary while it holds only records of version 1.
	partitions := []recordstore.Partition{0}
	for _, summary := range o.ListSummaries() {
		if summary.Partition != 0 {
			partitions = append(partitions, recordstore.Partition(summary.Partition))
		}
	}
	for _, partition := range partitions {
		err := o.store.Load().ScanPartition(ctx, partition, func(scanned recordstore.Record) error {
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
