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
	size := len(o.getSignedForm())
	if o.expiresAt != 0 {
		size += payment.ExpiryOverhead
	}
	if o.group.mayRecordRefusal(o) {
		return max(size, maxRefusalSize)
	}
	return size
}

// encodeRefusal replaces a future date, which the ledger would refuse, by the current business day.
func (t *Term) encodeRefusal(refusal payment.Refusal) []byte {
	refusal.Date = min(refusal.Date, t.calendar.Load().today)
	encoded, _ := payment.AppendRefusal(nil, refusal, uint8(t.config.GetVersion())) // The subject has been validated.
	return encoded
}

func newRecordRow(refusal []byte) Row { return Row{data: refusal, kind: payment.KindRefusal} }

// newRefusal returns a record that is undated only if the row is, because the rebuild of an outbox needs the block of an
// undated record for ever. It is kept while the row could execute, unless that has a future date; see Pin.BusinessDay.
// The record of a cancellation with a future date is also undated, since a dated one could expire before that date.
func (r *Row) newRefusal(reason payment.Reason) payment.Refusal {
	refusal := payment.Refusal{Subject: r.subjects[0], Reason: reason, Digest: r.getDigest(), Date: r.date}
	if r.isCancellation && reason == payment.ReasonFutureDate {
		refusal.Date = 0
	}
	// Digest omits the accounts, so a pinned batch would repeat this reason for the payment with the corrected IBAN.
	if reason == payment.ReasonUnknownAccount {
		refusal.Reason = payment.ReasonNone
	}
	return refusal
}

// FinalizeRefusals ensures that no earlier request executes a row whose outcome is a refusal. A row that another
// request has executed meanwhile gets that outcome instead.
func (t *Term) FinalizeRefusals(ctx context.Context, rows []Row, outcomes []Outcome) error {
	var refusedIndexes []int
	var subjects []payment.Subject
	var unrecorded []payment.Refusal
	for index := range outcomes {
		outcome := &outcomes[index]
		if outcome.State != StateRefused || outcome.isPermanent {
			continue
		}
		refusedIndexes = append(refusedIndexes, index)
		subjects = append(subjects, rows[index].subjects[0])
		if !outcome.isRecorded {
			unrecorded = append(unrecorded, rows[index].newRefusal(outcome.Reason))
		}
	}
	if len(subjects) == 0 {
		return nil
	}
	if err := t.orderRecords(ctx, unrecorded); err != nil {
		return err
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
	refusals := make([]payment.Refusal, len(subjects))
	for index, subject := range subjects {
		refusals[index] = payment.Refusal{Subject: subject, Date: payment.CurrentDay}
	}
	return t.orderRecords(ctx, refusals)
}

// orderRecords commits refusals. The ledger refuses a date that has left the window, so it repeats those with the current one.
func (t *Term) orderRecords(ctx context.Context, refusals []payment.Refusal) error {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return err
	}
	for len(refusals) > 0 {
		rows := make([]Row, len(refusals))
		for index, refusal := range refusals {
			rows[index] = newRecordRow(t.encodeRefusal(refusal))
		}
		operations, err := t.orderFirst(ctx, rows...)
		if err != nil {
			return err
		}
		var unrecorded []payment.Refusal
		for index, refusal := range refusals {
			if !operations[index].isRecorded() {
				refusal.Date = payment.CurrentDay
				unrecorded = append(unrecorded, refusal)
			}
		}
		if len(unrecorded) > 0 {
			if err := t.Confirm(ctx); err != nil {
				return err
			}
		}
		refusals = unrecorded
	}
	return nil
}
