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
	// includesReturns selects the returns that member made, besides the payments that it received.
	includesReturns bool
	keyCounts       keyCounter

	records []recordstore.Record
	values  []byte
	keys    keyList
	// stored and transfer are those of the current entry.
	stored   record
	transfer payment.Instruction
}

// encodeEntries returns the records for those entries of day that the index holds. They are valid until the next call.
func (e *recordEncoder) encodeEntries(entries []query.Entry, day payment.Date) []recordstore.Record {
	const typicalKeysSize = 52
	e.records = e.records[:0]
	e.values = e.values[:0]
	e.keys = keyList{keys: e.keys.keys[:0]}
	e.keys.text.Grow(typicalKeysSize * len(entries))
	for index := range entries {
		e.stored = record{entry: entries[index], day: day}
		if !e.selectRecord() {
			continue
		}
		valueStart, keyStart := len(e.values), len(e.keys.keys)
		e.values = protocol.Append(e.values, &e.stored)
		e.keys.addRecordKeys(&e.stored, &e.transfer)
		e.records = append(e.records, recordstore.Record{Partition: recordstore.Partition(day), Value: e.values[valueStart:], Keys: e.keys.keys[keyStart:]})
	}
	return e.records
}

// selectRecord reports whether the index holds e.stored. If so, it sets e.transfer and the record's keyMask.
func (e *recordEncoder) selectRecord() bool {
	creditorMember, _, isSettled := decodeSettledInstruction(&e.stored.entry, &e.transfer)
	switch {
	case !isSettled:
		return false
	case e.transfer.Purpose == payment.PurposeReturn:
		return e.includesReturns && e.stored.entry.Member == e.member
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
