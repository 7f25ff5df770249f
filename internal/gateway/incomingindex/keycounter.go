package incomingindex

import (
	"hash/maphash"
	"maps"

	"mirova.example/viewsync/payment"
)

const maxCountedKeys = 1 << 16

// keyCounter keeps an identifier that payers repeat, such as NOTPROVIDED, from filling one bucket of the store.
type keyCounter struct {
	day payment.Date
	// counts holds lower bounds of the number of records of day with each key. It forgets the rare keys.
	counts map[string]int
	// recentHashes is a direct-mapped cache of maxCountedKeys hashes under seed. It keeps unique keys out of counts.
	recentHashes []uint32
	seed         maphash.Seed
}

// admitKey counts key, and reports false only if more than MaxPaymentsPerIdentifier records of day have it. Those
// expire with the record that lacks the key, so no lookup trusts the key meanwhile.
func (c *keyCounter) admitKey(key []byte, day payment.Date) bool {
	if c.counts == nil || c.day != day {
		*c = keyCounter{day: day, counts: map[string]int{}, recentHashes: make([]uint32, maxCountedKeys), seed: maphash.MakeSeed()}
	}
	count := c.counts[string(key)]
	if count == 0 && !c.recordOccurrence(key) {
		return true
	}
	if len(c.counts) == maxCountedKeys {
		for threshold := 1; len(c.counts) > maxCountedKeys/2; threshold *= 2 {
			maps.DeleteFunc(c.counts, func(_ string, count int) bool { return count <= threshold })
		}
	}
	c.counts[string(key)] = count + 1
	return count <= MaxPaymentsPerIdentifier
}

// recordOccurrence reports whether key has probably occurred recently.
func (c *keyCounter) recordOccurrence(key []byte) (isRepeated bool) {
	hash := maphash.Bytes(c.seed, key)
	slot := &c.recentHashes[hash%maxCountedKeys]
	isRepeated = *slot == uint32(hash>>32)
	*slot = uint32(hash >> 32)
	return isRepeated
}
