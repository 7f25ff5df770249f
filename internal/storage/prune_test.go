package storage_test

import (
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPruneBesideRunningReplica(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	store.SetRegister(1, []byte("early"))
	store.AppendBlock(newBlock(1, 500, 10))
	commitRange(t, store, 1, 100)
	require.NoError(t, saveSnapshot(store.Snapshots(), 90))
	pruner, _, err := storage.OpenReadOnly(disk, testIdentity)
	require.NoError(t, err)
	_, err = pruner.Prune(90)
	require.ErrorContains(t, err, "a restart needs the log")
	_, err = pruner.Prune(80)
	require.NoError(t, err)
	disk.Crash(0)

	store, recovery := openStore(t, disk)
	if !recovery.Intact || len(recovery.Uncommitted) != 1 {
		t.Fatalf("recovery is %+v, expected pruning to keep the uncommitted block in the first segment", recovery)
	}
	commitRange(t, store, 101, 600)
	require.NoError(t, saveSnapshot(store.Snapshots(), 590))
	require.NoError(t, store.Snapshots().Retain(store.Snapshots().ListManifests()[:1]))
	pruner, _, err = storage.OpenReadOnly(disk, testIdentity)
	require.NoError(t, err)
	removedCount, err := pruner.Prune(560)
	require.NoError(t, err)
	if remainingCount := len(listSegments(t, disk)); removedCount < 8*remainingCount {
		t.Fatalf("pruning 560 of 600 blocks removed %d segments and left %d", removedCount, remainingCount)
	}
	_, err = store.ReadBlock(200)
	require.ErrorIs(t, err, storage.ErrPruned)
	store.Scrub(1, 1<<30)
	requireGap(t, store, 600, 0, 0)
	disk.Crash(0)

	store, recovery = openStore(t, disk)
	if !recovery.Intact || string(recovery.Registers[1]) != "early" {
		t.Fatalf("recovery is %+v, expected an intact log with register 1", recovery)
	}
	requireHistory(t, store, 561, 600)
}

func TestInterruptedPruneLeavesNoGap(t *testing.T) {
	original := newFormattedDisk(t)
	store, _ := openStore(t, original)
	commitRange(t, store, 11, 100)
	require.NoError(t, saveSnapshot(store.Snapshots(), 90))
	for operationCount := range 40 {
		disk := original.Clone()
		store, _ := openStore(t, disk)
		disk.FailAfter(operationCount, syscall.EIO)
		_, pruneErr := store.Prune(80)
		disk.Crash(uint64(operationCount))
		store, _ = openStore(t, disk)
		requireHistory(t, store, max(11, store.PrunedThrough()+1), 100)
		if pruneErr == nil {
			requireGap(t, store, 100, 0, 0)
			return
		}
	}
	t.Fatal("Prune did not finish in 40 operations")
}

// pruneToSize prunes as retention does, until the log fits in keepBytes or MeasureLog names nothing new. It returns the size.
func pruneToSize(t *testing.T, store *storage.Store, keepBytes int64) int64 {
	for {
		size, through, err := store.MeasureLog(keepBytes)
		require.NoError(t, err)
		if through <= store.PrunedThrough() {
			return size
		}
		_, err = store.Prune(through)
		require.NoError(t, err)
	}
}

func TestBackfilledHistoryIsFreedBeforeTheFirstCommitAfterATransfer(t *testing.T) {
	const keepBytes = 10 * testSegmentSize
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, 1, 5)
	bypassed := newBlock(2, 150, 10)
	store.AppendBlock(bypassed)
	require.NoError(t, saveSnapshot(store.Snapshots(), 200))
	for sequence := protocol.Sequence(200); sequence > 5; sequence-- {
		store.AppendHistory(getChainBlock(sequence), getResults(sequence))
		require.NoError(t, store.Sync())
	}
	_, err := store.Prune(190)
	require.NoError(t, err)
	if size, _, err := store.MeasureLog(keepBytes); err != nil || size > keepBytes {
		t.Fatalf("the log takes %d bytes with error %v, expected at most %d", size, err, keepBytes)
	}

	disk.Crash(0)
	store, recovery := openStore(t, disk)
	require.Equal(t, recovery.Intact, true)
	require.Equal(t, len(recovery.Uncommitted), 1)
	requireHistory(t, store, 191, 200)
}

func TestPruningReachesItsSizeWhenSegmentsShareTheirOldestSequence(t *testing.T) {
	original := newFormattedDisk(t)
	store, _ := openStore(t, original)
	for sequence := protocol.Sequence(1); sequence <= 200; sequence++ {
		store.Commit(getChainBlock(sequence), nil)
		require.NoError(t, store.Sync())
		// Large results often start the segment after that of their block.
		store.AppendResults(sequence, protocol.BlockResults{Data: newRandomBytes(1, 1000)})
		require.NoError(t, store.Sync())
	}
	require.NoError(t, saveSnapshot(store.Snapshots(), 200))
	for keepBytes := int64(10 * testSegmentSize); keepBytes < 30*testSegmentSize; keepBytes += testSegmentSize {
		store, _ := openStore(t, original.Clone())
		if size := pruneToSize(t, store, keepBytes); size > keepBytes || size < keepBytes-3*testSegmentSize {
			t.Fatalf("pruning ended at %d bytes, expected up to three segments below %d", size, keepBytes)
		}
	}
}
