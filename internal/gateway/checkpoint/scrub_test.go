package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestTruncatedOrAlteredObjectIsReportedAndUploadedAgain(t *testing.T) {
	objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t).addRecords(t, 1000)
	var publishing, observing Monitor
	monitors := []*Monitor{&publishing, &observing}
	for _, monitor := range monitors {
		monitor.Publisher, monitor.DescribeGateway = *newPublisher(objects, ledger), func() Gateway { return Gateway{} }
	}
	requireRounds := func(expected error) {
		t.Helper()
		for _, monitor := range monitors {
			published, err := monitor.runRound(t.Context(), true)
			require.ErrorIs(t, err, expected)
			require.Equal(t, published != nil, expected == nil)
		}
	}
	require.NoError(t, publishing.publishIndex(t, index, true))
	for _, name := range objects.ListAll() {
		if !strings.HasSuffix(name, ".extent") {
			continue
		}
		for _, damage := range []func([]byte) []byte{
			func(data []byte) []byte { return data[:len(data)-1] },
			func(data []byte) []byte { data[0]++; return data },
			func(data []byte) []byte { data[len(data)-1]++; return data },
		} {
			requireRounds(nil)
			size, err := publishing.Objects.GetSize(t.Context(), name)
			data := make([]byte, size)
			require.NoError(t, errors.Join(err, publishing.Objects.ReadAt(t.Context(), name, data, 0)))
			require.NoError(t, publishing.Objects.Replace(t.Context(), name, damage(data)))
			requireRounds(errInvalid)
			require.ErrorIs(t, publishing.publishIndex(t, index, true), errInvalid)
			require.Equal(t, countRestoredRecords(t, objects, ledger), index.recordCount)
		}
	}
}

func TestUnreadableObjectIsUploadedAgainUnlessTheWholeStoreFails(t *testing.T) {
	for _, failedOperation := range []faultfs.Operation{faultfs.Read, faultfs.Open} {
		objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t).addRecords(t, 1000)
		failedSuffix, otherReadCount := "none", 0
		monitor := Monitor{DescribeGateway: func() Gateway { return Gateway{} }}
		monitor.Publisher = *newPublisher(faultfs.Wrap(objects, func(operation faultfs.Operation, name string) error {
			if operation == failedOperation && strings.HasSuffix(name, failedSuffix) {
				return syscall.EIO
			}
			if operation == faultfs.Read && strings.HasSuffix(name, ".extent") {
				otherReadCount++
			}
			return nil
		}), ledger)
		requireRounds := func(count int, suffix string, expected error) {
			t.Helper()
			failedSuffix = suffix
			for range count {
				_, err := monitor.runRound(t.Context(), true)
				require.ErrorIs(t, err, expected)
			}
		}
		require.NoError(t, monitor.publishIndex(t, index, true))
		hash := monitor.scrub.extents[0].Hash
		name := formatExtentName(hash)

		requireRounds(2*maxFailedReadCount, "", syscall.EIO)
		require.Equal(t, monitor.isDamaged(hash), false)
		requireRounds(maxFailedReadCount-1, name, syscall.EIO)
		requireRounds(1, "none", nil)

		requireRounds(1, name, syscall.EIO)
		otherReadCount = 0
		requireRounds(maxFailedReadCount-2, name, syscall.EIO)
		// The retry precedes other objects, which could otherwise use up scrubbedByteCount.
		require.Equal(t, otherReadCount, 0)
		requireRounds(1, name, errInvalid)
		failedSuffix = "none"
		require.NoError(t, monitor.Objects.Replace(t.Context(), name, nil))
		require.ErrorIs(t, monitor.publishIndex(t, index, true), errInvalid)
		requireRounds(1, "none", nil)
		require.Equal(t, countRestoredRecords(t, objects, ledger), index.recordCount)
	}
}

// throttledStore reads readRate bytes a second.
type throttledStore struct {
	archive.MutableStore
	readRate int
}

func (s throttledStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if err := wait.Sleep(ctx, time.Duration(len(buffer))*time.Second/time.Duration(s.readRate)); err != nil {
		return err
	}
	return s.MutableStore.ReadAt(ctx, name, buffer, offset)
}

func TestReadBackOfASlowStoreResumesAfterTheTimeout(t *testing.T) {
	objects, ledger := memoryfs.New(), &memoryLedger{}
	publisher := newPublisher(objects, ledger)
	require.NoError(t, publisher.publishIndex(t, newTestIndex(t).addRecords(t, 60_000), true))
	extent := slices.MaxFunc(publisher.scrub.extents, func(a, b recordstore.Extent) int { return cmp.Compare(a.Size, b.Size) })
	require.Equal(t, extent.Size >= 2*pagefile.MaxTransferSize, true)
	synctest.Test(t, func(t *testing.T) {
		monitor := Monitor{Publisher: *newPublisher(objects, ledger), DescribeGateway: func() Gateway { return Gateway{} }}
		store := monitor.Objects
		runRounds := func(readRate int) (err error) {
			monitor.Objects = throttledStore{store, readRate}
			for range 8 {
				_, err = monitor.runRound(t.Context(), true)
			}
			return err
		}
		require.NoError(t, runRounds(minDownloadRate))
		// The second edit undoes the first.
		for _, expected := range []error{errInvalid, nil} {
			require.NoError(t, objects.EditFile(formatExtentName(extent.Hash), func(data []byte) { data[extent.Size-1] ^= 1 }))
			require.ErrorIs(t, runRounds(minDownloadRate), expected)
		}
		require.ErrorIs(t, runRounds(minDownloadRate/4), context.DeadlineExceeded)
		require.Equal(t, monitor.isDamaged(extent.Hash), false)
	})
}

func TestRestartsDoNotKeepTheReadBackFromAnyObject(t *testing.T) {
	const restartCount = 200
	objects, ledger := memoryfs.New(), &memoryLedger{}
	publisher := newPublisher(objects, ledger)
	require.NoError(t, publisher.publishIndex(t, newTestIndex(t).addRecords(t, 1000), true))
	require.Equal(t, len(publisher.scrub.extents) > 1, true)
	isReadFirst := map[string]bool{}
	for range restartCount {
		// Each process ends at its first read of an object.
		ctx, cancel := context.WithCancel(t.Context())
		restarted := newPublisher(faultfs.Wrap(objects, func(operation faultfs.Operation, name string) error {
			if operation == faultfs.Read && ctx.Err() == nil {
				isReadFirst[name] = true
				cancel()
			}
			return nil
		}), ledger)
		restarted.scrub.extents = publisher.scrub.extents
		require.NoError(t, restarted.scrubExtents(ctx))
		cancel()
	}
	require.Equal(t, len(isReadFirst), len(publisher.scrub.extents))
}

func TestAlteredObjectOfALargeCheckpointIsFoundInOneRound(t *testing.T) {
	objects, ledger := memoryfs.New(), &memoryLedger{}
	publisher := newPublisher(objects, ledger)
	require.NoError(t, publisher.publishIndex(t, newTestIndex(t).addRecords(t, 1000), true))
	require.NoError(t, publisher.scrubExtents(t.Context()))
	altered := publisher.scrub.extents[0]
	require.NoError(t, objects.EditFile(formatExtentName(altered.Hash), func(data []byte) { data[0] ^= 1 }))
	// An object that follows in the cycle stands for the rest of a large checkpoint.
	publisher.scrub.contentCursor = altered.Hash
	publisher.scrub.extents = append(publisher.scrub.extents, recordstore.Extent{Extent: pagefile.Extent{Hash: protocol.Hash(slices.Repeat([]byte{0xff}, len(altered.Hash))), Size: scrubbedByteCount}})
	require.NoError(t, publisher.scrubExtents(t.Context()))
	knownbug.ExpectFailure(t, "H2063", func(t testing.TB) { require.Equal(t, publisher.isDamaged(altered.Hash), true) })
	require.NoError(t, publisher.scrubExtents(t.Context()))
	require.Equal(t, publisher.isDamaged(altered.Hash), true)
}
