package outgoingindex

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestUnreadableRecordsAreDiscardedOnlyIfTheErrorLasts(t *testing.T) {
	for failureDuration, expectedSummaryCount := range map[time.Duration]int{19 * time.Second: 1, time.Hour: 0} {
		// The second substring also selects the runs and the hash files.
		for _, failingSubstring := range []string{"records/", "/"} {
			for _, lacksIndex := range []bool{false, true} {
				t.Run(fmt.Sprint(failureDuration, " ", failingSubstring, " ", lacksIndex), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						fileSystem, record := memoryfs.New(), newRecord(t, 1, payment.Transfer{ID: "a"})
						o, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(fileSystem))
						require.NoError(t, err)
						commitRecords(t, o, record)
						if require.NoError(t, o.Close()); lacksIndex {
							require.NoError(t, recordstore.DiscardIndex("", o.options))
						}
						startTime := time.Now()
						o, err = Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, WithFileSystem(faultfs.Wrap(fileSystem, func(operation faultfs.Operation, name string) error {
							if operation == faultfs.Read && strings.Contains(name, failingSubstring) && time.Since(startTime) < failureDuration {
								return syscall.EIO
							}
							return nil
						})))
						require.NoError(t, err)
						defer o.Close()
						if _, err := o.Get("a"); errors.Is(err, ErrUnusable) {
							require.NoError(t, o.Reset(t.Context()))
						}
						if require.Equal(t, len(o.ListSummaries()), expectedSummaryCount); expectedSummaryCount > 0 {
							requireRecord(t, o.Get, "a", record)
						}
					})
				})
			}
		}
	}
}
