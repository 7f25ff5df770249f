package outbox

import (
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage/memoryfs"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestUnreadableManifestIsReplacedOnlyIfBothCopiesFailTwice(t *testing.T) {
	for failureCount, expectedSummaryCount := range map[int]int{3: 1, 4: 0} {
		fileSystem := memoryfs.New()
		o, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(fileSystem))
		require.NoError(t, err)
		commitRecords(t, o, newRecord(t, 1, payment.Transfer{ID: "a"}))
		require.NoError(t, o.Close())
		o, err = Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(faultfs.Wrap(fileSystem, func(operation faultfs.Operation, name string) error {
			if operation != faultfs.Read || name != "manifest" || failureCount == 0 {
				return nil
			}
			failureCount--
			return syscall.EIO
		})))
		require.NoError(t, err)
		require.Equal(t, len(o.ListSummaries()), expectedSummaryCount)
		require.NoError(t, o.Close())
	}
}
