package dispatch

// Not every payment has an origin record. When a message is refused because another payment holds its TxId or UETR,
// a record therefore keeps that fact too. See journal/bugs/w3004-status-from-partial-match.md.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// MessageConflict is a transaction of the message with MessageID that is not the payment which holds Subject, its ID or UETR.
type MessageConflict struct {
	MessageID string
	Subject   payment.Subject
}

// Holder is the payment that has used up an ID or UETR.
type Holder struct {
	Record *outgoingindex.Record
	// IsInherited means that a former owner of the member's accounts has sent it.
	IsInherited bool
}

// getRecordSubject returns the subject of the record of the conflict with holder. For the member's own payment it depends on the
// signed form, so it says nothing about a later one with the same identifier. A predecessor sends no later one, so Record may then be nil.
func (c MessageConflict) getRecordSubject(holder Holder) payment.Subject {
	var identity []byte
	if holder.IsInherited {
		identity = []byte("inherited " + payment.CleanPaymentID(c.Subject.Text))
	} else {
		identity = holder.Record.Instruction
	}
	// The text must be a valid payment ID.
	const digestSize = 16
	digest := sha256.Sum256(fmt.Appendf(nil, "%d%q%s", c.Subject.Kind, c.MessageID, identity))
	return payment.Subject{Kind: payment.SubjectPaymentID, Text: fmt.Sprintf("%s%x", incomingindex.MessageConflictPrefix, digest[:digestSize])}
}

// listHolders returns, for each subject, the payments of the member and of its predecessors that have it. It waits for no
// predecessor's index: one that is incomplete may hold any subject, and gives a Holder without a Record.
func (t *Term) listHolders(ctx context.Context, subjects []payment.Subject) ([][]Holder, error) {
	_, records, err := t.readSubjects(ctx, subjects)
	if err != nil {
		return nil, err
	}
	holders := make([][]Holder, len(subjects))
	for offset, record := range records {
		if record != nil {
			holders[offset] = append(holders[offset], Holder{Record: record})
		}
	}
	cutoff := t.GetCutoff()
	for _, index := range t.config.Predecessors.ListUnexpired(cutoff) {
		if !index.IsComplete() {
			for offset := range holders {
				holders[offset] = append(holders[offset], Holder{IsInherited: true})
			}
			continue
		}
		entries, err := index.FindSent(ctx, subjects, cutoff)
		if err != nil {
			return nil, err
		}
		for offset, entry := range entries {
			if entry != nil {
				holders[offset] = append(holders[offset], Holder{Record: NewRecord(entry), IsInherited: true})
			}
		}
	}
	return holders, nil
}

// RecordMessageConflicts commits a record for each holder of the Subject of each of conflicts. It is kept for as long as that holder.
func (t *Term) RecordMessageConflicts(ctx context.Context, conflicts []MessageConflict) error {
	subjects := make([]payment.Subject, len(conflicts))
	for index, conflict := range conflicts {
		subjects[index] = conflict.Subject
	}
	holders, err := t.listHolders(ctx, subjects)
	if err != nil {
		return err
	}
	var refusals []payment.Refusal
	for index, conflict := range conflicts {
		first := len(refusals)
		for _, holder := range holders[index] {
			refusal := payment.Refusal{Subject: conflict.getRecordSubject(holder)}
			// A successor holds a reserved payment by the day of its decision, which may be a later one.
			if holder.Record != nil && GetPartition(holder.Record) != 0 && !holder.Record.IsReserved() {
				refusal.Date = payment.CurrentDay
			}
			// Both indexes of a predecessor may have the payment.
			if !slices.Contains(refusals[first:], refusal) {
				refusals = append(refusals, refusal)
			}
		}
	}
	return t.orderRecords(ctx, refusals)
}

// HasMessageConflict reports whether the message with messageID had another transaction with each of subjects, which are those of holder.
// holder must have a Record.
func (t *Term) HasMessageConflict(ctx context.Context, messageID string, subjects []payment.Subject, holder Holder) (bool, error) {
	for _, subject := range subjects {
		isRecorded, err := t.isConflictRecorded(ctx, MessageConflict{MessageID: messageID, Subject: subject}, holder)
		if err != nil || !isRecorded {
			return false, err
		}
	}
	return true, nil
}

// isConflictRecorded searches the member's records and, if holder is inherited, those of its predecessors. One of them has sent
// holder, and any other may have inherited it in between.
func (t *Term) isConflictRecorded(ctx context.Context, conflict MessageConflict, holder Holder) (bool, error) {
	subject := conflict.getRecordSubject(holder)
	histories, err := t.config.Reads.readHistoriesWithContext(ctx, t.config.Outbox, []*Row{{subjects: []payment.Subject{subject}}})
	if err != nil {
		return false, t.handleReadError(err)
	}
	if isRecorded := histories[0].latestRefusal != 0; isRecorded || !holder.IsInherited {
		return isRecorded, nil
	}
	senderSubject := conflict.getRecordSubject(Holder{Record: holder.Record})
	for _, index := range t.config.Predecessors.ListUnexpired(t.GetCutoff()) {
		if isRecorded, err := index.HasMessageConflict(ctx, subject, senderSubject); isRecorded || err != nil {
			return isRecorded, err
		}
	}
	return false, nil
}
