package storage_test

import (
	"syscall"
	"testing"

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
