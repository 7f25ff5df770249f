package outgoingindex

import (
	"runtime"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestMemoryOfALookupDoesNotGrowWithTheRecordsOfItsID(t *testing.T) {
	const refusalCount = 50_000
	const maxAllocatedSize = 256 << 10
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	var records []*Record
	for index := range protocol.Sequence(refusalCount) {
		records = append(records, newRefusalRecord(t, index+1, payment.Refusal{Subject: polledSubject, Date: 100}, payment.CancellationVersion))
	}
	commitRecords(t, o, records...)
	require.NoError(t, o.store.Load().Sync())
	// The first lookup also loads what all lookups share.
	requireMatch(t, o, polledSubject, 0, 0, refusalCount)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	requireMatch(t, o, polledSubject, 0, 0, refusalCount)
	runtime.ReadMemStats(&after)
	allocatedSize := after.TotalAlloc - before.TotalAlloc
	if allocatedSize > maxAllocatedSize {
		t.Errorf("the lookup allocated %d bytes, expected at most %d", allocatedSize, maxAllocatedSize)
	}
}

func TestMergesKeepEveryRecordThatALookupNeeds(t *testing.T) {
	const syncCount, pollsPerSync = 40, 100
	path := t.TempDir()
	o := openOutbox(t, path)
	// Both subjects have one key.
	id, uetr := payment.Subject{Kind: payment.SubjectPaymentID, Text: sampleUETR}, payment.Subject{Kind: payment.SubjectUETR, Text: sampleUETR}
	commitRecords(t, o,
		newRefusalRecord(t, 1, payment.Refusal{Subject: id}, payment.CancellationVersion),
		newRefusalRecord(t, 2, payment.Refusal{Subject: uetr, Date: 100}, payment.CancellationVersion),
		newRefusalRecord(t, 3, payment.Refusal{Subject: id, Reason: payment.ReasonFutureDate, Date: 100}, payment.CancellationVersion),
		newRecord(t, 4, payment.Transfer{ID: id.Text, Date: 100}),
	)
	latest := protocol.Sequence(4)
	for range syncCount {
		var records []*Record
		for range pollsPerSync {
			latest++
			records = append(records, newRefusalRecord(t, latest, payment.Refusal{Subject: id, Date: 100}, payment.CancellationVersion))
		}
		commitRecords(t, o, records...)
		require.NoError(t, o.store.Load().Sync())
		requireMatch(t, o, id, 1, 4, latest, 3)
	}
	require.NoError(t, o.Close())
	o = openOutbox(t, path)
	defer o.Close()
	indexed, err := o.store.Load().Find([]string{id.Text})
	require.NoError(t, err)
	if maxCount := syncCount * pollsPerSync / 4; len(indexed[0]) > maxCount {
		t.Errorf("the index has %d records of the ID, expected at most %d", len(indexed[0]), maxCount)
	}
	require.NoError(t, verifyOutbox(t, o))
	requireMatch(t, o, id, 1, 4, latest, 3)
	requireMatch(t, o, uetr, 1, 0, 2)
	require.NoError(t, o.DropPartitionsBefore(101))
	requireMatch(t, o, id, 0, 0, 1)
}
