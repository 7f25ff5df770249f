package ledger

import "hash/maphash"

const keyBucketCount = 4 * MaxLiquidityRecords

// keyBucketSeed keeps an agent from choosing identifiers of one bucket. No result depends on it.
var keyBucketSeed = maphash.MakeSeed()

// keyChains is a hash table of the keys of liquidityIndex.records. Records leave in the order of their arrival, so a chain
// ends at its first evicted key, and an eviction touches no bucket.
//
// A link is the number of a key, counting from 1 in the order of addKey.
type keyChains struct {
	// heads holds the link to the latest key of each bucket. It is nil before the first key.
	heads *[keyBucketCount]int
	// previous holds, for each key that is not evicted, the link to the key before it in its bucket.
	previous     []int
	evictedCount int
}

func (c *keyChains) getHead(key *shortHash) *int {
	return &c.heads[maphash.Bytes(keyBucketSeed, key[:])%keyBucketCount]
}

func (c *keyChains) addKey(key *shortHash) {
	if c.heads == nil {
		c.heads = new([keyBucketCount]int)
	}
	head := c.getHead(key)
	c.previous = append(c.previous, *head)
	*head = c.evictedCount + len(c.previous)
}

// evictKeys removes the count oldest keys.
func (c *keyChains) evictKeys(count int) {
	c.previous = c.previous[count:]
	c.evictedCount += count
}

// findLatestRecord returns the last of records that has key, or nil. records must not be empty, and the table must hold exactly their keys.
func (c *keyChains) findLatestRecord(records []liquidityRecord, key *shortHash) *liquidityRecord {
	for link := *c.getHead(key); link > c.evictedCount; {
		index := link - c.evictedCount - 1
		if record := &records[index/len(records[0].Keys)]; record.Keys[index%len(record.Keys)] == *key {
			return record
		}
		link = c.previous[index]
	}
	return nil
}
