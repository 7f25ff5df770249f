package dispatch

// No payment stores the MsgId of its ISO 20022 message. When a message is refused because another payment holds its TxId or UETR,
// a record keeps that fact instead. See journal/bugs/w3004-status-from-partial-match.md.

import (
	"context"
	"crypto/sha256"
	"fmt"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// MessageConflict is a transaction of the message with MessageID that is not the payment which holds Subject, its ID or UETR.
type MessageConflict struct {
	MessageID string
	Subject   payment.Subject
}

// getConflictSubject depends on the signed form of holder, so it says nothing about a later payment with the same ID.
func getConflictSubject(messageID string, kind payment.SubjectKind, holder *outgoingindex.Record) payment.Subject {
	// The text must be a valid payment ID.
	const digestSize = 16
	digest := sha256.Sum256(fmt.Appendf(nil, "%d%q%s", kind, messageID, holder.Instruction))
	return payment.Subject{Kind: payment.SubjectPaymentID, Text: fmt.Sprintf("msg-%x", digest[:digestSize])}
}

// RecordMessageConflicts commits a record for each of conflicts whose Subject is held. It is kept for as long as that holder.
func (t *Term) RecordMessageConflicts(ctx context.Context, conflicts []MessageConflict) error {
	subjects := make([]payment.Subject, len(conflicts))
	for index, conflict := range conflicts {
		subjects[index] = conflict.Subject
	}
	_, holders, err := t.readSubjects(ctx, subjects)
	if err != nil {
		return err
	}
	var refusals []payment.Refusal
	for index, holder := range holders {
		if holder == nil {
			continue
		}
		refusal := payment.Refusal{Subject: getConflictSubject(conflicts[index].MessageID, subjects[index].Kind, holder)}
		if GetPartition(holder) != 0 {
			refusal.Date = payment.CurrentDay
		}
		refusals = append(refusals, refusal)
	}
	return t.orderRecords(ctx, refusals)
}

// HasMessageConflict reports whether the message with messageID had another transaction with the identifier of holder, for each of kinds.
func (t *Term) HasMessageConflict(ctx context.Context, messageID string, kinds []payment.SubjectKind, holder *outgoingindex.Record) (bool, error) {
	for _, kind := range kinds {
		row := &Row{subjects: []payment.Subject{getConflictSubject(messageID, kind, holder)}}
		histories, err := t.config.Reads.readHistoriesWithContext(ctx, t.config.Outbox, []*Row{row})
		if err != nil || histories[0].latestRefusal == 0 {
			return false, t.handleReadError(err)
		}
	}
	return true, nil
}
