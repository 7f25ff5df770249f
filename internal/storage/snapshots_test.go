package storage_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

// getChunks returns the chunks of the snapshot at sequence. The first is in every snapshot.
func getChunks(sequence protocol.Sequence) [][]byte {
	seed := uint64(sequence) * 10
	return [][]byte{newRandomBytes(0, 5000), newRandomBytes(seed+1, int(seed*97%9000)+8), newRandomBytes(seed+2, 100), {}}
}

func getManifest(sequence protocol.Sequence) *protocol.Manifest {
	manifest := &protocol.Manifest{Block: getChainBlock(sequence).Block}
	for _, chunk := range getChunks(sequence) {
		manifest.Chunks = append(manifest.Chunks, protocol.ChunkRef{Hash: sha256.Sum256(chunk), Size: uint32(len(chunk))})
	}
	return manifest
}

func writeChunks(snapshots *storage.Snapshots, sequence protocol.Sequence) error {
	for _, chunk := range getChunks(sequence) {
		if err := snapshots.WriteChunk(protocol.NewChunkRef(chunk, false), chunk); err != nil {
			return err
		}
	}
	return nil
}

func saveSnapshot(snapshots *storage.Snapshots, sequence protocol.Sequence) error {
	if err := writeChunks(snapshots, sequence); err != nil {
		return err
	}
	return snapshots.SaveManifest(getManifest(sequence))
}

func requireChunks(t *testing.T, snapshots *storage.Snapshots, sequence protocol.Sequence) {
	t.Helper()
	for index, expected := range getChunks(sequence) {
		actual, err := snapshots.ReadChunk(sha256.Sum256(expected))
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("chunk %d of snapshot %d differs or fails: %v", index, sequence, err)
		}
	}
}

func listSnapshotSequences(snapshots *storage.Snapshots) (sequences []protocol.Sequence) {
	for _, manifest := range snapshots.ListManifests() {
		sequences = append(sequences, manifest.Block.Sequence)
	}
	return sequences
}

func TestListedSnapshotsSurviveCrashes(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			disk, random := newFormattedDisk(t), rand.New(rand.NewPCG(seed, 0))
			var lastSaved protocol.Sequence
			for range 15 {
				store, _ := openStore(t, disk)
				snapshots := store.Snapshots()
				listed := listSnapshotSequences(snapshots)
				if lastSaved > 0 && !slices.Contains(listed, lastSaved) {
					t.Fatalf("snapshots are %v, expected them to include %d", listed, lastSaved)
				}
				for _, sequence := range listed {
					requireChunks(t, snapshots, sequence)
				}
				disk.FailAfter(random.IntN(70), syscall.ENOSPC)
				var err error
				for err == nil {
					if err = saveSnapshot(snapshots, lastSaved+1); err == nil {
						lastSaved++
						requireChunks(t, snapshots, lastSaved)
						err = snapshots.Retain([]*protocol.Manifest{getManifest(lastSaved)})
					}
				}
				disk.FailAfter(0, nil)
				require.ErrorIs(t, snapshots.Retain(nil), syscall.ENOSPC)
				if disk.Kill(); random.IntN(3) > 0 {
					disk.Crash(random.Uint64())
				}
			}
		})
	}
}

func TestDroppedChunksFreeTheirSpace(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	for sequence := protocol.Sequence(1); sequence <= 200; sequence++ {
		require.NoError(t, saveSnapshot(store.Snapshots(), sequence))
		if sequence%7 == 0 {
			disk.Crash(uint64(sequence))
			store, _ = openStore(t, disk)
		}
		require.NoError(t, store.Snapshots().Retain([]*protocol.Manifest{getManifest(sequence)}))
	}
	// Two snapshots share 3 pages and have at most 4 each of their own. Fragmentation may add 4.
	if size, limit := getWrittenSize(t, disk, "snapshots/chunks"), (3+2*4+4)*4096; size > limit {
		t.Fatalf("chunk file has %d bytes, expected at most %d", size, limit)
	}
}

func TestChunksOfInterruptedTransferAreReused(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	require.NoError(t, saveSnapshot(store.Snapshots(), 10))
	require.NoError(t, saveSnapshot(store.Snapshots(), 9))
	require.NoError(t, writeChunks(store.Snapshots(), 11))
	disk.Kill()
	store, _ = openStore(t, disk)
	snapshots := store.Snapshots()
	if listed := listSnapshotSequences(snapshots); !slices.Equal(listed, []protocol.Sequence{10, 9}) {
		t.Fatalf("snapshots are %v, expected 10 and 9", listed)
	}
	require.NoError(t, snapshots.Retain([]*protocol.Manifest{getManifest(11)}))
	requireChunks(t, snapshots, 11)
	require.ErrorIs(t, snapshots.SaveManifest(getManifest(10)), storage.ErrNotFound)
	require.NoError(t, snapshots.SaveManifest(getManifest(11)))
}

func TestDamagedSnapshotIsForgottenAndRewritten(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	require.NoError(t, saveSnapshot(store.Snapshots(), 1))
	hash := getManifest(1).Chunks[0].Hash
	for _, name := range disk.ListAll() {
		if !strings.HasPrefix(name, "snapshots/") {
			continue
		}
		damaged := disk.Clone()
		require.NoError(t, damaged.EditFile(name, func(data []byte) { data[30] ^= 1 }))
		store, recovery := openStore(t, damaged)
		_, err := store.Snapshots().ReadChunk(hash)
		if isUsable := err == nil && len(store.Snapshots().ListManifests()) > 0; isUsable || !recovery.Intact {
			t.Fatalf("after a flip in %s, the snapshot is usable (%t) or the log is not intact", name, isUsable)
		}
		require.NoError(t, saveSnapshot(store.Snapshots(), 1))
		damaged.Crash(0)
		store, _ = openStore(t, damaged)
		requireChunks(t, store.Snapshots(), 1)
	}
}
