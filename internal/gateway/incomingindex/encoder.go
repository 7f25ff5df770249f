package incomingindex

import (
	"bytes"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
)

// recordEncoder turns entries into the records of an index. It decodes each entry once, and reuses its buffers.
type recordEncoder struct {
	member protocol.MemberID
	// includesSent selects the payments and returns that member sent, besides the payments that it received.
	includesSent bool
	keyCounts    keyCounter

	records []recordstore.Record
	values  []byte
	keys    keyList
	// stored and transfer are those of the current entry.
	stored   record
	transfer payment.Instruction
}

func (e *recordEncoder) resetBuffers(entryCount int) {
	const typicalKeysSize = 52
	e.records = e.records[:0]
	e.values = e.values[:0]
	e.keys = keyList{keys: e.keys.keys[:0]}
	e.keys.text.Grow(typicalKeysSize * entryCount)
}

// encodeEntries returns the records for those entries of day that the index holds. They are valid until the next call.
func (e *recordEncoder) encodeEntries(entries []query.Entry, day payment.Date) []recordstore.Record {
	e.resetBuffers(len(entries))
	for index := range entries {
		e.stored = record{entry: entries[index], day: day}
		if e.selectRecord() {
			e.appendRecord()
		}
		if e.includesSent && e.stored.entry.Member == e.member && e.selectSentRecord() {
			e.appendRecord()
		}
	}
	return e.records
}

// selectSentRecord is selectRecord for an instruction of the former member that has used up an ID or records a refused message.
func (e *recordEncoder) selectSentRecord() bool {
	switch {
	case decodeSentInstruction(&e.stored.entry, &e.transfer):
		e.stored.keyMask = sentKeyMask
	case isConflictRecord(&e.stored.entry, &e.transfer):
		e.stored.keyMask = conflictKeyMask
	default:
		return false
	}
	return true
}

// appendRecord appends e.stored to e.records.
func (e *recordEncoder) appendRecord() {
	valueStart, keyStart := len(e.values), len(e.keys.keys)
	e.values = protocol.Append(e.values, &e.stored)
	e.keys.addRecordKeys(&e.stored, &e.transfer)
	e.records = append(e.records, recordstore.Record{Partition: recordstore.Partition(e.stored.day), Value: e.values[valueStart:], Keys: e.keys.keys[keyStart:]})
}

// selectRecord reports whether e.stored is a received payment or a return that the index holds. If so, it sets e.transfer and the record's keyMask.
func (e *recordEncoder) selectRecord() bool {
	creditorMember, _, isSettled := decodeSettledInstruction(&e.stored.entry, &e.transfer)
	switch {
	case !isSettled:
		return false
	case e.transfer.Purpose == payment.PurposeReturn:
		return e.includesSent && e.stored.entry.Member == e.member
	case e.transfer.Purpose != payment.PurposePayment || creditorMember != int(e.member):
		return false
	}
	identifiers := listIdentifiers(&e.transfer)
	for index, identifier := range identifiers {
		isNew := len(identifier) > 0 && !slices.ContainsFunc(identifiers[:index], func(other []byte) bool { return bytes.Equal(other, identifier) })
		if isNew && e.keyCounts.admitKey(identifier, e.stored.day) {
			e.stored.keyMask |= 1 << index
		}
	}
	return true
}
