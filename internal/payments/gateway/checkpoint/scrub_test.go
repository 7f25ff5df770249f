package checkpoint

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage/memoryfs"
	"mirova.example/viewsync/internal/testing/faultfs"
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
