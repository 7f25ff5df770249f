package storage_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// prewritingDisk has files that take delay to write zeros.
type prewritingDisk struct {
	*memoryfs.FileSystem
	delay time.Duration
	// zeroCount counts the bytes of zeros, and firstWriteCount the writes that end outside of them.
	zeroCount, firstWriteCount atomic.Int64
}

func (d *prewritingDisk) OpenWriter(name string) (storage.File, error) {
	file, err := d.FileSystem.OpenWriter(name)
	return &prewritingFile{File: file, disk: d}, err
}

type prewritingFile struct {
	storage.File
	disk         *prewritingDisk
	zerosEndedAt atomic.Int64
}

func (f *prewritingFile) WriteZeros(offset, length int64) {
	time.Sleep(f.disk.delay)
	_, _ = f.File.WriteAt(make([]byte, length), offset)
	f.disk.zeroCount.Add(length)
	f.zerosEndedAt.Store(offset + length)
}

func (f *prewritingFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > f.zerosEndedAt.Load() {
		f.disk.firstWriteCount.Add(1)
	}
	return f.File.WriteAt(data, offset)
}

// syncBlocks syncs a block of each of payloadSizes, one each millisecond, and requires that all survive a power loss.
func syncBlocks(t *testing.T, disk *prewritingDisk, segmentSize int, payloadSizes []int) {
	store, _, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: segmentSize})
	require.NoError(t, err)
	disk.firstWriteCount.Store(0)
	var blocks []*protocol.FullBlock
	for index, size := range payloadSizes {
		blocks = append(blocks, newBlock(1, protocol.Sequence(index+1), size))
		store.Commit(blocks[index], nil)
		require.NoError(t, store.Sync())
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, store.Close())
	time.Sleep(disk.delay)
	disk.Crash(0)
	store, recovery := openStore(t, disk.FileSystem)
	require.Equal(t, len(recovery.Damage), 0)
	for _, block := range blocks {
		stored, err := store.ReadBlock(block.Block.Sequence)
		require.NoError(t, err)
		require.Equal(t, stored.Batches[0].Digest, block.Batches[0].Digest)
	}
}

func listSizes(count int, getSize func(index int) int) (sizes []int) {
	for index := range count {
		sizes = append(sizes, getSize(index))
	}
	return sizes
}

func TestSmallSyncsOverwriteZeros(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &prewritingDisk{FileSystem: memoryfs.New()}
		syncBlocks(t, disk, 8<<20, listSizes(100, func(int) int { return 50_000 }))
		require.Equal(t, disk.firstWriteCount.Load(), 1)
	})
}

func TestLargeSyncsAreWrittenOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount, blockSize = 60, 300_000
		disk := &prewritingDisk{FileSystem: memoryfs.New()}
		syncBlocks(t, disk, 2<<20, listSizes(blockCount, func(int) int { return blockSize }))
		require.Equal(t, disk.zeroCount.Load(), 0)
	})
}

func TestLateZerosOverwriteNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &prewritingDisk{FileSystem: memoryfs.New(), delay: time.Second}
		syncBlocks(t, disk, 3<<20, listSizes(300, func(index int) int { return []int{100, 100, 30_000, 100, 200_000}[index%5] }))
		if disk.zeroCount.Load() == 0 {
			t.Fatal("no zeros were written")
		}
	})
}
