package outgoingindex

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestUnreadableManifestIsReplacedOnlyIfTheErrorLasts(t *testing.T) {
	for failureDuration, expectedSummaryCount := range map[time.Duration]int{19 * time.Second: 1, 21 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memoryfs.New()
			o, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(fileSystem))
			require.NoError(t, err)
			commitRecords(t, o, newRecord(t, 1, payment.Transfer{ID: "a"}))
			require.NoError(t, o.Close())
			startTime := time.Now()
			o, err = Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, WithFileSystem(faultfs.Wrap(fileSystem, func(operation faultfs.Operation, name string) error {
				if operation != faultfs.Read || name != "manifest" || time.Since(startTime) >= failureDuration {
					return nil
				}
				return syscall.EIO
			})))
			require.NoError(t, err)
			defer o.Close()
			require.Equal(t, len(o.ListSummaries()), expectedSummaryCount)
		})
	}
}
