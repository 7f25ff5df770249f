package storage_test

import (
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/knownbug"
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

func TestCompleteCopyDiscardsTheNewerLog(t *testing.T) {
	// The first backup holds no index file.
	for _, last := range []protocol.Sequence{1, backupSequence} {
		disk := newFormattedDisk(t)
		store, _ := openStore(t, disk)
		voteAndCommit(t, store, 1, last)
		backup := disk.Clone()
		voteAndCommit(t, store, last+1, leftoverSequence)
		require.NoError(t, store.Close())
		copyFiles(t, disk, backup, backup.ListAll()...)
		store, recovery := openStore(t, disk)
		require.Equal(t, recovery.Intact, false)
		require.Equal(t, store.ListStoredRanges().Max(), last)
	}
}

func TestCopyInterruptedBeforeTheSnapshotsKeepsTheNewerLog(t *testing.T) {
	backup, disk := newBackupAndLaterDisk(t, 0)
	copyFiles(t, disk, backup, slices.DeleteFunc(backup.ListAll(), func(name string) bool { return strings.HasPrefix(name, "snapshots/") })...)
	store, recovery := openStore(t, disk)
	require.Equal(t, recovery.Intact, false)
	requireHistory(t, store, 1, backupSequence)
	knownbug.ExpectFailure(t, "L331", func(t testing.TB) {
		require.Equal(t, store.ListStoredRanges().Max(), leftoverSequence)
	})
}
