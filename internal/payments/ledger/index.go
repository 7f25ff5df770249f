package ledger

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"mirova.example/viewsync/internal/support/memory"
)

const (
	minSlotCount    = 16
	insertGroupSize = 64
)

// index maps account IDs to account numbers by open addressing with linear
// probing. Its hash has a random seed, so members cannot choose IDs that
// collide; the index is derived data and no result depends on its layout.
type index struct {
	seed maphash.Seed
	// A slot is zero, or an account number plus one in the bits of accountMask
	// and a tag from the ID's hash in the others.
	slots       []uint32
	accountMask uint32
	// accountCount is the number of accounts indexed, from account 0.
	accountCount int
}

// newIndex returns an empty index that expectedCount accounts would half fill.
func newIndex(seed maphash.Seed, expectedCount int) index {
	slotCount := max(minSlotCount, 2*expectedCount)
	return index{seed: seed, slots: memory.AllocateTable[uint32](slotCount), accountMask: 1<<bits.Len(uint(slotCount)) - 1}
}

func (x *index) hashID(id []byte) uint64 { return maphash.Bytes(x.seed, id) }

// getSlotAddress returns the address of the first slot of hash, for memory.Prefetch.
func (x *index) getSlotAddress(hash uint64) uintptr {
	return uintptr(unsafe.Pointer(&x.slots[x.getFirstSlot(hash)]))
}

func (x *index) getFirstSlot(hash uint64) int { return int(hash >> 32 * uint64(len(x.slots)) >> 32) }

func (x *index) getNextSlot(slot int) int {
	if slot+1 == len(x.slots) {
		return 0
	}
	return slot + 1
}

func (x *index) matchesTag(entry uint32, hash uint64) bool {
	return (entry^uint32(hash))&^x.accountMask == 0
}

func (x *index) getAccount(entry uint32) int { return int(entry&x.accountMask) - 1 }

// findCandidate returns the first account from slot on whose tag matches hash,
// and its slot. The account is -1 if an empty slot comes first.
func (x *index) findCandidate(hash uint64, slot int) (account, candidateSlot int) {
	for x.slots[slot] != 0 && !x.matchesTag(x.slots[slot], hash) {
		slot = x.getNextSlot(slot)
	}
	return x.getAccount(x.slots[slot]), slot
}

// extend indexes the records up to accountCount, and rebuilds the index if that
// would fill more than three quarters of it. It fails on a duplicate ID.
func (x *index) extend(records recordPages, accountCount int) error {
	if accountCount > len(x.slots)/4*3 {
		*x = newIndex(x.seed, accountCount)
	}
	first := x.accountCount
	x.accountCount = accountCount
	return runTasks(countPages(accountCount-first, recordsPerPage), func(task int) error {
		start := first + task*recordsPerPage
		return x.insertRange(records, start, min(start+recordsPerPage, accountCount))
	})
}

// insertRange is safe for concurrent use with other ranges.
func (x *index) insertRange(records recordPages, start, end int) error {
	var hashBuffer [insertGroupSize]uint64
	var addressBuffer [insertGroupSize]uintptr
	for ; start < end; start += insertGroupSize {
		hashes := hashBuffer[:min(insertGroupSize, end-start)]
		for offset := range hashes {
			hashes[offset] = x.hashID(records.getRecord(start + offset).getID())
			addressBuffer[offset] = x.getSlotAddress(hashes[offset])
		}
		memory.Prefetch(addressBuffer[:len(hashes)])
		for offset, hash := range hashes {
			if !x.insertAccount(records, start+offset, hash) {
				return fmt.Errorf("account number %d has the ID of another account", start+offset)
			}
		}
	}
	return nil
}

func (x *index) insertAccount(records recordPages, account int, hash uint64) bool {
	newEntry := uint32(hash)&^x.accountMask | uint32(account+1)
	for slot := x.getFirstSlot(hash); ; slot = x.getNextSlot(slot) {
		if atomic.LoadUint32(&x.slots[slot]) == 0 && atomic.CompareAndSwapUint32(&x.slots[slot], 0, newEntry) {
			return true
		}
		entry := atomic.LoadUint32(&x.slots[slot])
		if x.matchesTag(entry, hash) && bytes.Equal(records.getRecord(x.getAccount(entry)).getID(), records.getRecord(account).getID()) {
			return false
		}
	}
}
