package ledger

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"unsafe"

	"mirova.example/viewsync/internal/support/memory"
	"mirova.example/viewsync/payment"
)

const (
	// A keyIndex takes 32 bytes for each account, and is built only for a ledger of at most maxKeyedAccounts.
	accountsPerBucket = 2
	maxKeyedAccounts  = 16 << 20
	// Building it costs what it saves on about one payment for each account. It is built after a heavy load of one payment for every
	// accountsPerHeavyPayment accounts, and again once the accounts have grown by 1 in keyIndexGrowthDivisor.
	accountsPerHeavyPayment = 8
	keyIndexGrowthDivisor   = 8

	keysPerBucket = 3
	// ownerShift is the position of the owner in keyBucket.highs, after the last byte of a key.
	ownerShift = 8*payment.MaxIBANKeySize - 64
)

// keyIndex finds the account and the owner of a packed IBAN in one cache line, where the index and the records take three and
// need the IBAN's text (journal/execution-cache-misses.md). It is immutable, and lacks later accounts and IDs without a key.
type keyIndex struct {
	// seeds are random, so members cannot choose IBANs that collide. No result depends on them.
	seeds   [3]uint64
	buckets []keyBucket
}

// keyBucket is one cache line. The keys that it cannot hold are in the following buckets.
type keyBucket struct {
	lows, highs [keysPerBucket]uint64
	accounts    [keysPerBucket]uint32
	count       uint32
}

func newKeyIndex(records recordPages, accountCount int) *keyIndex {
	x := &keyIndex{seeds: [...]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64()}, buckets: memory.AllocateTable[keyBucket](accountCount/accountsPerBucket + 1)}
	clear(x.buckets)
	var keys [2 * prefetchGroupSize]payment.IBANKey
	var addresses [len(keys)]uintptr
	for first := 0; first < accountCount; first += len(keys) {
		count := min(len(keys), accountCount-first)
		for offset := range count {
			keys[offset], _ = payment.NewIBANKey(records.getRecord(first + offset).getID())
			addresses[offset] = x.getAddress(x.getFirstBucket(keys[offset]))
		}
		memory.Prefetch(addresses[:count])
		for offset, key := range keys[:count] {
			if key != (payment.IBANKey{}) {
				x.insertAccount(key, first+offset, records.getRecord(first+offset).getOwner())
			}
		}
	}
	return x
}

// getFirstBucket folds two full products, as wyhash does.
func (x *keyIndex) getFirstBucket(key payment.IBANKey) int {
	high, low := bits.Mul64(key.Low^x.seeds[0], key.High^x.seeds[1])
	high, low = bits.Mul64(high^x.seeds[2], low^x.seeds[1])
	bucket, _ := bits.Mul64(high^low, uint64(len(x.buckets)))
	return int(bucket)
}

func (x *keyIndex) getNextBucket(bucket int) int {
	if bucket+1 == len(x.buckets) {
		return 0
	}
	return bucket + 1
}

// getAddress is for memory.Prefetch.
func (x *keyIndex) getAddress(bucket int) uintptr { return uintptr(unsafe.Pointer(&x.buckets[bucket])) }

func (x *keyIndex) insertAccount(key payment.IBANKey, account, owner int) {
	bucket := x.getFirstBucket(key)
	for x.buckets[bucket].count == keysPerBucket {
		bucket = x.getNextBucket(bucket)
	}
	b := &x.buckets[bucket]
	b.lows[b.count] = key.Low
	b.highs[b.count] = key.High | uint64(owner)<<ownerShift
	b.accounts[b.count] = uint32(account)
	b.count++
}

// findAccount completes l if the index has key, whose first bucket is bucket.
func (x *keyIndex) findAccount(key payment.IBANKey, bucket int, l *lookup) (exists bool) {
	for ; ; bucket = x.getNextBucket(bucket) {
		b := &x.buckets[bucket]
		// A branch for each position would be unpredictable. At most one of them has the key.
		position := countIfZero(b.compareKey(1, key)) + 2*countIfZero(b.compareKey(2, key))
		if position < keysPerBucket && b.compareKey(position, key) == 0 {
			l.account = int(b.accounts[position])
			l.owner = int(b.highs[position] >> ownerShift)
			l.isKeyed = true
			return true
		}
		if b.count < keysPerBucket {
			return false
		}
	}
}

// compareKey returns 0 if key is at position.
func (b *keyBucket) compareKey(position int, key payment.IBANKey) uint64 {
	return (b.lows[position] ^ key.Low) | (b.highs[position]^key.High)<<(64-ownerShift)
}

func countIfZero(value uint64) int { return int(^(value | -value) >> 63) }

// keyIndexer builds a keyIndex beside execution, once the load is heavy. A start and an ordinary load never pay for one.
type keyIndexer struct {
	// latest receives each index from the goroutine that builds it. It is nil before the first build has begun.
	latest *atomic.Pointer[keyIndex]
	// accountCount is the number of accounts at the latest build, and heavyCount that of the payments that ask for the next.
	accountCount, heavyCount int
}

// getIndex may return nil.
func (k *keyIndexer) getIndex() *keyIndex {
	if k.latest == nil {
		return nil
	}
	return k.latest.Load()
}

// addHeavyLoad counts the compact payments of a large window, which is executed on t.
func (k *keyIndexer) addHeavyLoad(t *table, paymentCount int) {
	if t.accountCount > maxKeyedAccounts || t.accountCount <= k.accountCount+k.accountCount/keyIndexGrowthDivisor {
		return
	}
	k.heavyCount += paymentCount
	if k.heavyCount <= t.accountCount/accountsPerHeavyPayment {
		return
	}
	if k.latest == nil {
		k.latest = new(atomic.Pointer[keyIndex])
	}
	latest, records, accountCount := k.latest, slices.Clone(t.records), t.accountCount
	k.accountCount = accountCount
	k.heavyCount = 0
	go func() { latest.Store(newKeyIndex(records, accountCount)) }()
}
