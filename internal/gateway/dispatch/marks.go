package dispatch

// A gateway of v0.4.0 neither writes nor reads refusal records. It keeps the refusals of a batch in the Pin, which the
// caller carries. This file does the same, so that a retry may reach either release.
// See journal/bugs/w61-retry-after-an-expired-id.md.

import (
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// rowMark is what an earlier attempt of a batch has decided about one row. Release v0.4.0 defines the values.
type rowMark byte

const (
	markNone rowMark = iota
	markDuplicateID
	markAmbiguousOriginal
	// markFirstReport means that the row executed in an attempt that reported no outcomes.
	markFirstReport

	markBitCount = 2
	markMask     = 1<<markBitCount - 1
	// MarksPerByte is the number of rows that one byte of RowMarks describes.
	MarksPerByte = 8 / markBitCount
)

const newMarksCause = "all attempts of the batch need the list of its refused rows to keep its order"

var markedReasons = [markMask + 1]payment.Reason{
	markDuplicateID:       payment.ReasonDuplicateID,
	markAmbiguousOriginal: payment.ReasonAmbiguousOriginal,
}

// RowMarks holds the packed rowMark of each row of a batch, from the low bits of the first byte on.
type RowMarks string

// getMark returns markNone for the rowNumber 0.
func (m RowMarks) getMark(rowNumber int32) rowMark {
	index := int(rowNumber) - 1
	if index < 0 || index >= len(m)*MarksPerByte {
		return markNone
	}
	return rowMark(m[index/MarksPerByte] >> (index % MarksPerByte * markBitCount) & markMask)
}

// setMark returns packed, which it may modify or extend, with mark for the row at rowNumber.
func setMark(packed []byte, rowNumber int32, mark rowMark) []byte {
	index := int(rowNumber) - 1
	for len(packed) <= index/MarksPerByte {
		packed = append(packed, 0)
	}
	packed[index/MarksPerByte] |= byte(mark) << (index % MarksPerByte * markBitCount)
	return packed
}

// AddFirstReports returns m with a mark for each of outcomes that has StateExecuted.
func (m RowMarks) AddFirstReports(outcomes []Outcome) RowMarks {
	packed := []byte(m)
	for index := range outcomes {
		if outcomes[index].State == StateExecuted {
			packed = setMark(packed, int32(index+1), markFirstReport)
		}
	}
	return RowMarks(packed)
}

// RestoreFirstReports gives StateExecuted to each repeat that AddFirstReports has marked.
func (m RowMarks) RestoreFirstReports(outcomes []Outcome) {
	for index := range min(len(outcomes), len(m)*MarksPerByte) {
		if outcomes[index].State == StateRepeated && m.getMark(int32(index+1)) == markFirstReport {
			outcomes[index].State = StateExecuted
		}
	}
}

// NumberRows tells each row of a batch its position, which selects its mark.
func NumberRows(rows []Row) {
	for index := range rows {
		rows[index].number = int32(index + 1)
		rows[index].hasSuccessor = index < len(rows)-1
	}
}

// Replace sets all of r to content, except the position in its batch.
func (r *Row) Replace(content Row) {
	content.number = r.number
	content.hasSuccessor = r.hasSuccessor
	*r = content
}

// OutlastsHolder reports whether a transfer with date could execute after holder, which has its identifier, has expired.
func OutlastsHolder(date payment.Date, holder *outgoingindex.Record) bool {
	partition := GetPartition(holder)
	return partition != 0 && (date == 0 || date > partition)
}

// mayHaveEarlierGateways reports whether the cluster still admits gateways of v0.4.0.
func (t *Term) mayHaveEarlierGateways() bool { return t.config.GetVersion() < protocol.Version5 }

// MayLackRefusals reports whether a gateway of v0.4.0 may have refused a row of the batch with pin, without a record.
func (t *Term) MayLackRefusals(pin Pin) bool {
	return pin.Sequence != 0 && pin.Sequence < t.calendar.Load().floor.Sequence
}

// listMarks returns the marks of the attempt of added, and one for each of its refusals that an expiry would reverse.
func (t *Term) listMarks(added *group, histories []rowHistory) RowMarks {
	attempt := &added.attempt
	if !attempt.isBatch() || !t.mayHaveEarlierGateways() {
		return attempt.Pin.Marks
	}
	packed := []byte(attempt.Pin.Marks)
	for index, candidate := range added.operations {
		holder := histories[index].holder
		switch {
		case !candidate.hasSuccessor || candidate.holder != nil || attempt.Pin.Marks.getMark(candidate.number) != markNone:
		case candidate.reason == payment.ReasonAmbiguousOriginal:
			packed = setMark(packed, candidate.number, markAmbiguousOriginal)
		case candidate.reason == payment.ReasonDuplicateID && (holder == nil || OutlastsHolder(candidate.date, holder)):
			packed = setMark(packed, candidate.number, markDuplicateID)
		}
	}
	return RowMarks(packed)
}
