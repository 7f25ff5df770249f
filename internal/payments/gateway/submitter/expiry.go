package submitter

import (
	"time"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/payment"
)

// payerLookupTimeout bounds the wait for a payer of a lookup whose record, by this gateway's clock, has not expired.
const payerLookupTimeout = time.Second

// GetPartition returns the business day after which record starts to expire, or 0 if it never does.
func GetPartition(record *outbox.Record) payment.Date {
	result, _ := payment.DecodeResult(record.Result) // It was decoded before it was stored.
	return result.Partition
}

// conflictsWithDated reports whether record, which may be nil, makes the instruction a duplicate unless it has expired.
func (i *instruction) conflictsWithDated(record *outbox.Record) bool {
	return record != nil && !payment.HasSameContent(record.Instruction, i.data) && GetPartition(record) != 0
}

// releaseGroup passes the records of added to the queue. If one would refuse a duplicate, it first learns the cutoff,
// because the ledger may have released the identifier since the term last heard.
func (t *term) releaseGroup(added *group, records []*outbox.Record) {
	for index, record := range records {
		if added.operations[index].conflictsWithDated(record) {
			go t.releaseGroupAfterConfirmation(added)
			return
		}
	}
	t.queue.releaseGroup(added, records)
}

// releaseGroupAfterConfirmation fails only together with the term, which then fails the calls that wait for added.
func (t *term) releaseGroupAfterConfirmation(added *group) {
	if t.waitForConfirmation(t.lifetime) != nil {
		return
	}
	if records, err := t.findRecords(listInstructions(added.operations)); err == nil {
		t.queue.releaseGroup(added, records)
	}
}

// mayHaveExpired reports whether enough days can have closed, since the term last learned the cutoff, to drop record.
func (t *term) mayHaveExpired(record *outbox.Record) bool {
	partition := GetPartition(record)
	return partition != 0 && t.sinceConfirmation.hasExceeded((time.Duration(partition)-time.Duration(t.cutoff.Load()))*minIdentifierLifetime)
}

// setCutoff takes the cutoff of an ordered read, and reports whether it has changed.
func (t *term) setCutoff(cutoff payment.Date) (hasChanged bool) {
	hasChanged = t.cutoff.Swap(uint32(cutoff)) != uint32(cutoff)
	t.sinceConfirmation.startTime.Store(new(time.Now()))
	return hasChanged
}
