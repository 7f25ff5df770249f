package dispatch

import (
	"context"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// RecordOutcomes orders payment.AppendRecordOutcome for each of reservations ahead of the queue, and returns the results.
// The outbox then holds every outcome that they or earlier requests of the term have recorded.
func (t *Term) RecordOutcomes(ctx context.Context, reservations []payment.Position) ([]payment.Result, error) {
	rows := make([]Row, len(reservations))
	for index, reservation := range reservations {
		rows[index] = Row{data: payment.AppendRecordOutcome(nil, reservation), kind: payment.KindRecordOutcome}
	}
	operations, err := t.orderFirst(ctx, rows...)
	if err != nil {
		return nil, err
	}
	results := make([]payment.Result, len(operations))
	for index, executed := range operations {
		results[index] = decodeResult(&executed.record)
	}
	return results, nil
}

// ApplyOutcomes is outgoingindex.Outbox.ApplyOutcomes. It blocks for as long as the disk does, and a failure ends the term.
func (t *Term) ApplyOutcomes(reserved []**outgoingindex.Record) error {
	return t.handleReadError(t.config.Outbox.ApplyOutcomes(reserved))
}
