package ledger

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"unsafe"
)

const minSlotCount = 16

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

// newIndex returns an empty index.
func newIndex(seed maphash.Seed) index {
	x := index{seed: seed}
	_ = x.build(nil, 0, nil) // Only a duplicate ID fails.
	return x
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
// would fill more than three quarters of it. It fails on a duplicate ID. scratch is that of build.
func (x *index) extend(records recordPages, accountCount int, scratch []insertion) error {
	if !x.hasRoom(accountCount) {
		return x.build(records, accountCount, scratch)
	}
	return x.appendAccounts(records, accountCount)
}

// hasRoom reports whether accountCount accounts fill at most three quarters of the slots.
func (x *index) hasRoom(accountCount int) bool { return accountCount <= len(x.slots)/4*3 }

// appendDistinct is appendAccounts for records whose IDs are known to differ.
func (x *index) appendDistinct(records recordPages, accountCount int) {
	if err := x.appendAccounts(records, accountCount); err != nil {
		panic(err)
	}
}

// appendAccounts indexes the records up to accountCount, which is below the number of slots. It fails on a duplicate ID.
func (x *index) appendAccounts(records recordPages, accountCount int) error {
	for ; x.accountCount < accountCount; x.accountCount++ {
		if err := x.insertAccount(records, x.accountCount); err != nil {
			return err
		}
	}
	return nil
}

func (x *index) newInsertion(records recordPages, account int) insertion {
	hash := x.hashID(records.getRecord(account).getID())
	return uint64(x.getFirstSlot(hash))<<32 | uint64(uint32(hash)&^x.accountMask|uint32(account+1))
}

func (x *index) insertAccount(records recordPages, account int) error {
	overflows, err := x.insertBelow(records, []insertion{x.newInsertion(records, account)}, len(x.slots))
	if len(overflows) > 0 {
		_, err = x.insertBelow(records, []insertion{uint64(uint32(overflows[0]))}, len(x.slots)) // Wrap around to slot 0.
	}
	return err
}

// insertBelow returns the insertions that find no free slot below end, and accesses no other slot.
func (x *index) insertBelow(records recordPages, insertions []insertion, end int) (overflows []insertion, err error) {
	slots := x.slots[:end]
	for _, next := range insertions {
		slot, account := getInsertionSlot(next), x.getAccount(uint32(next))
		for ; slot < len(slots) && slots[slot] != 0; slot++ {
			if x.matchesTag(slots[slot], next) && bytes.Equal(records.getRecord(x.getAccount(slots[slot])).getID(), records.getRecord(account).getID()) {
				return nil, fmt.Errorf("account number %d has the ID of another account", account)
			}
		}
		if slot < len(slots) {
			slots[slot] = uint32(next)
		} else {
			overflows = append(overflows, next)
		}
	}
	return overflows, nil
}
