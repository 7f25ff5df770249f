package outgoingindex

import (
	"runtime"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "H1154", func(t testing.TB) {
		if allocatedSize > maxAllocatedSize {
			t.Errorf("the lookup allocated %d bytes, expected at most %d", allocatedSize, maxAllocatedSize)
		}
	})
}
