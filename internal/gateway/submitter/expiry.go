package submitter

import (
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// GetPartition returns the business day after which record starts to expire, or 0 if it never does.
func GetPartition(record *outgoingindex.Record) payment.Date {
	result, _ := payment.DecodeResult(record.Result) // It was decoded before it was stored.
	return result.Partition
}

// conflictsWithDated reports whether record, which may be nil, makes the instruction a duplicate unless it has expired.
func (i *instruction) conflictsWithDated(record *outgoingindex.Record) bool {
	return record != nil && !payment.HasSameContent(record.Instruction, i.data) && GetPartition(record) != 0
}

// checkGroup passes the records of added to the queue. If one would refuse a duplicate, it first learns the cutoff,
// because the ledger may have released the identifier since the term last heard. It fails only together with the term,
// which then fails the calls that wait for added.
func (t *term) checkGroup(added *group) {
	instructions, hasConflict := listInstructions(added.operations), false
	records, err := t.reads.findRecords(t.outbox, instructions)
	for index, record := range records {
		hasConflict = hasConflict || instructions[index].conflictsWithDated(record)
	}
	if hasConflict {
		if t.waitForConfirmation(t.lifetime) != nil {
			return
		}
		records, err = t.reads.findRecords(t.outbox, instructions)
	}
	if err != nil {
		t.end(err)
		return
	}
	t.queue.releaseGroup(added, records)
}

// mayHaveExpired reports whether enough days can have closed, since the term last learned the cutoff, to drop record.
func (t *term) mayHaveExpired(record *outgoingindex.Record) bool {
	partition := GetPartition(record)
	return partition != 0 && t.sinceConfirmation.hasExceeded((time.Duration(partition)-time.Duration(t.cutoff.Load()))*t.minDayLength)
}

// setCutoff takes the cutoff of an ordered read, and reports whether it has changed.
func (t *term) setCutoff(cutoff payment.Date) (hasChanged bool) {
	hasChanged = t.cutoff.Swap(uint32(cutoff)) != uint32(cutoff)
	t.sinceConfirmation.startTime.Store(new(time.Now()))
	return hasChanged
}
