package storage_test

import (
	"fmt"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func readDiskFile(t *testing.T, disk *memoryfs.FileSystem, name string) []byte {
	t.Helper()
	file, err := disk.OpenReader(name)
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	data := make([]byte, size)
	require.NoError(t, storage.ReadFileRange(disk, name, data, 0))
	return data
}

// copyFiles durably replaces files of target with those of source.
func copyFiles(t *testing.T, target, source *memoryfs.FileSystem, names ...string) {
	t.Helper()
	for _, name := range names {
		data := readDiskFile(t, source, name)
		require.NoError(t, storage.CreateAtomically(target, name+".copy", name, func(file storage.File) error {
			return storage.WritePaced(file, data, 0)
		}, target.Rename))
	}
}

const backupSequence, leftoverSequence = 5, 60

// newBackupAndLaterDisk returns a directory at backupSequence, and the same directory at leftoverSequence.
func newBackupAndLaterDisk(t *testing.T, prunedThrough protocol.Sequence) (backup, later *memoryfs.FileSystem) {
	later = newFormattedDisk(t)
	store, _ := openStore(t, later)
	voteAndCommit(t, store, 1, backupSequence)
	backup = later.Clone()
	voteAndCommit(t, store, backupSequence+1, leftoverSequence)
	require.NoError(t, saveSnapshot(store.Snapshots(), leftoverSequence))
	_, err := store.Prune(prunedThrough)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return backup, later
}

// newLogBelowLeftovers returns the directory of a restored replica whose log has grown up to the leftovers.
func newLogBelowLeftovers(t *testing.T) (disk, leftovers *memoryfs.FileSystem, last protocol.Sequence) {
	disk, leftovers = newBackupAndLaterDisk(t, 40)
	store, _ := openStore(t, disk)
	for last = 100; ; last++ {
		voteAndCommit(t, store, last, last)
		if fmt.Sprintf("log/%010d.log", len(listSegments(t, disk))+1) == listSegments(t, leftovers)[0] {
			break
		}
	}
	require.NoError(t, saveSnapshot(store.Snapshots(), last))
	require.NoError(t, store.Close())
	copyFiles(t, disk, leftovers, listSegments(t, leftovers)...)
	return disk, leftovers, last
}

func requireLastVote(t *testing.T, recovery *storage.Recovery, expected protocol.Sequence) {
	t.Helper()
	if vote := string(recovery.Registers[1]); !recovery.Intact || recovery.LastCommitted != expected || vote != fmt.Sprint(expected) {
		t.Fatalf("Intact is %t with commit %d and vote %s, expected an intact log through %d; damage: %q",
			recovery.Intact, recovery.LastCommitted, vote, expected, recovery.Damage)
	}
}

func TestBackupCopiedOverANewerLogIsALossAndNoRestartRollsBack(t *testing.T) {
	for _, prunedThrough := range []protocol.Sequence{0, 40} {
		backup, disk := newBackupAndLaterDisk(t, prunedThrough)
		copyFiles(t, disk, backup, backup.ListAll()...)
		store, recovery := openStore(t, disk)
		require.Equal(t, recovery.Intact, false)
		for sequence := protocol.Sequence(100); sequence < 200; sequence++ {
			voteAndCommit(t, store, sequence, sequence)
			require.NoError(t, store.Close())
			store, recovery = openStore(t, disk)
			requireLastVote(t, recovery, sequence)
		}
		requireHistory(t, store, 100, 199)
	}
}

func TestNoFailedCallOfAStartHidesARestore(t *testing.T) {
	backup, original := newBackupAndLaterDisk(t, 0)
	copyFiles(t, original, backup, backup.ListAll()...)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		disk := original.Clone()
		_, _, _ = storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize})
		disk.Crash(uint64(fault.CallIndex))
		_, recovery := openStore(t, disk)
		require.Equal(t, recovery.Intact, false)
	})
}

func TestOldHeadAloneLosesNothing(t *testing.T) {
	backup, disk := newBackupAndLaterDisk(t, 0)
	copyFiles(t, disk, backup, "head")
	store, recovery := openStore(t, disk)
	requireLastVote(t, recovery, leftoverSequence)
	requireHistory(t, store, 1, leftoverSequence)
}

func TestLeftoversThatTheLogHasPassedCostNoVote(t *testing.T) {
	disk, leftovers, last := newLogBelowLeftovers(t)
	pruner, _, err := storage.OpenReadOnly(faultfs.Wrap(disk, func(faultfs.Operation, string) error { return nil }), testIdentity)
	require.NoError(t, err)
	_, err = pruner.Prune(last - 1)
	require.NoError(t, err)
	_, recovery := openStore(t, disk)
	requireLastVote(t, recovery, last)
	require.Equal(t, slices.Max(listSegments(t, disk)) < listSegments(t, leftovers)[0], true)
}

func TestRollbackToLeftoversIsUndone(t *testing.T) {
	disk, leftovers, last := newLogBelowLeftovers(t)
	copyFiles(t, disk, leftovers, "head")
	for _, isAccepted := range []bool{false, true} {
		store, recovery := openStore(t, disk)
		requireLastVote(t, recovery, leftoverSequence)
		isUndone, err := store.UndoRollback(func(found *storage.Recovery) bool {
			requireLastVote(t, found, last)
			return isAccepted
		})
		require.NoError(t, err)
		require.Equal(t, isUndone, isAccepted)
		disk.Crash(0)
	}
	store, recovery := openStore(t, disk)
	requireLastVote(t, recovery, last)
	requireHistory(t, store, 100, last)
}

func TestInterruptedUndoOfARollbackCanBeRepeated(t *testing.T) {
	disk, leftovers, last := newLogBelowLeftovers(t)
	// The first attempt creates its segment, but does not update the head.
	for range 2 {
		copyFiles(t, disk, leftovers, "head")
		store, recovery := openStore(t, disk)
		require.Equal(t, recovery.LastCommitted, leftoverSequence)
		require.NoError(t, store.Sync())
		_, err := store.UndoRollback(func(*storage.Recovery) bool { return true })
		require.NoError(t, err)
		disk.Crash(0)
	}
	store, recovery := openStore(t, disk)
	requireLastVote(t, recovery, last)
	requireHistory(t, store, 100, last)
}

func TestPartialRestoreDeletesNoNewerLog(t *testing.T) {
	requireNewerLog := func(t *testing.T, disk *memoryfs.FileSystem) {
		store, recovery := openStore(t, disk)
		require.Equal(t, recovery.Intact, false)
		requireHistory(t, store, 41, leftoverSequence)
		voteAndCommit(t, store, leftoverSequence+1, leftoverSequence+1)
		require.NoError(t, store.Close())
		_, recovery = openStore(t, disk)
		requireLastVote(t, recovery, leftoverSequence+1)
	}
	t.Run("head names a pruned segment", func(t *testing.T) {
		backup, original := newBackupAndLaterDisk(t, 40)
		copyFiles(t, original, backup, "head", listSegments(t, backup)[0])
		faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
			disk := original.Clone()
			_, _, _ = storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize})
			disk.Crash(uint64(fault.CallIndex))
			requireNewerLog(t, disk)
		})
	})
	t.Run("head names an intact segment before a deleted one", func(t *testing.T) {
		backup, disk := newBackupAndLaterDisk(t, 0)
		copyFiles(t, disk, backup, "head")
		require.NoError(t, disk.Remove(listSegments(t, disk)[len(listSegments(t, backup))]))
		requireNewerLog(t, disk)
	})
	t.Run("the next summary is damaged", func(t *testing.T) {
		backup, disk := newBackupAndLaterDisk(t, 0)
		copyFiles(t, disk, backup, "head")
		require.NoError(t, disk.EditFile(listSegments(t, disk)[len(listSegments(t, backup))], func(data []byte) { data[70] ^= 1 }))
		requireNewerLog(t, disk)
	})
}

func TestUnreadableLeftoverPreventsNoStart(t *testing.T) {
	backup, original := newBackupAndLaterDisk(t, 0)
	copyFiles(t, original, backup, backup.ListAll()...)
	for _, name := range listSegments(t, original)[len(listSegments(t, backup)):] {
		store, recovery := openStore(t, failReads(original.Clone(), &name))
		require.Equal(t, recovery.Intact, false)
		voteAndCommit(t, store, 100, 100)
	}
}
