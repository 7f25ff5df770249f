package outgoingindex

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// getOutcomeKey returns the key of the record that holds the final outcome of a reservation.
func getOutcomeKey(reservation payment.Position) string {
	return outcomeKeyPrefix + GetPositionKey(reservation.Sequence, reservation.Index)
}

// GetPosition returns the position of the record.
func (r *Record) GetPosition() payment.Position {
	return payment.Position{Sequence: uint64(r.Sequence), Index: r.Index}
}

// IsReserved reports whether r, which may be nil, is a payment that has no final outcome yet.
func (r *Record) IsReserved() bool { return r != nil && payment.PeekIsReserved(r.Result) }

// NewFinalRecord returns the reserved payment of payer with the position, time and result of its decision. outcome is the
// result of payment.AppendRecordOutcome. The partition remains that of the reservation, which holds the payment's ID.
func NewFinalRecord(reserved *Record, outcome *payment.Result, payer protocol.MemberID) *Record {
	result := outcome.GetDecisionResult(reserved.GetPosition(), int(payer))
	result.Partition, _ = reserved.getPartition() // It was decoded before it was stored or resolved.
	decision := outcome.Decided.Execution
	return &Record{
		Sequence: protocol.Sequence(decision.Sequence), Index: decision.Index, Time: decision.Time,
		Instruction: reserved.Instruction, Result: payment.AppendTransferResult(nil, &result),
	}
}

// ApplyOutcomes replaces each of the reserved payments whose outcome the outbox holds by the result of NewFinalRecord.
func (o *Outbox) ApplyOutcomes(reserved []**Record) error {
	if len(reserved) == 0 {
		return nil
	}
	keys := make([]string, len(reserved))
	for index, record := range reserved {
		keys[index] = getOutcomeKey((*record).GetPosition())
	}
	values, err := o.store.Load().Find(keys)
	if err != nil {
		return err
	}
	for index, found := range values {
		if len(found) == 0 {
			continue
		}
		record, _ := decodeRecord(found[0]) // The store has decoded it with listKeys.
		outcome, err := payment.DecodeResult(record.Result)
		if err != nil {
			return err
		}
		*reserved[index] = NewFinalRecord(*reserved[index], &outcome, o.identity.Member)
	}
	return nil
}
