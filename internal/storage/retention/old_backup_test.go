package retention_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

const backupEnd = 5

func TestGapAfterABackupClosesOnlyIfItsMissingFileIsDeclaredOffline(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for offlineThrough, expectedPruned := range map[protocol.Sequence]storage.Ranges{0: nil, 19: nil, 20: storage.NewRange(backupEnd+1, 39)} {
		for _, isBackupArchived := range []bool{false, true} {
			replica := chain.StartReplica(t, slices.Concat(chain.Steps[:backupEnd], chain.Steps[39:]))
			replica.OfflineThrough = offlineThrough
			chain.PutFile(t, replica.Archive, 2, chain.Steps[20:40])
			if isBackupArchived {
				chain.PutFile(t, replica.Archive, 2, chain.Steps[:backupEnd])
			}
			_, err := replica.PruneLog(t.Context(), math.MaxInt64)
			require.NoError(t, errors.Join(err, replica.Log.LoadPruneMark()))
			require.Equal(t, fmt.Sprint(replica.Log.ListPrunedRanges()), fmt.Sprint(expectedPruned))
			if _, err = replica.StopAndVerify(t); expectedPruned == nil {
				require.ErrorIs(t, err, storage.ErrNotFound)
			} else {
				require.NoError(t, err)
			}
		}
	}
}

func TestStalledGapAfterABackupCountsAsPrunedOnlyIfItIsDeclaredOffline(t *testing.T) {
	for offlineThrough, expectedGapSize := range map[protocol.Sequence]uint64{oldestGapEnd - 1: oldestGapEnd - backupEnd, oldestGapEnd: 0} {
		synctest.Test(t, func(t *testing.T) {
			replica := newReplicaWithOldestGap(t)
			for _, step := range replica.Chain.Steps[:backupEnd] {
				replica.Log.AppendHistory(step.Block, *step.Results)
			}
			require.NoError(t, replica.Log.Sync())
			replica.OfflineThrough = offlineThrough
			startService(t, replica, 0)
			advanceTime(3 * time.Minute)
			require.Equal(t, replica.Log.ListGaps(50).Count(), expectedGapSize)
			require.Equal(t, storage.NewRange(1, backupEnd).Subtract(replica.Log.ListStoredRanges()).Count(), 0)
		})
	}
}

func TestPruneSucceedsOnAReplicaBehindASharedArchive(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps[:41])
	replica.ExportAll(t)
	chain.PutFile(t, replica.Archive, 2, chain.Steps[41:45])
	for step := range slices.Chunk(chain.Steps[41:46], 1) {
		report, err := replica.PruneLog(t.Context(), math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, len(report.Pending) > 0, step[0].Block.Block.Sequence <= 45)
		replica.Commit(t, step)
	}
}
