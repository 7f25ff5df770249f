package checkpoint

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestBucketAtItsQuotaAcceptsCheckpointsAgain(t *testing.T) {
	objects, ledger, index, maxObjectCount := memoryfs.New(), &memoryLedger{}, newTestIndex(t), 100
	publisher := newPublisher(faultfs.Wrap(objects, func(operation faultfs.Operation, _ string) error {
		if operation == faultfs.Write && len(objects.ListAll()) > maxObjectCount {
			return errors.New("request failed: QuotaExceeded")
		}
		return nil
	}), ledger)
	for range 5 {
		require.NoError(t, publisher.publishIndex(t, index.addRecords(t, 10), true))
	}
	maxObjectCount = len(objects.ListAll())
	index.addRecords(t, 10)
	var err error
	for range takeoverRounds + retentionRounds + 2 {
		err = publisher.publishIndex(t, index, true)
	}
	require.Equal(t, countRestoredRecords(t, objects, ledger) >= 50, true)
	require.NoError(t, err)
	require.Equal(t, countRestoredRecords(t, objects, ledger), 60)
}

func TestIdlePublisherKeepsASlowUploadOfTheIncomingIndex(t *testing.T) {
	objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t).addRecords(t, 10)
	publisher, successor := newPublisher(objects, ledger), newPublisher(objects, ledger)
	require.NoError(t, publisher.publishIndex(t, index, true))
	committedNames := objects.ListAll()
	snapshot, err := newTestIndex(t).addRecords(t, 20).TakeSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()
	extent := snapshot.ListExtents()[0]
	require.NoError(t, successor.uploadExtent(t.Context(), &Snapshot{snapshot, protocol.Sequence(20)}, extent, false))
	for range retentionRounds + 1 {
		require.NoError(t, publisher.publishIndex(t, index, true))
	}
	require.Equal(t, slices.Contains(objects.ListAll(), formatExtentName(extent.Hash)), true)

	// The upload stays for as long as it makes progress, and no longer.
	successor.Interval = 0
	for range 3 {
		require.NoError(t, successor.uploadExtent(t.Context(), &Snapshot{snapshot, protocol.Sequence(20)}, snapshot.ListExtents()[1], false))
		for range leaseRounds {
			require.NoError(t, publisher.publishIndex(t, index, true))
		}
		require.Equal(t, slices.Contains(objects.ListAll(), formatExtentName(extent.Hash)), true)
	}
	for range 2 {
		require.NoError(t, publisher.publishIndex(t, index, true))
	}
	require.Equal(t, slices.Equal(objects.ListAll(), committedNames), true)
}

func TestFailedRepairKeepsAnIntactObject(t *testing.T) {
	objects, ledger, index, isDegraded := memoryfs.New(), &memoryLedger{}, newTestIndex(t).addRecords(t, 10), false
	publisher := newPublisher(faultfs.Wrap(objects, func(operation faultfs.Operation, name string) error {
		if isDegraded && (operation == faultfs.Write || operation == faultfs.Read && strings.HasSuffix(name, ".extent")) {
			return syscall.EIO
		}
		return nil
	}), ledger)
	require.NoError(t, publisher.publishIndex(t, index, true))
	isDegraded = true
	for range maxFailedReadCount - 1 {
		require.ErrorIs(t, publisher.scrubExtents(t.Context()), syscall.EIO)
	}
	_ = publisher.scrubExtents(t.Context()) // The error is that of the next object, if there is one.
	require.ErrorIs(t, publisher.publishIndex(t, index, true), syscall.EIO)
	require.Equal(t, countRestoredRecords(t, objects, ledger), 10)
}

func TestGatewayAtItsQuotaKeepsTheUploadsOfAnother(t *testing.T) {
	objects, index, isAtQuota := memoryfs.New(), newTestIndex(t), false
	publisher := newPublisher(faultfs.Wrap(objects, func(operation faultfs.Operation, _ string) error {
		if isAtQuota && operation == faultfs.Write {
			return syscall.EDQUOT
		}
		return nil
	}), &memoryLedger{})
	require.NoError(t, publisher.publishIndex(t, index.addRecords(t, 10), true))
	replaced, uploaded := formatManifestName(publisher.committed), formatExtentName(protocol.Hash{1})
	require.NoError(t, publisher.publishIndex(t, index.addRecords(t, 10), true))
	require.NoError(t, publisher.Objects.Replace(t.Context(), uploaded, nil))
	other := newPublisher(objects, publisher.Ledger)
	require.NoError(t, other.renewLease(t.Context()))
	isAtQuota = true
	index.addRecords(t, 10)
	for range retentionRounds + 2 {
		require.ErrorIs(t, publisher.publishIndex(t, index, true), syscall.EDQUOT)
	}
	require.Equal(t, slices.Contains(objects.ListAll(), uploaded), true)
	other.releaseLease(t.Context())
	for _, isKept := range []bool{true, false} {
		require.ErrorIs(t, publisher.publishIndex(t, index, true), syscall.EDQUOT)
		require.Equal(t, slices.Contains(objects.ListAll(), replaced), isKept)
	}
}
