package storage_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDirectoryKeepsStateAcrossRestart(t *testing.T) {
	directory := storage.NewDirectory(filepath.Join(t.TempDir(), "replica", "data"))
	require.NoError(t, storage.Format(directory, testIdentity))
	store, _ := openStore(t, directory)
	store.SetRegister(7, []byte("vote"))
	store.AppendBlock(newBlock(3, 42, 10))
	store.AppendBlock(newBlock(2, 41, 10))
	commitRange(t, store, 1, 40)
	_, _, err := storage.Open(directory, testIdentity, storage.Options{})
	require.ErrorIs(t, err, storage.ErrLocked)
	require.NoError(t, store.Close())

	store, recovery := openStore(t, directory)
	defer store.Close()
	if !recovery.Intact || recovery.LastCommitted != 40 || string(recovery.Registers[7]) != "vote" {
		t.Fatalf("recovery is %+v, expected an intact log through 40 with register 7", recovery)
	}
	if len(recovery.Uncommitted) != 2 || !isEncodingEqual(recovery.Uncommitted[0], newBlock(2, 41, 10)) {
		t.Fatalf("%d uncommitted blocks, expected 41 and 42 in order", len(recovery.Uncommitted))
	}
	requireHistory(t, store, 1, 40)
	requireGap(t, store, 40, 0, 0)
	header, err := store.ReadHeader(5)
	require.NoError(t, err)
	batches, err := store.ReadBatches(5)
	require.NoError(t, err)
	certificate, err := store.ReadCertificate(5)
	require.NoError(t, err)
	expected := getChainBlock(5)
	if header.Hash != expected.Block.Hash || !bytes.Equal(batches[1], expected.Batches[1].Encoded) || certificate.Block != header.ID() {
		t.Fatal("header, batches or certificate of block 5 differ from what was written")
	}
	_, err = store.ReadHeader(41)
	require.ErrorIs(t, err, storage.ErrNotFound)
}

func TestLossIsReportedUntilSync(t *testing.T) {
	disk := memoryfs.New()
	for attempt, expectedIntact := range []bool{false, false, false, true} {
		store, recovery := openStore(t, disk)
		if recovery.Intact != expectedIntact {
			t.Fatalf("Intact is %t at start %d, expected %t", recovery.Intact, attempt, expectedIntact)
		}
		store.SetRegister(1, make([]byte, 2*testSegmentSize))
		require.NoError(t, [...]func() error{store.Flush, store.Close, store.Sync, store.Close}[attempt]())
		disk.Crash(uint64(attempt))
	}
}

func TestOpenRefusesForeignDirectory(t *testing.T) {
	for _, hasHead := range []bool{true, false} {
		disk := newFormattedDisk(t)
		if !hasHead {
			require.NoError(t, disk.Remove("head"))
		}
		_, _, err := storage.Open(disk, storage.Identity{ClusterID: testIdentity.ClusterID, Replica: 3}, storage.Options{})
		require.ErrorContains(t, err, "belongs to replica 2, expected replica 3")
		_, _, err = storage.Open(disk, storage.Identity{Replica: 2}, storage.Options{})
		require.ErrorContains(t, err, "belongs to cluster 01")
		require.ErrorContains(t, storage.Format(disk, testIdentity), "already holds a log")
	}
}

func newDiskOfFormat(t *testing.T, version uint32) *memoryfs.FileSystem {
	disk := newFormattedDisk(t)
	require.NoError(t, disk.EditFile("head", func(data []byte) {
		binary.BigEndian.PutUint32(data[14:], version)
		binary.BigEndian.PutUint32(data[60:], crc32.Checksum(data[:60], crc32.MakeTable(crc32.Castagnoli)))
	}))
	return disk
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	_, _, err := storage.Open(newDiskOfFormat(t, storage.FormatVersion+1), testIdentity, storage.Options{})
	require.ErrorContains(t, err, "has format version 3")
}

func TestOpenRaisesAnOlderFormatVersion(t *testing.T) {
	disk := newDiskOfFormat(t, 1)
	openStore(t, disk)
	require.NoError(t, disk.EditFile("head", func(data []byte) {
		require.Equal(t, binary.BigEndian.Uint32(data[14:]), storage.FormatVersion)
	}))
}

func TestWriteErrorIsSticky(t *testing.T) {
	for _, successfulOperations := range []int{0, 1} { // The write fails, or the sync.
		disk := newFormattedDisk(t)
		store, _ := openStore(t, disk)
		commitRange(t, store, 1, 1)
		disk.FailAfter(successfulOperations, syscall.EIO)
		store.SetRegister(1, nil)
		require.ErrorIs(t, store.Sync(), syscall.EIO)
		disk.FailAfter(0, nil)
		require.ErrorIs(t, store.Sync(), syscall.EIO)
		require.ErrorIs(t, store.Flush(), syscall.EIO)
		requireHistory(t, store, 1, 1)
		require.NoError(t, store.Close())
	}
}

func TestSyncIsOneWriteAndPayloadIsWrittenOnce(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, 1, 1)
	block := newBlock(1, 2, 300)
	store.AppendBlock(block)
	store.AppendBlock(block)
	operationsBefore := disk.OperationCount()
	require.NoError(t, store.Sync())
	require.NoError(t, store.Sync())
	if count := disk.OperationCount() - operationsBefore; count != 2 {
		t.Fatalf("Sync took %d operations, expected one write and one sync", count)
	}
	for range 2 {
		store.Commit(block, nil)
		require.NoError(t, store.Flush())
	}
	copyCount := 0
	for _, name := range disk.ListAll() {
		require.NoError(t, disk.EditFile(name, func(data []byte) { copyCount += bytes.Count(data, block.Batches[0].Encoded) }))
	}
	if copyCount != 1 {
		t.Fatalf("the batch is on disk %d times, expected once", copyCount)
	}
	_, err := store.ReadCertificate(2)
	require.ErrorIs(t, err, storage.ErrNotFound)
}

func TestHistorySpansIndexFiles(t *testing.T) {
	const boundary = 1 << 16
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, boundary-20, boundary+20)
	require.NoError(t, store.Close())
	store, _ = openStore(t, disk)
	requireHistory(t, store, boundary-20, boundary+20)
	requireGap(t, store, boundary+20, 1, boundary-21)
}

// countingFileSystem counts the files that are opened for reading or listed.
type countingFileSystem struct {
	storage.FileSystem
	fileCount int
}

func (f *countingFileSystem) OpenReader(name string) (storage.File, error) {
	f.fileCount++
	return f.FileSystem.OpenReader(name)
}

func (f *countingFileSystem) List(name string) ([]string, error) {
	names, err := f.FileSystem.List(name)
	f.fileCount += len(names)
	return names, err
}

func TestOpenCostDoesNotGrowWithHistory(t *testing.T) {
	countOpenedFiles := func(blockCount protocol.Sequence) int {
		counter := &countingFileSystem{FileSystem: newFormattedDisk(t)}
		store, _ := openStore(t, counter)
		commitRange(t, store, 1, blockCount)
		require.NoError(t, store.Close())
		counter.fileCount = 0
		openStore(t, counter)
		return counter.fileCount
	}
	if small, large := countOpenedFiles(20), countOpenedFiles(2000); small != large {
		t.Fatalf("Open touched %d files with 20 blocks and %d with 2000", small, large)
	}
}

func TestReadersRunBesideWriter(t *testing.T) {
	store, _ := openStore(t, newFormattedDisk(t))
	const blockCount = 500
	var flushed atomic.Uint64
	var readers sync.WaitGroup
	commitRange(t, store, 1, 1)
	flushed.Store(1)
	for range 2 {
		readers.Go(func() {
			for next := protocol.Sequence(1); flushed.Load() < blockCount; next = store.Scrub(next, 1<<14) {
				if _, err := store.ReadBlock(protocol.Sequence(flushed.Load())); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for sequence := protocol.Sequence(2); sequence <= blockCount; sequence++ {
		commitRange(t, store, sequence, sequence)
		flushed.Store(uint64(sequence))
	}
	readers.Wait()
	requireGap(t, store, blockCount, 0, 0)
}

func TestLockEndsAlthoughAChildProcessSharesItsDescriptor(t *testing.T) {
	directory := storage.NewDirectory(t.TempDir())
	for range 2 {
		lock, err := directory.Lock()
		require.NoError(t, err)
		inherited, err := syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, syscall.Close(inherited)) })
		require.NoError(t, lock.Close())
	}
}
