package dispatch

// A member that owns the accounts of a former member executes no payment again that this predecessor has sent. The two may be
// different firms, so a payment ID alone does not make two payments the same. See journal/successor-ids.md.

import (
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// NewRecord returns the record of an executed transfer. It shares the memory of entry.
func NewRecord(entry *query.Entry) *outgoingindex.Record {
	return &outgoingindex.Record{Sequence: entry.Sequence, Index: entry.Index, Time: int64(entry.Time), Instruction: entry.Instruction, Result: entry.Result}
}

// errWaitRequired means that a search of a predecessor's payments needs a wait that its caller does not allow.
var errWaitRequired = errors.New("the search of a former member's payments requires a wait")

// findInheritedHolders sets inherited of each of rows. The payments of a predecessor never change, so this precedes the queue,
// and a wait for an index delays no other request. Unless mayWait is set, it returns errWaitRequired in place of a wait.
func (t *Term) findInheritedHolders(ctx context.Context, rows []Row, mayWait bool) error {
	cutoff := t.GetCutoff()
	for _, index := range t.config.Predecessors.ListUnexpired(cutoff) {
		if err := t.searchPredecessor(ctx, index, rows, cutoff, mayWait); err != nil {
			return err
		}
	}
	return nil
}

func (t *Term) searchPredecessor(ctx context.Context, index *incomingindex.Index, rows []Row, cutoff payment.Date, mayWait bool) error {
	var subjects []payment.Subject
	var subjectRows []*Row
	isPartial := index.AllowsDatedBypass(cutoff)
	for offset := range rows {
		row := &rows[offset]
		if row.kind != payment.KindTransfer || row.isLiquidity {
			continue
		}
		isPartial = isPartial && row.date != 0
		for _, subject := range row.subjects {
			subjects = append(subjects, subject)
			subjectRows = append(subjectRows, row)
		}
	}
	if len(subjects) == 0 {
		return nil
	}
	if !mayWait && !isPartial && !index.IsComplete() {
		return errWaitRequired
	}
	lists, err := index.ListSent(ctx, subjects, cutoff, isPartial)
	if err != nil {
		return err
	}
	if entries := slices.Concat(lists...); mayWait {
		index.ApplyDecisions(ctx, entries...)
	} else if slices.ContainsFunc(entries, incomingindex.IsReserved) {
		return errWaitRequired
	}
	for offset, candidates := range lists {
		for _, candidate := range candidates {
			if err := t.compareInherited(subjectRows[offset], subjects[offset], candidate); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareInherited sets inherited or refusal of row if entry, a predecessor's payment with subject, may be the same payment.
func (t *Term) compareInherited(row *Row, subject payment.Subject, entry *query.Entry) error {
	if row.matchesRecord(row.inherited) {
		return nil
	}
	record, err := t.config.Reads.openRecord(NewRecord(entry))
	switch {
	case err != nil:
		return err
	case subject.Kind == payment.SubjectPaymentID && !row.resemblesRecord(record):
	case record.IsReserved():
		// The decision has not been made, or the search has not reached it.
		row.refusal = payment.ReasonDuplicateID
	default:
		row.inherited = record
	}
	return nil
}

// resemblesRecord reports whether the row, which has the ID of record, may be a resend of that payment, possibly with a
// correction. A return must have the same original. A payment must have the same debtor, and the same creditor or amount.
func (r *Row) resemblesRecord(record *outgoingindex.Record) bool {
	if r.matchesRecord(record) {
		return true
	}
	recorded := DecodeTransfer(record)
	if r.data == nil {
		// The predecessor's own return may be why the gateway refuses this one.
		return recorded.Purpose == payment.PurposeReturn
	}
	submitted := r.DecodeTransfer()
	switch {
	case submitted.Purpose != recorded.Purpose:
		return false
	case submitted.Purpose == payment.PurposeReturn:
		return submitted.Original.Sequence == recorded.Original.Sequence && submitted.Original.Index == recorded.Original.Index
	}
	return payment.MayBeSameAccount(recorded.Debtor, submitted.Debtor) &&
		(payment.MayBeSameAccount(recorded.Creditor, submitted.Creditor) || recorded.Amount == submitted.Amount)
}

// applyInherited makes row.inherited the holder, unless the member's own holder is at least as good a match.
func (h *rowHistory) applyInherited(row *Row) {
	if row.inherited == nil {
		return
	}
	if h.holder == nil || row.matchesRecord(row.inherited) && !row.matchesRecord(h.holder) {
		h.holder = row.inherited
		h.isIDHeld = false
	}
}

// ListInheritedRecords returns, for each subject, the opened records of the predecessors' payments that have it. It waits for an index
// only if a dated payment would.
func (t *Term) ListInheritedRecords(ctx context.Context, subjects []payment.Subject) ([][]*outgoingindex.Record, error) {
	records, cutoff := make([][]*outgoingindex.Record, len(subjects)), t.GetCutoff()
	for _, index := range t.config.Predecessors.ListUnexpired(cutoff) {
		lists, err := index.ListSent(ctx, subjects, cutoff, index.AllowsDatedBypass(cutoff))
		if err != nil {
			return nil, err
		}
		for offset, entries := range lists {
			for _, entry := range entries {
				record, err := t.config.Reads.openRecord(NewRecord(entry))
				if err != nil {
					return nil, err
				}
				records[offset] = append(records[offset], record)
			}
		}
	}
	return records, nil
}

// IsInherited reports whether a predecessor has saved the payment of row with the same content. Such a row never executes.
func (t *Term) IsInherited(ctx context.Context, row Row) (bool, error) {
	rows := []Row{row}
	err := t.findInheritedHolders(ctx, rows, true)
	return err == nil && row.matchesRecord(rows[0].inherited), err
}
