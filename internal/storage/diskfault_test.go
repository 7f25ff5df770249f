package storage_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const diskBlockSize = 4096

// faultyDisk gives one file the behavior of Linux on a failing device.
type faultyDisk struct {
	*memoryfs.FileSystem
	name string
	// unreadableOffset starts a disk block whose reads and partial writes fail, or is negative.
	unreadableOffset int64
	// If shouldFailSync, the next sync fails and marks the written bytes clean without storing them.
	shouldFailSync bool
	// dirty and unstored hold the device's bytes where the page cache differs.
	dirty, unstored map[int64]byte
}

func newFaultyDisk(disk *memoryfs.FileSystem, name string) *faultyDisk {
	return &faultyDisk{FileSystem: disk, name: name, unreadableOffset: -diskBlockSize, dirty: map[int64]byte{}}
}

func (d *faultyDisk) OpenReader(name string) (storage.File, error) {
	return d.openFile(name, d.FileSystem.OpenReader)
}

func (d *faultyDisk) OpenWriter(name string) (storage.File, error) {
	return d.openFile(name, d.FileSystem.OpenWriter)
}

func (d *faultyDisk) openFile(name string, open func(string) (storage.File, error)) (storage.File, error) {
	file, err := open(name)
	if err != nil || name != d.name {
		return file, err
	}
	return faultyFile{file, d}, nil
}

func (d *faultyDisk) cutPower(t *testing.T) {
	d.Crash(0)
	require.NoError(t, d.EditFile(d.name, func(data []byte) {
		for offset, value := range d.unstored {
			data[offset] = value
		}
	}))
}

type faultyFile struct {
	storage.File
	disk *faultyDisk
}

func (f faultyFile) isUnreadable(size int, offset int64) bool {
	return offset < f.disk.unreadableOffset+diskBlockSize && offset+int64(size) > f.disk.unreadableOffset
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isUnreadable(len(buffer), offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.disk.unreadableOffset && offset+int64(len(data)) >= f.disk.unreadableOffset+diskBlockSize {
		f.disk.unreadableOffset = -diskBlockSize
	}
	if f.isUnreadable(len(data), offset) {
		return 0, syscall.EIO
	}
	previous := make([]byte, len(data))
	_, _ = f.File.ReadAt(previous, offset)
	for index, value := range previous {
		position := offset + int64(index)
		if _, isDirty := f.disk.dirty[position]; !isDirty && f.disk.shouldFailSync {
			f.disk.dirty[position] = value
		}
		delete(f.disk.unstored, position)
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Sync() error {
	err := f.File.Sync()
	if f.disk.shouldFailSync {
		f.disk.shouldFailSync, f.disk.unstored = false, f.disk.dirty
		return syscall.EIO
	}
	return err
}

func openLargeStore(t *testing.T, disk storage.FileSystem) (*storage.Store, *storage.Recovery) {
	t.Helper()
	store, recovery, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: 32 * diskBlockSize})
	require.NoError(t, err)
	return store, recovery
}

func voteAndCommit(t *testing.T, store *storage.Store, first, last protocol.Sequence) {
	for sequence := first; sequence <= last; sequence++ {
		store.SetRegister(1, fmt.Append(nil, sequence))
		commitRange(t, store, sequence, sequence)
	}
}

// sweepUnreadableBlocks calls check once for each disk block of each file, with that block unreadable.
func sweepUnreadableBlocks(t *testing.T, disk *memoryfs.FileSystem, check func(*testing.T, *faultyDisk)) {
	for _, name := range disk.ListAll() {
		for offset := 0; offset < getWrittenSize(t, disk, name)+diskBlockSize; offset += diskBlockSize {
			faulty := newFaultyDisk(disk.Clone(), name)
			faulty.unreadableOffset = int64(offset)
			t.Run(fmt.Sprint(name, "@", offset), func(t *testing.T) { check(t, faulty) })
		}
	}
}

func TestUnreadableDiskBlockCostsOnlyTheRecordsThatItHeld(t *testing.T) {
	t.Parallel()
	const blockCount, maxBlocksPerDiskBlock = 150, 8
	disk := newFormattedDisk(t)
	store, _ := openLargeStore(t, disk)
	voteAndCommit(t, store, 1, blockCount)
	require.NoError(t, store.Close())
	newest := slices.Max(listSegments(t, disk))
	sweepUnreadableBlocks(t, disk, func(t *testing.T, faulty *faultyDisk) {
		mayHoldLastVote := faulty.name == newest && int(faulty.unreadableOffset) > getWrittenSize(t, disk, newest)-2*diskBlockSize &&
			int(faulty.unreadableOffset) < getWrittenSize(t, disk, newest)
		store, recovery := openLargeStore(t, faulty)
		actual := readModel(t, store, recovery, blockCount)
		if !recovery.Intact && !mayHoldLastVote || recovery.Intact && actual.registers[1] != fmt.Sprint(blockCount) {
			t.Fatalf("Intact is %t with vote %q and damage %q", recovery.Intact, actual.registers[1], recovery.Damage)
		}
		if faulty.name[:4] == "log/" && len(actual.blocks) < blockCount-maxBlocksPerDiskBlock {
			t.Fatalf("%d of %d blocks remain", len(actual.blocks), blockCount)
		}
		voteAndCommit(t, store, blockCount+1, 2*blockCount)
		requireHistory(t, store, blockCount+1, 2*blockCount)
	})
}

func TestUnreadableDiskBlockNeverHidesALostRegister(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openLargeStore(t, disk)
	for index, value := range []string{"old", "new"} {
		store.SetRegister(2, []byte(value))
		voteAndCommit(t, store, protocol.Sequence(20*index+1), protocol.Sequence(20*index+20))
	}
	require.NoError(t, store.Close())
	staleCount := 0
	sweepUnreadableBlocks(t, disk, func(t *testing.T, faulty *faultyDisk) {
		if _, recovery := openLargeStore(t, faulty); string(recovery.Registers[2]) != "new" {
			staleCount++
			require.Equal(t, recovery.Intact, false)
		}
	})
	require.Equal(t, staleCount, 1)
}

func TestUnreadableDiskBlockCostsOnlyTheChunksThatItHeld(t *testing.T) {
	const chunkCount, entriesPerDiskBlock = 150, 64
	manifest := getManifest(1)
	manifest.Chunks = nil
	for seed := range uint64(chunkCount) {
		manifest.Chunks = append(manifest.Chunks, protocol.ChunkRef{Hash: sha256.Sum256(newRandomBytes(seed, 100)), Size: 100})
	}
	saveChunks := func(t *testing.T, disk storage.FileSystem) (missingCount int) {
		store, _ := openStore(t, disk)
		for seed, chunk := range manifest.Chunks {
			if _, err := store.Snapshots().ReadChunk(chunk.Hash); err != nil {
				missingCount++
				require.NoError(t, store.Snapshots().WriteChunk(chunk, newRandomBytes(uint64(seed), 100)))
			}
		}
		require.NoError(t, store.Snapshots().SaveManifest(manifest))
		require.NoError(t, store.Close())
		return missingCount
	}
	disk := newFormattedDisk(t)
	saveChunks(t, disk)
	sweepUnreadableBlocks(t, disk, func(t *testing.T, faulty *faultyDisk) {
		if missingCount := saveChunks(t, faulty); missingCount > entriesPerDiskBlock {
			t.Fatalf("%d chunks are missing, expected at most %d", missingCount, entriesPerDiskBlock)
		}
		require.Equal(t, saveChunks(t, faulty), 0)
	})
}

func TestSnapshotSavedAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	for _, name := range []string{"snapshots/chunks", "snapshots/table"} {
		for _, isRepair := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isRepair=", isRepair), func(t *testing.T) {
				disk := newFaultyDisk(newFormattedDisk(t), name)
				store, _ := openStore(t, disk)
				if isRepair {
					require.NoError(t, saveSnapshot(store.Snapshots(), 1))
					require.NoError(t, disk.EditFile("snapshots/chunks", func(data []byte) { data[0] ^= 1 }))
					_, err := store.Snapshots().ReadChunk(getManifest(1).Chunks[0].Hash)
					require.ErrorIs(t, err, storage.ErrDamaged)
				}
				disk.shouldFailSync = true
				require.ErrorIs(t, saveSnapshot(store.Snapshots(), 2), syscall.EIO)
				disk.Kill()
				store, _ = openStore(t, disk)
				require.NoError(t, saveSnapshot(store.Snapshots(), 2))
				disk.cutPower(t)
				store, _ = openStore(t, disk)
				requireChunks(t, store.Snapshots(), 2)
			})
		}
	}
}

func TestLogRecoveredAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("isDamaged=", isDamaged), func(t *testing.T) {
			disk := newFaultyDisk(newFormattedDisk(t), "log/0000000002.log")
			store, _ := openLargeStore(t, disk)
			store.SetRegister(1, newRandomBytes(1, 1000))
			voteAndCommit(t, store, 1, 5)
			disk.shouldFailSync = true
			store.AppendBlock(getChainBlock(7))
			require.ErrorIs(t, store.Sync(), syscall.EIO)
			disk.Kill()
			if isDamaged {
				require.NoError(t, disk.EditFile(disk.name, func(data []byte) { data[700] ^= 1 }))
			}
			_, recovery := openLargeStore(t, disk)
			require.Equal(t, len(recovery.Uncommitted), 1)
			disk.cutPower(t)
			_, recovery = openLargeStore(t, disk)
			require.Equal(t, len(recovery.Uncommitted), 1)
			require.Equal(t, recovery.Intact, true)
		})
	}
}
