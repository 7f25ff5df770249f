package storage_test

import (
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestCopyInterruptedBeforeTheIndexKeepsTheNewerLog(t *testing.T) {
	backup, original := newBackupAndLaterDisk(t, 0)
	copyFiles(t, original, backup, append(listSegments(t, backup), "head")...)
	// The copy has overwritten the blocks at the end of the backup's newest segment.
	store, _ := openStore(t, original.Clone())
	gaps := store.ListGaps(leftoverSequence)
	require.Equal(t, len(gaps) == 1 && gaps.Min() == backupSequence+1 && gaps.Count() <= 5, true)

	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		disk := original.Clone()
		_, _, _ = storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize})
		disk.Crash(uint64(fault.CallIndex))
		store, recovery := openStore(t, disk)
		require.Equal(t, recovery.Intact, false)
		requireHistory(t, store, 1, backupSequence)
		requireHistory(t, store, gaps.Max()+1, leftoverSequence)

		voteAndCommit(t, store, leftoverSequence+1, leftoverSequence+1)
		require.NoError(t, store.Close())
		_, recovery = openStore(t, disk)
		requireLastVote(t, recovery, leftoverSequence+1)
	})
}

// requireReadableHistory checks that every sequence that store lists reads back unchanged, and returns those sequences.
func requireReadableHistory(t *testing.T, store *storage.Store) storage.Ranges {
	t.Helper()
	stored := store.ListStoredRanges()
	for first, last := range stored.All() {
		requireHistory(t, store, first, last)
	}
	return stored
}

// requireNewerLogKept checks that disk holds expected, except for the blocks of one overwritten segment, also after a restart.
func requireNewerLogKept(t *testing.T, disk *memoryfs.FileSystem, expected storage.Ranges, maxGapCount uint64) {
	t.Helper()
	for range 2 {
		store, recovery := openStore(t, disk)
		if gaps := expected.Subtract(requireReadableHistory(t, store)); gaps.Count() > maxGapCount || recovery.LastCommitted != expected.Max() {
			t.Fatalf("the gaps are %v with commit %d, expected at most %d sequences with commit %d", gaps, recovery.LastCommitted, maxGapCount, expected.Max())
		}
		require.NoError(t, store.Close())
	}
}

// maxSegmentBlocks bounds the number of test blocks that have a record in one segment.
const maxSegmentBlocks = 5

func TestCopyInterruptedAfterAnyFileKeepsTheNewerLog(t *testing.T) {
	// The first backup holds no index file, and the index files of the last log begin within it.
	for _, test := range []struct{ first, backupLast protocol.Sequence }{{1, 1}, {1, backupSequence}, {1, 30}, {1<<16 - 30, 1<<16 - 20}} {
		original, last := newFormattedDisk(t), test.first+leftoverSequence
		store, _ := openStore(t, original)
		voteAndCommit(t, store, test.first, test.backupLast)
		backup := original.Clone()
		voteAndCommit(t, store, test.backupLast+1, last)
		require.NoError(t, store.Close())
		// A segment that was full at the backup is unchanged, so its copy overwrites no vote.
		lastSegment := slices.Max(listSegments(t, backup))
		hasSegmentGrown := !slices.Equal(readDiskFile(t, backup, lastSegment), readDiskFile(t, original, lastSegment))
		// head, index and log are in the order in which rsync copies them.
		names := slices.Sorted(slices.Values(backup.ListAll()))
		for index, name := range names {
			copyFiles(t, original, backup, name)
			isLogOverwritten := hasSegmentGrown && index >= slices.Index(names, lastSegment)
			_, recovery := openStore(t, original.Clone())
			require.Equal(t, recovery.Intact, !isLogOverwritten)
			var maxGapCount uint64
			if recovery.Intact {
				requireLastVote(t, recovery, last)
			} else {
				maxGapCount = maxSegmentBlocks
			}
			disk := original.Clone()
			requireNewerLogKept(t, disk, storage.NewRange(test.first, last), maxGapCount)
			store, _ = openStore(t, disk)
			requireHistory(t, store, test.first, test.backupLast)
		}
	}
}

func TestNoFailedCallOfAStartLosesReindexedBlocks(t *testing.T) {
	for _, skippedPrefix := range []string{"log/", "snapshots/"} {
		backup, original := newBackupAndLaterDisk(t, 0)
		copyFiles(t, original, backup, slices.DeleteFunc(backup.ListAll(), func(name string) bool { return strings.HasPrefix(name, skippedPrefix) })...)
		store, _ := openStore(t, original.Clone())
		expected := store.ListStoredRanges()
		require.Equal(t, expected.Count() >= leftoverSequence-maxSegmentBlocks, true)
		faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
			disk := original.Clone()
			_, _, _ = storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize})
			disk.Crash(uint64(fault.CallIndex))
			requireNewerLogKept(t, disk, expected, 0)
		})
	}
}

// copyAllButHead leaves what cp -a does if it stops in the snapshots: it copies log/ and index/ first, and head last.
func copyAllButHead(t *testing.T, target, backup *memoryfs.FileSystem) {
	t.Helper()
	copyFiles(t, target, backup, slices.DeleteFunc(backup.ListAll(), func(name string) bool { return name == "head" })...)
}

func TestCopyInterruptedBeforeTheHeadKeepsTheNewerLog(t *testing.T) {
	backup, disk := newBackupAndLaterDisk(t, 0)
	copyAllButHead(t, disk, backup)
	requireNewerLogKept(t, disk, storage.NewRange(1, leftoverSequence), maxSegmentBlocks)
	store, recovery := openStore(t, disk)
	requireLastVote(t, recovery, leftoverSequence)
	require.Equal(t, len(recovery.Damage), 0)

	// The copy can be repeated after the replica has run.
	store.Scrub(1, 1<<30)
	voteAndCommit(t, store, leftoverSequence+1, 2*leftoverSequence)
	require.NoError(t, store.Close())
	copyFiles(t, disk, backup, backup.ListAll()...)
	requireNewerLogKept(t, disk, storage.NewRange(1, 2*leftoverSequence), maxSegmentBlocks)
}

func TestRepeatedCopyRestoresBlocksThatSummariesRecordAsAGap(t *testing.T) {
	const indexName = "index/00000000000000000000.index"
	backup, disk := newBackupAndLaterDisk(t, 0)
	// The file keeps its size, so a start does not notice the missing entries.
	backupSize := len(readDiskFile(t, backup, indexName))
	require.NoError(t, disk.EditFile(indexName, func(data []byte) { clear(data[backupSize:]) }))
	store, _ := openStore(t, disk)
	store.Scrub(1, 1<<30)
	require.Equal(t, store.ListGaps(leftoverSequence).Count() > maxSegmentBlocks, true)
	voteAndCommit(t, store, leftoverSequence+1, 2*leftoverSequence)
	require.NoError(t, store.Close())
	copyFiles(t, disk, backup, backup.ListAll()...)
	requireNewerLogKept(t, disk, storage.NewRange(1, 2*leftoverSequence), maxSegmentBlocks)
}

func TestNoFailedCallOfAStartHidesAShortIndexFile(t *testing.T) {
	backup, original := newBackupAndLaterDisk(t, 0)
	copyAllButHead(t, original, backup)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		disk := original.Clone()
		_, _, _ = storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize})
		disk.Crash(uint64(fault.CallIndex))
		store, recovery := openStore(t, disk)
		requireLastVote(t, recovery, leftoverSequence)
		requireHistory(t, store, 1, backupSequence)
		requireHistory(t, store, backupSequence+maxSegmentBlocks+1, leftoverSequence)
	})
}

func TestShortIndexFileBeforeACompleteOneIsRebuilt(t *testing.T) {
	const first, backupLast, last = 1<<16 - 40, 1<<16 - 30, 1<<16 + 20
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	voteAndCommit(t, store, first, backupLast)
	backup := disk.Clone()
	voteAndCommit(t, store, backupLast+1, last)
	require.NoError(t, store.Close())
	copyAllButHead(t, disk, backup)
	requireNewerLogKept(t, disk, storage.NewRange(first, last), maxSegmentBlocks)
}

func TestShortIndexFileOfAPrunedLogIsRebuilt(t *testing.T) {
	backup, disk := newBackupAndLaterDisk(t, 40)
	copyAllButHead(t, disk, backup)
	reader, _, err := storage.OpenReadOnly(disk, testIdentity)
	require.NoError(t, err)
	requireHistory(t, reader, 41, leftoverSequence)
	requireNewerLogKept(t, disk, storage.NewRange(41, leftoverSequence), 0)
}

func TestScrubFindsBlocksFreedAfterThePruneMarkOfABackup(t *testing.T) {
	_, disk := newBackupAndLaterDisk(t, 20)
	backup := disk.Clone()
	store, _ := openStore(t, disk)
	_, err := store.Prune(40)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	copyFiles(t, disk, backup, "pruned")
	store, recovery := openStore(t, disk)
	requireLastVote(t, recovery, leftoverSequence)
	store.Scrub(1, 1<<30)
	require.Equal(t, store.ListGaps(leftoverSequence).Min(), 21)
	requireReadableHistory(t, store)
	requireHistory(t, store, 41, leftoverSequence)
}

func TestCopyOverAPrunedLogKeepsTheBlocksOfBoth(t *testing.T) {
	backup, disk := newBackupAndLaterDisk(t, 40)
	copyFiles(t, disk, backup, backup.ListAll()...)
	// A backup of a pruned log replaces the mark.
	require.NoError(t, disk.Remove("pruned"))
	requireNewerLogKept(t, disk, storage.NewRange(1, backupSequence).Union(storage.NewRange(41, leftoverSequence)), 0)
}

func TestCopyBringsBackBlocksThatTheNewerLogHasLost(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	voteAndCommit(t, store, 1, 22)
	backup := disk.Clone()
	require.NoError(t, disk.Remove(listSegments(t, disk)[1]))
	store.Scrub(1, 1<<30)
	require.Equal(t, store.ListGaps(22).Min(), 1)
	voteAndCommit(t, store, 23, leftoverSequence)
	require.NoError(t, store.Close())
	copyFiles(t, disk, backup, backup.ListAll()...)
	store, _ = openStore(t, disk)
	requireHistory(t, store, 1, 22)
	require.Equal(t, requireReadableHistory(t, store).Max(), leftoverSequence)
}

func TestCopyOverAnEmptiedDirectoryKeepsTheNewerSegments(t *testing.T) {
	backup, _ := newBackupAndLaterDisk(t, 0)
	disk := memoryfs.New()
	require.NoError(t, storage.Format(saltedFileSystem{disk}, testIdentity))
	store, _ := openStore(t, disk)
	voteAndCommit(t, store, 1, leftoverSequence)
	require.NoError(t, store.Close())
	copyFiles(t, disk, backup, backup.ListAll()...)
	requireNewerLogKept(t, disk, storage.NewRange(backupSequence+1, leftoverSequence), maxSegmentBlocks)
	_, recovery := openStore(t, disk)
	require.Equal(t, recovery.Intact, false)
}

// saltedFileSystem gives a new log another salt than memoryfs does.
type saltedFileSystem struct{ *memoryfs.FileSystem }

func (f saltedFileSystem) NewSalt() uint32 { return ^f.FileSystem.NewSalt() }
