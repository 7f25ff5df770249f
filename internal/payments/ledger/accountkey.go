package ledger

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"mirova.example/viewsync/payment"
)

const (
	// hashedKeyMarker is the lowest byte of a key that holds only the hash of an ID. No payment.IBANKey begins with it.
	hashedKeyMarker = 0xff
	// ownerShift is the position of the owner in keyEntry.high, after the last byte of a key.
	ownerShift = 8*payment.MaxIBANKeySize - 64
)

// Both seeds are random, so members cannot choose IDs that collide. No result depends on them.
var (
	idSeed   = maphash.MakeSeed()
	keySeeds = [...]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64()}
)

// accountKey is what the index compares in place of an ID: its payment.IBANKey, or else its hash.
type accountKey payment.IBANKey

func newAccountKey(id []byte) accountKey {
	if key := payment.NewIBANKey(id); !key.IsZero() {
		return accountKey(key)
	}
	return accountKey{Low: maphash.Bytes(idSeed, id) | hashedKeyMarker}
}

// isHashed reports whether another ID may have the same key.
func (key accountKey) isHashed() bool { return byte(key.Low) == hashedKeyMarker }

// computeHash folds two full products, as wyhash does. It is a quarter of the cost of maphash.Comparable.
func (key accountKey) computeHash() uint64 {
	high, low := bits.Mul64(key.Low^keySeeds[0], key.High^keySeeds[1])
	high, low = bits.Mul64(high^keySeeds[2], low^keySeeds[1])
	return high ^ low
}

// keyEntry holds the key and the owner of a record, so that a payment between IBANs reads no record
// (journal/execution-cache-misses.md).
type keyEntry struct{ low, high uint64 }

func newKeyEntry(r *record) keyEntry {
	key := newAccountKey(r.getID())
	return keyEntry{key.Low, key.High | uint64(r.getOwner())<<ownerShift}
}

func (e *keyEntry) getKey() accountKey {
	return accountKey{Low: e.low, High: e.high & (1<<ownerShift - 1)}
}

func (e *keyEntry) getOwner() int { return int(e.high >> ownerShift) }

// keyedRecords holds the records, and in keys one entry for each, in pages of the same lengths.
type keyedRecords struct {
	records recordPages
	keys    [][]keyEntry
}

func (k *keyedRecords) getKeyEntry(account int) *keyEntry {
	return &k.keys[uint(account)/recordsPerPage][uint(account)%recordsPerPage]
}

// hasID reports whether account has id, whose key is key. id is read only if key is hashed.
func (k *keyedRecords) hasID(account int, key accountKey, id []byte) bool {
	return k.getKeyEntry(account).getKey() == key && (!key.isHashed() || string(k.records.getRecord(account).getID()) == string(id))
}

func (k *keyedRecords) haveEqualIDs(account, other int) bool {
	return k.hasID(account, k.getKeyEntry(other).getKey(), k.records.getRecord(other).getID())
}

func (k *keyedRecords) sharePage(other *keyedRecords, page int) {
	k.records[page] = other.records[page]
	k.keys[page] = other.keys[page]
}

// clonePages returns a copy that later accounts do not change.
func (k *keyedRecords) clonePages() keyedRecords {
	return keyedRecords{slices.Clone(k.records), slices.Clone(k.keys)}
}
