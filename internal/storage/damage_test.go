package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// newSyncedDisk runs a workload, syncs it and cuts the power.
func newSyncedDisk(t testing.TB, seed uint64, stepCount int) (*memoryfs.FileSystem, *storeModel) {
	disk, load := newFormattedDisk(t), newWorkload(seed)
	store, _ := openStore(t, disk)
	for range stepCount {
		require.NoError(t, load.runStep(store))
	}
	require.NoError(t, load.syncStore(store))
	disk.Crash(seed)
	return disk, load.getCurrentState()
}

func getWrittenSize(t *testing.T, disk *memoryfs.FileSystem, name string) (size int) {
	require.NoError(t, disk.EditFile(name, func(data []byte) { size = len(data) }))
	return size
}

// checkDamagedDisk opens a disk that held expected before it was damaged. An intact log must have
// every register and uncommitted block, and any loss of history must be a repairable gap.
func checkDamagedDisk(t *testing.T, disk *memoryfs.FileSystem, expected *storeModel) (actual *storeModel, isIntact bool) {
	t.Helper()
	store, recovery := openStore(t, disk)
	actual = readModel(t, store, recovery, expected.lastCommitted)
	if recovery.Intact {
		if !maps.Equal(actual.registers, expected.registers) {
			t.Fatalf("log is reported intact, but a register is stale; damage: %q", recovery.Damage)
		}
		for hash, sequence := range expected.uncommitted {
			if actual.uncommitted[hash] != sequence {
				t.Fatalf("log is reported intact, but uncommitted block %d is lost; damage: %q", sequence, recovery.Damage)
			}
		}
	}
	requireGapsOfModel(t, store, actual)
	for {
		last := store.ListGaps(expected.lastCommitted).Max()
		if last == 0 {
			break
		}
		store.AppendHistory(getChainBlock(last), getResults(last))
		require.NoError(t, store.Sync())
	}
	require.NoError(t, store.Sync())
	disk.Crash(0)
	store, repaired := openStore(t, disk)
	if !repaired.Intact || len(repaired.Damage) > 0 {
		t.Fatalf("repaired log has Intact %t and damage %q", repaired.Intact, repaired.Damage)
	}
	requireHistory(t, store, 1, expected.lastCommitted)
	return actual, recovery.Intact
}

func TestFlipOfAnyByteIsDetectedAndCostsAtMostOneBlock(t *testing.T) {
	t.Parallel()
	disk, expected := newSyncedDisk(t, 5, 45)
	outcomeCounts := map[bool]int{}
	for _, name := range disk.ListAll() {
		for offset := range getWrittenSize(t, disk, name) {
			damaged := disk.Clone()
			require.NoError(t, damaged.EditFile(name, func(data []byte) { data[offset] ^= 1 << (offset % 8) }))
			actual, isIntact := checkDamagedDisk(t, damaged, expected)
			if len(actual.blocks)+len(actual.results) < len(expected.blocks)+len(expected.results)-1 {
				t.Fatalf("a flip in %s at offset %d lost more than one record", name, offset)
			}
			outcomeCounts[isIntact]++
		}
	}
	if outcomeCounts[false] == 0 || outcomeCounts[true] < 4*outcomeCounts[false] {
		t.Fatalf("%d flips left the log intact and %d did not, expected some and at most a fifth to cost votes", outcomeCounts[true], outcomeCounts[false])
	}
}

func TestTruncationAtAnyOffsetIsDetected(t *testing.T) {
	t.Parallel()
	disk, expected := newSyncedDisk(t, 6, 45)
	newest := slices.Max(listSegments(t, disk))
	for _, name := range disk.ListAll() {
		writtenSize := getWrittenSize(t, disk, name)
		for size := 0; size < writtenSize; size++ {
			damaged := disk.Clone()
			require.NoError(t, damaged.Truncate(name, int64(size)))
			if _, isIntact := checkDamagedDisk(t, damaged, expected); name == newest && isIntact {
				t.Fatalf("log is reported intact after %s was cut to %d of %d bytes", name, size, writtenSize)
			}
			if name != newest {
				size += 12
			}
		}
	}
}

func TestMissingFileCostsVotesOnlyIfItHeldThem(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	store.SetRegister(1, []byte("early"))
	commitRange(t, store, 1, 60)
	disk.Crash(0)
	store, recovery := openStore(t, disk.Clone())
	expected, newest := readModel(t, store, recovery, 60), slices.Max(listSegments(t, disk))
	for _, name := range disk.ListAll() {
		damaged := disk.Clone()
		require.NoError(t, damaged.Remove(name))
		actual, isIntact := checkDamagedDisk(t, damaged, expected)
		if isIntact != (name != newest && name != "head") || actual.registers[1] != "early" {
			t.Fatalf("without %s, Intact is %t and register 1 is %q", name, isIntact, actual.registers[1])
		}
		if !strings.HasPrefix(name, "index/") && len(actual.blocks) < 50 {
			t.Fatalf("without %s, %d of 60 blocks remain, expected at least 50", name, len(actual.blocks))
		}
	}
}

func TestRandomDamageNeverYieldsWrongData(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			disk, expected := newSyncedDisk(t, seed, 80)
			for flip := range 1 + seed%30 {
				disk.FlipRandomBit(seed<<8 | flip)
			}
			if names := disk.ListAll(); seed%2 == 0 {
				require.NoError(t, disk.Remove(names[int(seed/2)%len(names)]))
			}
			// Cut the power during repair, at a different step each time.
			disk.FailAfter(int(seed%17), syscall.EIO)
			if _, _, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: testSegmentSize}); err != nil {
				require.ErrorIs(t, err, syscall.EIO)
			}
			disk.Crash(seed)
			checkDamagedDisk(t, disk, expected)
		})
	}
}

func TestTornTailAtAnyOffsetIsNotDamage(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, 1, 1)
	newest := slices.Max(listSegments(t, disk))
	syncedSize := getWrittenSize(t, disk, newest)
	store.SetRegister(1, newRandomBytes(1, 600))
	store.AppendBlock(newBlock(1, 2, 900))
	require.NoError(t, store.Flush())
	for size := syncedSize; size < getWrittenSize(t, disk, newest); size++ {
		torn := disk.Clone()
		require.NoError(t, torn.EditFile(newest, func(data []byte) { clear(data[size:]) }))
		if _, recovery := openStore(t, torn); !recovery.Intact || recovery.LastCommitted != 1 || len(recovery.Uncommitted) > 0 {
			t.Fatalf("recovery with a tail torn at offset %d is %+v, expected an intact log through 1", size, recovery)
		}
	}
}

// A lost sector looks like a torn write, so only a later record can prove that it had been synced.
func TestZeroedSectorOfSyncedRecordIsDamage(t *testing.T) {
	for name, writeLaterRecord := range map[string]func(*storage.Store) error{
		"flush": func(store *storage.Store) error { store.SetRegister(2, nil); return store.Flush() },
		"close": (*storage.Store).Close,
	} {
		disk := newFormattedDisk(t)
		store, _ := openStore(t, disk)
		store.SetRegister(1, newRandomBytes(1, 4*storage.SectorSize))
		require.NoError(t, store.Sync())
		require.NoError(t, writeLaterRecord(store))
		disk.Kill()
		require.NoError(t, disk.EditFile(slices.Max(listSegments(t, disk)), func(data []byte) {
			clear(data[storage.SectorSize : 2*storage.SectorSize])
		}))
		if _, recovery := openStore(t, disk); recovery.Intact {
			t.Fatalf("after %s, a log with a zeroed register is reported intact", name)
		}
	}
}

func TestScrubTurnsDamageIntoGaps(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, 1, 60)
	for _, name := range listSegments(t, disk) {
		require.NoError(t, disk.EditFile(name, func(data []byte) {
			for _, target := range [][]byte{getChainBlock(7).Batches[0].Encoded, getChainBlock(10).Batches[0].Encoded, getResults(30).Data} {
				if offset := bytes.Index(data, target); offset >= 0 {
					data[offset+20] ^= 4
				}
			}
		}))
	}
	_, err := store.ReadBatches(7)
	require.ErrorIs(t, err, storage.ErrDamaged)
	_, err = store.ReadBatches(7)
	require.ErrorIs(t, err, storage.ErrNotFound)
	requireGap(t, store, 60, 7, 7)

	callCount := 1
	for next := store.Scrub(1, 50_000); next != 1; next = store.Scrub(next, 50_000) {
		callCount++
	}
	if callCount < 5 {
		t.Fatalf("Scrub finished in %d calls, expected its byte limit to need at least 5", callCount)
	}
	for _, sequence := range []protocol.Sequence{30, 10, 7} {
		requireGap(t, store, 60, sequence, sequence)
		store.AppendHistory(getChainBlock(sequence), getResults(sequence))
		require.NoError(t, store.Flush())
	}
	requireHistory(t, store, 1, 60)
}

// FuzzOpen overwrites part of any file of a cleanly closed store.
func FuzzOpen(f *testing.F) {
	disk, expected := newSyncedDisk(f, 7, 60)
	store, _ := openStore(f, disk)
	require.NoError(f, saveSnapshot(store.Snapshots(), 1))
	store.SetRegister(9, nil)
	expected.registers[9] = ""
	require.NoError(f, store.Close())
	names := disk.ListAll()
	for index := range names {
		f.Add(uint(index), uint(70), []byte{0xA5, 0, 0, 1})
	}
	f.Fuzz(func(t *testing.T, fileIndex, offset uint, patch []byte) {
		damaged, name := disk.Clone(), names[fileIndex%uint(len(names))]
		require.NoError(t, damaged.EditFile(name, func(data []byte) {
			// Damage to the final record and to others at once can look like a rollback.
			const closeRecordSize = 28
			copy(data[offset%uint(len(data)-closeRecordSize):len(data)-closeRecordSize], patch)
		}))
		checkDamagedDisk(t, damaged, expected)
	})
}

func TestDamageBeforeAnAcknowledgedLossIsANewLoss(t *testing.T) {
	disk, value := memoryfs.New(), []byte("the votes were lost")
	store, _ := openStore(t, disk)
	store.SetRegister(1, value)
	require.NoError(t, store.Sync())
	disk.Crash(1)
	for _, name := range listSegments(t, disk) {
		require.NoError(t, disk.EditFile(name, func(data []byte) {
			if index := bytes.Index(data, value); index >= 0 {
				data[index] ^= 1
			}
		}))
	}
	if _, recovery := openStore(t, disk); recovery.Intact {
		t.Fatalf("the log is intact although register 1 is %q, expected %q", recovery.Registers[1], value)
	}
}
