package dispatch

import (
	"context"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// maxRefusalSize bounds the encoding of a refusal record in every protocol version.
const maxRefusalSize = 256

// getMaxSize bounds what is signed for the operation. Only the dispatcher calls it.
func (o *operation) getMaxSize() int {
	if o.group.mayRecordRefusal(o) {
		return max(len(o.data), maxRefusalSize)
	}
	return len(o.data)
}

func (t *Term) encodeRefusal(refusal payment.Refusal) []byte {
	encoded, _ := payment.AppendRefusal(nil, refusal, uint8(t.config.GetVersion())) // The subject has been validated.
	return encoded
}

func newRecordRow(refusal []byte) Row { return Row{data: refusal, kind: payment.KindRefusal} }

// encodeRowRefusal returns a record that is kept for as long as row could execute. The ledger accepts no future date,
// so the record of a row with one is undated.
func (t *Term) encodeRowRefusal(row *Row, reason payment.Reason) []byte {
	refusal := payment.Refusal{Subject: row.subjects[0], Reason: reason, Digest: row.getDigest()}
	if row.date <= t.calendar.Load().today {
		refusal.Date = row.date
	}
	return t.encodeRefusal(refusal)
}

// FinalizeRefusals ensures that no earlier request executes a row whose outcome is a refusal. A row that another
// request has executed meanwhile gets that outcome instead.
func (t *Term) FinalizeRefusals(ctx context.Context, rows []Row, outcomes []Outcome) error {
	var refusedIndexes []int
	var subjects []payment.Subject
	var missingRecords []Row
	for index := range outcomes {
		outcome := &outcomes[index]
		if outcome.State != StateRefused || outcome.isPermanent {
			continue
		}
		refusedIndexes = append(refusedIndexes, index)
		subjects = append(subjects, rows[index].subjects[0])
		if !outcome.isRecorded {
			missingRecords = append(missingRecords, newRecordRow(t.encodeRowRefusal(&rows[index], outcome.Reason)))
		}
	}
	if len(subjects) == 0 {
		return nil
	}
	// If the ledger refuses the date of a record, it refuses that of its row for ever.
	if len(missingRecords) > 0 {
		if _, err := t.orderFirst(ctx, missingRecords...); err != nil {
			return err
		}
	}
	holders, err := t.waitForHolders(ctx, subjects, subjectStatus.isPending)
	if err != nil {
		return err
	}
	ownPositions := listPositions(outcomes)
	for offset, index := range refusedIndexes {
		holder := holders[offset]
		// A later row of the same batch does not change the outcome of an earlier one.
		if rows[index].matchesRecord(holder) && !ownPositions[getPosition(holder)] {
			outcomes[index] = Outcome{State: StateRepeated, Record: holder}
		}
	}
	return nil
}

func getPosition(record *outgoingindex.Record) payment.Execution {
	return payment.Execution{Sequence: uint64(record.Sequence), Index: record.Index}
}

func listPositions(outcomes []Outcome) map[payment.Execution]bool {
	positions := map[payment.Execution]bool{}
	for _, outcome := range outcomes {
		if outcome.Record != nil {
			positions[getPosition(outcome.Record)] = true
		}
	}
	return positions
}

// orderLookupRecords commits, for each subject, a record that is kept for one duplicate window.
func (t *Term) orderLookupRecords(ctx context.Context, subjects []payment.Subject) error {
	for {
		today := t.calendar.Load().today
		rows := make([]Row, len(subjects))
		for index, subject := range subjects {
			rows[index] = newRecordRow(t.encodeRefusal(payment.Refusal{Subject: subject, Date: today}))
		}
		operations, err := t.orderFirst(ctx, rows...)
		if err != nil {
			return err
		}
		// The cutoff only rises, so the ledger has stored all records if it has stored the last.
		last := decodeResult(operations[len(operations)-1].record)
		if last.IsRecorded() {
			return nil
		}
		if err := t.Confirm(ctx); err != nil {
			return err
		}
	}
}
