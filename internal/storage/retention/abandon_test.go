package retention_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/require"
)

const oldestGapEnd = 30

// newReplicaWithOldestGap returns a replica that lacks the blocks through oldestGapEnd, and has pruned later ones.
func newReplicaWithOldestGap(t *testing.T) *chaintest.Replica {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps[oldestGapEnd:])
	_, _ = replica.Export(t, 50) // The error names the gap.
	_, err := replica.PruneLog(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, replica.Log.LoadPruneMark())
	require.Equal(t, replica.Log.ListPrunedRanges().Min(), oldestGapEnd+2)
	return replica
}

func TestStalledGapCountsAsPrunedOnlyIfItIsDeclaredOffline(t *testing.T) {
	for offlineThrough, expectedGapSize := range map[protocol.Sequence]uint64{0: oldestGapEnd, oldestGapEnd - 1: oldestGapEnd, oldestGapEnd: 0} {
		synctest.Test(t, func(t *testing.T) {
			replica := newReplicaWithOldestGap(t)
			replica.OfflineThrough = offlineThrough
			startService(t, replica, 0)
			advanceTime(3 * time.Minute)
			require.Equal(t, replica.Log.ListGaps(50).Count(), expectedGapSize)
		})
	}
}

func TestNoFailedCallOfAnAbandonmentLosesAStoredBlock(t *testing.T) {
	original := newReplicaWithOldestGap(t)
	stored := original.Log.ListStoredRanges()
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			replica, disk := original.Chain.NewReplica(0), original.Disk.Clone()
			replica.OfflineThrough, replica.Store = oldestGapEnd, faultfs.Wrap(disk, func(operation faultfs.Operation, name string) error {
				if !isFailing.Load() {
					return nil
				}
				return fault.FailCall(operation, name)
			})
			replica.OpenLog(t)
			service := startService(t, replica, 0)
			advanceTime(time.Minute - 100*time.Millisecond)
			isFailing.Store(true)
			advanceTime(200 * time.Millisecond)
			service.stop()
			disk.Crash(uint64(fault.CallIndex))

			replica.Store = disk
			replica.OpenLog(t)
			replica.Log.Scrub(1, 1<<30)
			require.Equal(t, stored.Subtract(replica.Log.ListStoredRanges()).Count(), 0)
			startService(t, replica, 0)
			advanceTime(time.Minute + time.Second)
			require.Equal(t, replica.Log.ListGaps(50).Count(), 0)
		})
	})
}

func TestDeclaredGapKeepsABlockWithoutResultsUntilAFileHoldsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heldSequence = 10
		replica := newReplicaWithOldestGap(t)
		replica.Log.AppendHistoryBlock(replica.Chain.GetStep(heldSequence).Block)
		require.NoError(t, replica.Log.Sync())
		replica.OfflineThrough = oldestGapEnd
		service := startService(t, replica, testKeepBytes)
		advanceTime(3 * time.Minute)
		require.Equal(t, replica.Log.ListGaps(50).Contains(heldSequence), true)
		_, err := replica.Log.ReadBlock(heldSequence)
		require.NoError(t, err)

		replica.Chain.PutFile(t, replica.Archive, 2, replica.Chain.Steps[:oldestGapEnd])
		advanceTime(3 * time.Minute)
		requireNoGap(t, replica)
		requireHistory(t, replica.Chain, service.history, 1, oldestGapEnd)
	})
}

func TestDeclaredGapClosesWhileTheArchivedBlocksAfterItAreStillInTheLog(t *testing.T) {
	for _, test := range []struct {
		offlineThrough  protocol.Sequence
		hasLaterFile    bool
		expectedGapSize uint64
	}{{oldestGapEnd, true, 0}, {oldestGapEnd - 1, true, oldestGapEnd}, {oldestGapEnd, false, oldestGapEnd}} {
		synctest.Test(t, func(t *testing.T) {
			chain := chaintest.NewStandard(t, 1)
			replica := chain.StartReplica(t, chain.Steps[oldestGapEnd:])
			if test.hasLaterFile {
				_, _ = replica.Export(t, 50) // The error names the gap.
			}
			replica.OfflineThrough = test.offlineThrough
			startService(t, replica, 0)
			advanceTime(50 * time.Second)
			require.Equal(t, replica.Log.ListGaps(50).Count(), oldestGapEnd)
			advanceTime(20 * time.Second)
			require.Equal(t, replica.Log.ListGaps(50).Count(), test.expectedGapSize)
			require.Equal(t, replica.Log.ListStoredRanges().Min(), oldestGapEnd+1)
		})
	}
}
