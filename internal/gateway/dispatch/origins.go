package dispatch

// The request that signs a transaction of an ISO 20022 message also has an origin record, which holds a digest of the MsgId.
// A pacs.028 that names another message then does not get the payment's outcome. See journal/bugs/w3004-status-from-partial-match.md.

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

const (
	// maxOrigins bounds the messages that are recorded for one payment.
	maxOrigins = 16
	// maxOriginRecordSize bounds the encoding of a result of newOriginRecord.
	maxOriginRecordSize = 48
)

// Origin is a message with MessageID that has carried the payment in Record.
type Origin struct {
	MessageID string
	Record    *outgoingindex.Record
}

// newOriginRecord returns the record of a message that has carried the signed transfer instruction. It lasts as long as a transfer with date.
func newOriginRecord(instruction []byte, messageID string, date payment.Date) payment.Refusal {
	const subjectSize = 12
	identity := sha256.Sum256(instruction)
	digest := sha256.Sum256(append(identity[:], messageID...))
	return payment.Refusal{
		Subject: payment.Subject{Kind: payment.SubjectPaymentID, Text: "org-" + base64.RawURLEncoding.EncodeToString(identity[:subjectSize])},
		// A record has a digest only with a reason.
		Reason: payment.ReasonDuplicateID, Digest: payment.RequestDigest(digest[:]), Date: date,
	}
}

// getMessageID returns the MsgId for the origin record of the operation, or an empty string if it gets none.
func (o *operation) getMessageID() string {
	if o.kind != payment.KindTransfer {
		return ""
	}
	return o.group.attempt.MessageIDs[o.subjects[0].Text]
}

// appendOriginRecords adds an origin record for each of operations that executes a transaction of a message. instructions is
// their result of listInstructions.
func (d *dispatcher) appendOriginRecords(operations []*operation, instructions [][]byte) ([]*operation, [][]byte) {
	var rows []Row
	for index, current := range operations {
		// Earlier versions would order the record as a rejected payment.
		if messageID := current.getMessageID(); messageID != "" && current.mayExecute() && d.config.GetVersion() >= payment.CancellationVersion {
			record := d.encodeRefusal(newOriginRecord(instructions[index], messageID, current.date))
			rows = append(rows, newRecordRow(record))
			instructions = append(instructions, record)
		}
	}
	if len(rows) == 0 {
		return operations, instructions
	}
	return append(operations, d.queue.addTakenRecords(rows)...), instructions
}

// addJoinedMessage notes the message of attempt, whose request has joined the operation. The caller holds the mutex of the queue.
func (o *operation) addJoinedMessage(attempt *Attempt) {
	ownID, joinedID := o.getMessageID(), attempt.MessageIDs[o.subjects[0].Text]
	// A payment without an origin record of its own matches every message.
	if ownID != "" && joinedID != "" && joinedID != ownID && len(o.joinedMessageIDs) < maxOrigins-1 && !slices.Contains(o.joinedMessageIDs, joinedID) {
		o.joinedMessageIDs = append(o.joinedMessageIDs, joinedID)
	}
}

// queueJoinedOrigins adds an origin record for each message that has joined one of resolved. No request waits for these
// records, because that of such a message may have ended.
func (c *completer) queueJoinedOrigins(resolved []*operation) {
	var rows []Row
	for _, current := range resolved {
		if len(current.joinedMessageIDs) == 0 || !current.mayExecute() || c.config.GetVersion() < payment.CancellationVersion {
			continue
		}
		for _, messageID := range current.joinedMessageIDs {
			rows = append(rows, newRecordRow(c.encodeRefusal(newOriginRecord(current.record.Instruction, messageID, current.date))))
		}
	}
	if len(rows) > 0 {
		c.queue.prependGroup(rows)
	}
}

// listUnknownOrigins returns the record of each of origins whose payment has origin records, but none of that message. With
// omitsFull, it leaves out a payment that has maxOrigins.
func (t *Term) listUnknownOrigins(ctx context.Context, origins []Origin, omitsFull bool) (unknown []payment.Refusal, _ error) {
	records := make([]payment.Refusal, len(origins))
	for index, origin := range origins {
		var date payment.Date
		if GetPartition(origin.Record) != 0 {
			date = payment.CurrentDay
		}
		records[index] = newOriginRecord(origin.Record.Instruction, origin.MessageID, date)
	}
	matches, err := t.config.Reads.findDigests(ctx, t.config.Outbox, records)
	for index, match := range matches {
		if count := len(match.Refusals); count > 0 && !hasDigest(match, records[index]) && (!omitsFull || count < maxOrigins) {
			unknown = append(unknown, records[index])
		}
	}
	return unknown, t.handleReadError(err)
}

// HasOtherOrigin reports whether the payment of origin is known to have come only in other messages.
func (t *Term) HasOtherOrigin(ctx context.Context, origin Origin) (bool, error) {
	unknown, err := t.listUnknownOrigins(ctx, []Origin{origin}, false)
	return len(unknown) > 0, err
}

// RecordRepeatedOrigins adds each of messageIDs to the origins of the saved payment with the subject at its index. A known outcome needs no
// quorum, so it gives up after StallThreshold. A status request that names such a message then gets no final status until the next resend.
func (t *Term) RecordRepeatedOrigins(ctx context.Context, subjects []payment.Subject, messageIDs []string) {
	ctx, cancel := context.WithTimeout(ctx, StallThreshold)
	defer cancel()
	holders, err := t.config.Reads.FindHolders(ctx, t.config.Outbox, subjects)
	if t.handleReadError(err) != nil {
		return
	}
	var origins []Origin
	for index, holder := range holders {
		if holder != nil {
			origins = append(origins, Origin{MessageID: messageIDs[index], Record: holder})
		}
	}
	if unknown, err := t.listUnknownOrigins(ctx, origins, true); err == nil {
		_ = t.orderRecords(ctx, unknown)
	}
}

// recordReservedOrigins calls RecordRepeatedOrigins for the rows that repeat a reserved payment, because their request may end before the decision.
func (t *Term) recordReservedOrigins(ctx context.Context, rows []Row, outcomes []Outcome, attempt *Attempt) {
	if attempt.MessageIDs == nil {
		return
	}
	var subjects []payment.Subject
	var messageIDs []string
	for index, outcome := range outcomes {
		if outcome.State != StateRepeated || !outcome.Record.IsReserved() {
			continue
		}
		if subject := rows[index].subjects[0]; attempt.MessageIDs[subject.Text] != "" {
			subjects = append(subjects, subject)
			messageIDs = append(messageIDs, attempt.MessageIDs[subject.Text])
		}
	}
	if len(subjects) > 0 {
		t.RecordRepeatedOrigins(ctx, subjects, messageIDs)
	}
}

// findDigests returns the refusals with a reason that outbox holds for the subject of each of records.
func (m *ReadMonitor) findDigests(ctx context.Context, outbox *outgoingindex.Outbox, records []payment.Refusal) ([]outgoingindex.Match, error) {
	// A record follows a claim, so it is never in the first block.
	const firstSequence = 1
	subjects := make([]payment.Subject, len(records))
	for index, record := range records {
		subjects[index] = record.Subject
	}
	return readDetached(ctx, m, func() (matches []outgoingindex.Match, err error) {
		m.timeRead(func() { matches, err = outbox.Find(subjects, firstSequence) })
		return matches, err
	})
}

func hasDigest(match outgoingindex.Match, record payment.Refusal) bool {
	return slices.ContainsFunc(match.Refusals, func(found outgoingindex.RecordedRefusal) bool { return found.Digest == record.Digest })
}
