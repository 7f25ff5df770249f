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

// saveCheckpoint writes only the chunks that the store lacks, as a replica does.
func saveCheckpoint(snapshots *storage.Snapshots, sequence protocol.Sequence) error {
	for _, chunk := range getChunks(sequence) {
		if ref := protocol.NewChunkRef(chunk, false); !snapshots.HasChunk(ref.Hash) {
			if err := snapshots.WriteChunk(ref, chunk); err != nil {
				return err
			}
		}
	}
	return snapshots.SaveManifest(getManifest(sequence))
}

// sweepSnapshotDamage calls check with an open store whose only snapshot, at sequence 55, has a damaged file.
func sweepSnapshotDamage(t *testing.T, check func(*testing.T, *memoryfs.FileSystem, *storage.Store)) {
	original := newMixedLog(t, testSegmentSize)
	names, err := original.List("snapshots")
	require.NoError(t, err)
	for kind, damageFile := range map[string]func(*memoryfs.FileSystem, string) error{
		"removed":   (*memoryfs.FileSystem).Remove,
		"truncated": func(disk *memoryfs.FileSystem, name string) error { return disk.Truncate(name, 0) },
		"flipped": func(disk *memoryfs.FileSystem, name string) error {
			return disk.EditFile(name, func(data []byte) { data[30] ^= 1 })
		},
	} {
		for _, name := range names {
			t.Run(kind+" "+name, func(t *testing.T) {
				disk := original.Clone()
				store, _ := openStore(t, disk)
				require.NoError(t, damageFile(disk, "snapshots/"+name))
				check(t, disk, store)
			})
		}
	}
}

func TestNewSnapshotInheritsNoDamage(t *testing.T) {
	sweepSnapshotDamage(t, func(t *testing.T, disk *memoryfs.FileSystem, store *storage.Store) {
		require.NoError(t, saveCheckpoint(store.Snapshots(), 58))
		disk.Crash(0)
		store, _ = openStore(t, disk)
		requireChunks(t, store.Snapshots(), 58)
	})
}

func TestSnapshotAfterRetainGoesToNoDeletedFile(t *testing.T) {
	for _, name := range []string{"snapshots/chunks", "snapshots/table"} {
		t.Run(name, func(t *testing.T) {
			disk := newMixedLog(t, testSegmentSize)
			store, _ := openStore(t, disk)
			require.NoError(t, saveCheckpoint(store.Snapshots(), 57))
			require.NoError(t, store.Snapshots().Retain([]*protocol.Manifest{getManifest(57)}))
			require.NoError(t, disk.Remove(name))
			require.NoError(t, saveCheckpoint(store.Snapshots(), 58))
			disk.Crash(0)
			store, _ = openStore(t, disk)
			requireChunks(t, store.Snapshots(), 58)
		})
	}
}

func TestPruneNeedsAReadableSnapshot(t *testing.T) {
	sweepSnapshotDamage(t, func(t *testing.T, _ *memoryfs.FileSystem, store *storage.Store) {
		_, err := store.Prune(50)
		require.ErrorContains(t, err, "cannot prune through sequence 50")
		requireHistory(t, store, 1, mixedLogLength)
		require.NoError(t, saveCheckpoint(store.Snapshots(), 58))
		_, err = store.Prune(50)
		require.NoError(t, err)
	})
}

func TestScrubRequestsTheRepairOfADamagedSnapshot(t *testing.T) {
	sweepSnapshotDamage(t, func(t *testing.T, _ *memoryfs.FileSystem, store *storage.Store) {
		for _, isDamaged := range []bool{true, false} {
			for pass := new(storage.SnapshotScrub); !pass.IsDone(); {
				store.ScrubSnapshots(pass, 1)
			}
			require.Equal(t, store.Snapshots().TakeRepairRequest(), isDamaged)
			require.NoError(t, saveCheckpoint(store.Snapshots(), 55))
		}
	})
}

func TestReadErrorErasesNoSnapshot(t *testing.T) {
	for _, suffix := range []string{"snapshots/table", "snapshots/chunks"} {
		t.Run(suffix, func(t *testing.T) {
			disk := newMixedLog(t, testSegmentSize)
			store, _ := openStore(t, failReads(disk, &suffix))
			for _, chunk := range getManifest(55).Chunks {
				_, _ = store.Snapshots().ReadChunk(chunk.Hash)
			}
			require.NoError(t, saveCheckpoint(store.Snapshots(), 30))
			require.NoError(t, store.Close())
			store, _ = openStore(t, disk)
			requireChunks(t, store.Snapshots(), 55)
			requireChunks(t, store.Snapshots(), 30)
		})
	}
}

func TestEntriesThatWereUnreadableDisplaceNoNewerSnapshot(t *testing.T) {
	disk, suffix := newMixedLog(t, testSegmentSize), "snapshots/table"
	store, _ := openStore(t, failReads(disk, &suffix))
	require.NoError(t, saveCheckpoint(store.Snapshots(), 58))
	// This interrupted checkpoint overwrites the pages of snapshot 55, which shares a chunk with 58.
	require.NoError(t, writeChunks(store.Snapshots(), 59))
	require.NoError(t, store.Close())
	store, _ = openStore(t, disk)
	requireChunks(t, store.Snapshots(), 58)
}

func TestNoFailedCallOfAScrubCheckpointAndPruneLeavesTheLogWithoutASnapshot(t *testing.T) {
	original := newFormattedDisk(t)
	store, _ := openStore(t, original)
	commitRange(t, store, 1, 10)
	require.NoError(t, saveSnapshot(store.Snapshots(), 5))
	require.NoError(t, store.Close())
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		disk := original.Clone()
		if store, _, err := storage.Open(faultfs.Wrap(disk, fault.FailCall), testIdentity, storage.Options{SegmentSize: testSegmentSize}); err == nil {
			store.ScrubSnapshots(new(storage.SnapshotScrub), 1<<30)
			if saveCheckpoint(store.Snapshots(), 8) == nil {
				_ = store.Snapshots().Retain([]*protocol.Manifest{getManifest(8)})
			}
			_, _ = store.Prune(store.PruneLimit())
		}
		killed := disk.Clone()
		disk.Crash(uint64(fault.CallIndex))
		for _, stopped := range []*memoryfs.FileSystem{killed, disk} {
			store, _ := openStore(t, stopped)
			newest := slices.Max(listSnapshotSequences(store.Snapshots()))
			requireChunks(t, store.Snapshots(), newest)
			requireHistory(t, store, newest, 10)
		}
	})
}

// removeClusterTags gives the chunk table the format of release 7ebecb2.
func removeClusterTags(t *testing.T, disk *memoryfs.FileSystem) {
	const entrySize, tagOffset, checksumOffset = 64, 49, 60
	require.NoError(t, disk.EditFile("snapshots/table", func(data []byte) {
		for slot := range len(data) / entrySize {
			entry := data[slot*entrySize:][:checksumOffset]
			clear(entry[tagOffset:])
			storage.AppendChecksum(uint32(slot), entry)
		}
	}))
}

func TestSnapshotOfAnotherClusterIsNeverListed(t *testing.T) {
	for _, hasTags := range []bool{true, false} {
		for _, sequence := range []protocol.Sequence{40, 2 * mixedLogLength} {
			foreignDisk, manifest := memoryfs.New(), getManifest(sequence)
			manifest.Block = newBlock(7, sequence).Block
			foreign, _, err := storage.Open(foreignDisk, storage.Identity{ClusterID: protocol.Hash{9}}, storage.Options{SegmentSize: testSegmentSize})
			require.NoError(t, err)
			require.NoError(t, writeChunks(foreign.Snapshots(), sequence))
			require.NoError(t, foreign.Snapshots().SaveManifest(manifest))
			if !hasTags {
				removeClusterTags(t, foreignDisk)
			}
			disk := newMixedLog(t, testSegmentSize)
			names, err := foreignDisk.List("snapshots")
			require.NoError(t, err)
			for _, name := range names {
				copyFiles(t, disk, foreignDisk, "snapshots/"+name)
			}
			store, _, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: testSegmentSize})
			if hasTags || sequence <= mixedLogLength {
				require.ErrorContains(t, err, "belongs to another cluster")
				continue
			}
			require.NoError(t, err)
			require.Equal(t, slices.Contains(listSnapshotSequences(store.Snapshots()), sequence), false)
		}
	}
}

func TestLogConfirmsASnapshotWithoutTags(t *testing.T) {
	disk := newMixedLog(t, testSegmentSize)
	removeClusterTags(t, disk)
	store, _ := openStore(t, disk)
	require.Equal(t, store.PruneLimit(), 54)
	requireChunks(t, store.Snapshots(), 55)
}

func TestPruneAcceptsUntaggedSnapshotsThatWereSavedAfterItsStart(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	voteAndCommit(t, store, 1, 10)
	require.NoError(t, saveSnapshot(store.Snapshots(), 10))
	pruner, _, err := storage.OpenReadOnly(disk, testIdentity)
	require.NoError(t, err)
	earlierNames := disk.ListAll()
	voteAndCommit(t, store, 11, 20)
	require.NoError(t, saveSnapshot(store.Snapshots(), 20))
	for _, name := range earlierNames {
		if strings.Contains(name, "manifest") {
			require.NoError(t, disk.Remove(name))
		}
	}
	removeClusterTags(t, disk)
	_, err = pruner.Prune(5)
	require.NoError(t, err)
	require.Equal(t, pruner.PrunedThrough(), 5)
}
