package execution

import "slices"

// replyCache is a queue of replies in pointer-free arrays. It never overwrites an element, so a
// copy of the struct is a snapshot, and a reply may alias its results.
type replyCache struct {
	entries []cacheEntry
	results []byte
	// head is the index in entries of the oldest reply that is not dropped.
	head int
}

type cacheEntry struct {
	outcome
	// resultsOffset is the start of the reply's results in replyCache.results.
	resultsOffset int
}

// maxDroppedSlack is how many more dropped bytes than live ones a cache may keep in memory.
const maxDroppedSlack = 512

func (c *replyCache) getCount() int { return len(c.entries) - c.head }

// getResultsOffset accepts an index up to getCount.
func (c *replyCache) getResultsOffset(index int) int {
	if index == c.getCount() {
		return len(c.results)
	}
	return c.entries[c.head+index].resultsOffset
}

func (c *replyCache) getSize() int {
	return c.getCount()*CachedReplyOverhead + len(c.results) - c.getResultsOffset(0)
}

func (c *replyCache) getOutcome(index int) outcome { return c.entries[c.head+index].outcome }

func (c *replyCache) getResults(index int) []byte {
	return slices.Clip(c.results[c.getResultsOffset(index):c.getResultsOffset(index+1)])
}

func (c *replyCache) appendReply(executed outcome, results []byte) {
	c.entries = append(c.entries, cacheEntry{outcome: executed, resultsOffset: len(c.results)})
	c.results = append(c.results, results...)
}

// dropReplies drops the count oldest replies, and moves the rest to new arrays once they are the
// smaller part. That takes constant amortized time.
func (c *replyCache) dropReplies(count int) {
	c.head += count
	droppedResultsSize := c.getResultsOffset(0)
	if c.head*CachedReplyOverhead+droppedResultsSize <= c.getSize()+maxDroppedSlack {
		return
	}
	compacted := replyCache{
		entries: make([]cacheEntry, 0, 2*c.getCount()+maxDroppedSlack/CachedReplyOverhead+1),
		results: make([]byte, 0, 2*(len(c.results)-droppedResultsSize)+maxDroppedSlack),
	}
	for index := range c.getCount() {
		compacted.appendReply(c.getOutcome(index), c.getResults(index))
	}
	*c = compacted
}
