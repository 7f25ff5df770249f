package storage_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const mixedLogLength = 60

// newMixedLog returns a log with a snapshot, whose segments mix backfilled blocks with new ones. Each new block is
// appended two commits ahead, so some are in an earlier segment than their commit.
func newMixedLog(t *testing.T, segmentSize int) *memoryfs.FileSystem {
	disk := newFormattedDisk(t)
	store, _, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: segmentSize})
	require.NoError(t, err)
	for sequence := protocol.Sequence(21); sequence <= mixedLogLength; sequence++ {
		store.AppendBlock(getChainBlock(sequence + 2))
		if old := 41 - min(sequence, 41); old > 0 {
			store.AppendHistory(getChainBlock(old), getResults(old))
		}
		voteAndCommit(t, store, sequence, sequence)
	}
	require.NoError(t, saveSnapshot(store.Snapshots(), 55))
	require.NoError(t, store.Close())
	return disk
}

func TestNoFailedCallOfAPruneLosesAnUnprunedBlock(t *testing.T) {
	for name, segmentSize := range map[string]int{"whole segments": testSegmentSize, "holes": 6 * testSegmentSize} {
		t.Run(name, func(t *testing.T) {
			const prunedThrough = 33
			original := newMixedLog(t, segmentSize)
			faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
				disk := original.Clone()
				pruner, _, err := storage.OpenReadOnly(faultfs.Wrap(disk, fault.FailCall), testIdentity)
				if err == nil {
					_, err = pruner.PruneRanges(storage.NewRange(3, prunedThrough))
				}
				disk.Crash(uint64(fault.CallIndex))
				store, recovery := openStore(t, disk)
				require.Equal(t, recovery.Intact, true)
				requireHistory(t, store, 1, 2)
				requireHistory(t, store, prunedThrough+1, mixedLogLength)
				if err == nil {
					require.Equal(t, store.ListPrunedRanges().Max(), prunedThrough)
				}
			})
		})
	}
}

func TestNoFailedCallOfAStartLosesOldHistoryOrASnapshot(t *testing.T) {
	original := newMixedLog(t, testSegmentSize)
	for name, start := range map[string]func(*testing.T, storage.FileSystem){
		"open": func(_ *testing.T, disk storage.FileSystem) {
			_, _, _ = storage.Open(disk, testIdentity, storage.Options{SegmentSize: testSegmentSize})
		},
		"format": func(t *testing.T, disk storage.FileSystem) {
			require.Equal(t, storage.Format(disk, testIdentity) != nil, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
				disk := original.Clone()
				start(t, faultfs.Wrap(disk, fault.FailCall))
				disk.Crash(uint64(fault.CallIndex))
				store, recovery := openStore(t, disk)
				requireHistory(t, store, 1, mixedLogLength)
				requireChunks(t, store.Snapshots(), 55)
				require.Equal(t, len(store.Snapshots().ListManifests()), 1)
				require.Equal(t, len(recovery.Uncommitted), 2)
				require.Equal(t, recovery.Intact, true)
			})
		})
	}
}

func TestNoFailedCallOfACheckpointLeavesTheStoreWithoutASnapshot(t *testing.T) {
	original := newMixedLog(t, testSegmentSize)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		disk := original.Clone()
		store, _, err := storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize})
		if err == nil {
			err = saveSnapshot(store.Snapshots(), 58)
		}
		if err == nil {
			_ = store.Snapshots().Retain(store.Snapshots().ListManifests()[:1])
		}
		disk.Crash(uint64(fault.CallIndex))
		store, _ = openStore(t, disk)
		manifests := store.Snapshots().ListManifests()
		if len(manifests) == 0 || err == nil && manifests[0].Block.Sequence != 58 {
			t.Fatalf("saving returned %v and the store has %d manifests, expected the last saved one", err, len(manifests))
		}
		requireChunks(t, store.Snapshots(), manifests[0].Block.Sequence)
	})
}

func TestDamagedPruneMarkDeletesNothing(t *testing.T) {
	const prunedThrough = 10
	original := newMixedLog(t, testSegmentSize)
	store, _ := openStore(t, original)
	_, err := store.Prune(prunedThrough)
	require.NoError(t, err)
	for bitIndex := range 8 * getWrittenSize(t, original, "pruned") {
		disk := original.Clone()
		require.NoError(t, disk.EditFile("pruned", func(data []byte) { data[bitIndex/8] ^= 1 << (bitIndex % 8) }))
		store, _ := openStore(t, disk)
		_, err := store.Prune(prunedThrough)
		require.NoError(t, err)
		requireHistory(t, store, prunedThrough+1, mixedLogLength)
	}
}

// A restore of an old backup over an existing directory leaves such segments.
func TestPruneKeepsTheOpenSegmentBesideSegmentsWithHigherNumbers(t *testing.T) {
	disk := newMixedLog(t, 32*testSegmentSize)
	for _, name := range []string{"log/0000000900.log", "log/0000000901.log"} {
		_, err := disk.OpenWriter(name)
		require.NoError(t, err)
	}
	store, _ := openStore(t, disk)
	last := protocol.Sequence(mixedLogLength)
	pruner, _, err := storage.OpenReadOnly(faultfs.Wrap(disk, func(operation faultfs.Operation, _ string) error {
		if operation == faultfs.Write {
			last++
			commitRange(t, store, last, last)
		}
		return nil
	}), testIdentity)
	require.NoError(t, err)
	_, err = pruner.Prune(50)
	require.NoError(t, err)
	requireHistory(t, store, 51, last)
}

// failReads fails the reads of the files whose name has *suffix, unless that is empty.
func failReads(disk storage.FileSystem, suffix *string) storage.FileSystem {
	return faultfs.Wrap(disk, func(operation faultfs.Operation, name string) error {
		if operation == faultfs.Read && *suffix != "" && strings.HasSuffix(name, *suffix) {
			return syscall.EIO
		}
		return nil
	})
}

func TestUnreadableSegmentIsReportedAndDeletedOnceItCanHoldNothingElse(t *testing.T) {
	disk, unreadableName := newFormattedDisk(t), ""
	store, _ := openStore(t, failReads(disk, &unreadableName))
	commitRange(t, store, 1, 100)
	require.NoError(t, saveSnapshot(store.Snapshots(), 90))
	unreadableName = listSegments(t, disk)[1]
	_, err := store.Prune(1)
	require.ErrorContains(t, err, unreadableName)
	require.Equal(t, slices.Contains(listSegments(t, disk), unreadableName), true)
	_, err = store.Prune(50)
	require.NoError(t, err)
	require.Equal(t, slices.Contains(listSegments(t, disk), unreadableName), false)
}

func TestHistoryThatWasUnreadableReturnsAfterARestart(t *testing.T) {
	for _, suffix := range []string{".log", ".index"} {
		disk, failingSuffix := newMixedLog(t, testSegmentSize), ""
		store, _ := openStore(t, failReads(disk, &failingSuffix))
		failingSuffix = suffix
		store.Scrub(1, 1<<30)
		require.Equal(t, store.ListGaps(mixedLogLength).Contains(1), true)
		failingSuffix = ""
		commitRange(t, store, mixedLogLength+1, 100)
		disk.Crash(0)
		store, _ = openStore(t, disk)
		requireHistory(t, store, 1, 100)
	}
}

func TestStartKeepsAManifestThatItCannotRead(t *testing.T) {
	disk := newMixedLog(t, testSegmentSize)
	openStore(t, failReads(disk, new(".manifest")))
	disk.Crash(0)
	store, _ := openStore(t, disk)
	require.Equal(t, len(store.Snapshots().ListManifests()), 1)
}
