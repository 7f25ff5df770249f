package outgoingindex

import (
	"context"
	"slices"
	"strings"
	"sync"

	"mirova.example/viewsync/payment"
)

// Payment IDs and UETRs share one key space, so a UETR that is also the ID takes one index entry. Every other
// key begins with one of these control characters, which no identifier contains.
const (
	positionKeyPrefix = "\x00"
	accountKeyPrefix  = "\x01"
	refusalKeyPrefix  = "\x02"
	outcomeKeyPrefix  = "\x03"
	// transactionKeyPrefix keeps the many payments that may share a transaction ID out of the probes for a payment ID.
	transactionKeyPrefix = "\x04"
)

const uetrLength = 36

// identifiers are the fields by which a record is found.
type identifiers struct {
	// paymentID is in its saved spelling.
	paymentID string
	// uetr may be empty.
	uetr string
	// transactionID is the result of GetSecondaryTransactionID.
	transactionID string
	// originalKey is empty unless the record is a return.
	originalKey string
	// outcomeKey is set only in a record of payment.KindRecordOutcome, whose other fields are empty.
	outcomeKey string
	isDated    bool
	// refusal is nil for a transfer. Otherwise the other fields are empty.
	refusal *payment.Refusal
}

// InstructionPool holds values of *payment.Instruction, and saves an allocation of 640 bytes for each use.
var InstructionPool = sync.Pool{New: func() any { return new(payment.Instruction) }}

func (r *Record) getIdentifiers() (identifiers, error) {
	instruction := InstructionPool.Get().(*payment.Instruction)
	defer InstructionPool.Put(instruction)
	if instruction.Interpret(r.Instruction) != nil || !instruction.Kind.IsRecordable() {
		return identifiers{}, errMalformedRecord
	}
	if instruction.Kind == payment.KindRefusal {
		return identifiers{refusal: new(instruction.CopyRefusal())}, nil
	}
	if instruction.Kind == payment.KindRecordOutcome {
		return identifiers{outcomeKey: getOutcomeKey(payment.GetRecordedReservation(r.Instruction))}, nil
	}
	keys := identifiers{paymentID: string(instruction.ID), uetr: string(instruction.UETR), isDated: instruction.Date != 0}
	keys.transactionID = GetSecondaryTransactionID(instruction)
	if instruction.Purpose == payment.PurposeReturn {
		original := instruction.CopyOriginal()
		keys.originalKey = GetPositionKey(original.Sequence, original.Index)
	}
	// Version 1 kept a UETR only as the payment ID.
	if instruction.Version == 1 && len(keys.paymentID) == uetrLength {
		keys.uetr = strings.ToLower(keys.paymentID)
	}
	return keys, nil
}

func decodeWithIdentifiers(encoded []byte) (Record, identifiers, error) {
	record, err := decodeRecord(encoded)
	if err != nil {
		return Record{}, identifiers{}, err
	}
	keys, err := record.getIdentifiers()
	return record, keys, err
}

// getSubjectKey returns the key of every record about subject, so that one probe finds transfers and refusals.
func getSubjectKey(subject payment.Subject) string {
	switch subject.Kind {
	case payment.SubjectPaymentID:
		return payment.CleanPaymentID(subject.Text)
	case payment.SubjectAccount:
		return accountKeyPrefix + subject.Text
	default:
		return subject.Text
	}
}

// getRefusalKey returns the second key of the refusals that have subjectKey. See recordstore.Store.FindWithSeries.
func getRefusalKey(subjectKey string) string { return refusalKeyPrefix + subjectKey }

// listKeys implements recordstore.Options.ListKeys.
func listKeys(encoded []byte) ([]string, error) {
	record, keys, err := decodeWithIdentifiers(encoded)
	if err != nil {
		return nil, err
	}
	if keys.refusal != nil {
		keys.paymentID = getLiteralID(record.Instruction)
	}
	listed := appendDistinct(nil, keys.paymentID, keys.uetr, keys.originalKey, keys.outcomeKey)
	return keys.appendSubjectKeys(listed), nil
}

// listSubjectKeys implements recordstore.Options.ListAddedKeys.
func listSubjectKeys(encoded []byte) ([]string, error) {
	_, keys, err := decodeWithIdentifiers(encoded)
	return keys.appendSubjectKeys(nil), err
}

// getReplacementID implements recordstore.Options.GetReplacementID. Of a subject's refusals without a reason, of which each
// 404 stores one, Find uses only the latest. Records of version 1 are not stored in order.
func getReplacementID(encoded []byte) string {
	record, keys, err := decodeWithIdentifiers(encoded)
	if err != nil || record.Time == 0 || keys.refusal == nil || keys.refusal.Reason != payment.ReasonNone {
		return ""
	}
	return string(rune(keys.refusal.Subject.Kind)) + getSubjectKey(keys.refusal.Subject)
}

// getLiteralID returns the ID under which release v0.4.0 indexes a refusal that is a transfer of zero. The store
// treats an index entry as damage unless listKeys has its key.
func getLiteralID(refusal []byte) string {
	var instruction payment.Instruction
	_ = instruction.Decode(refusal) // Interpret has accepted it.
	return string(instruction.ID)
}

// appendSubjectKeys appends the keys that release v0.4.0 does not index: a clean ID, a transaction ID, and those of a refusal.
func (keys *identifiers) appendSubjectKeys(listed []string) []string {
	if keys.refusal != nil {
		subjectKey := getSubjectKey(keys.refusal.Subject)
		return appendDistinct(listed, subjectKey, getRefusalKey(subjectKey))
	}
	if keys.transactionID != "" {
		listed = append(listed, transactionKeyPrefix+keys.transactionID)
	}
	if cleanID := payment.CleanPaymentID(keys.paymentID); cleanID != keys.paymentID {
		return appendDistinct(listed, cleanID)
	}
	return listed
}

// appendDistinct appends each of keys that is neither empty nor in listed.
func appendDistinct(listed []string, keys ...string) []string {
	for _, key := range keys {
		if key != "" && !slices.Contains(listed, key) {
			listed = append(listed, key)
		}
	}
	return listed
}

// LacksSubjectKeys reports whether a release up to v0.4.0 has written the index. Find would miss refusals and
// other spellings of an ID, so it fails until AddSubjectKeys has succeeded.
func (o *Outbox) LacksSubjectKeys() bool { return o.store.Load().LacksAddedKeys() }

// AddSubjectKeys reads every record, and makes LacksSubjectKeys false. The rest of the index is kept.
func (o *Outbox) AddSubjectKeys(ctx context.Context) error { return o.store.Load().AddKeys(ctx) }
