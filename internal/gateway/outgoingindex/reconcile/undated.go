package reconcile

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// countEntry notes that the spool has entry, which is older than all its others.
func (d *download) countEntry(entry *query.Entry) {
	d.missingCount -= min(d.missingCount, 1)
	result, _ := payment.DecodeResult(entry.Result) // selectPayments has decoded it.
	if result.Partition != 0 {
		d.missingDatedCount -= min(d.missingDatedCount, 1)
	} else if result.LastSequence != 0 {
		d.lastUndated = protocol.Sequence(result.LastSequence)
	}
}

// skipToUndated moves cursor down to the next block that can hold a missing payment, once all of those are undated.
func (d *download) skipToUndated(cursor *keyCursor) {
	if d.missingDatedCount > 0 || d.lastUndated == 0 || cursor.getUpperBound().Sequence <= d.lastUndated {
		return
	}
	index := slices.IndexFunc(cursor.entries, func(entry query.Entry) bool { return entry.Sequence <= d.lastUndated })
	if index < 0 {
		index = len(cursor.entries)
	}
	if cursor.entries = cursor.entries[index:]; cursor.next <= d.lastUndated {
		return
	}
	// Where most blocks have undated payments, whole pages are faster than the links.
	cursor.next = d.lastUndated
	if cursor.readsOneBlock = !cursor.isPrefetching(cursor.next); cursor.readsOneBlock {
		cursor.cancelRanges()
	}
}
