package returns

import (
	"sync"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

const maxCachedPositions = 1 << 16

// positionSummary describes a position in an executed block, so it never changes.
type positionSummary struct {
	day payment.Date
	// creditorMember is payment.NoMember if no payment settled at the position.
	creditorMember int
}

// positionCache holds what returns have read from history. Their refusals leave no record, so without it each retry
// of a batch would read the same blocks. It is safe for concurrent use.
type positionCache struct {
	mutex     sync.Mutex
	summaries map[api.Position]positionSummary
}

func (c *positionCache) findSummary(position api.Position) (summary positionSummary, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summary, isCached = c.summaries[position]
	return summary, isCached
}

// addSummary evicts a random position if the cache holds maxCachedPositions.
func (c *positionCache) addSummary(position api.Position, summary positionSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.summaries == nil {
		c.summaries = map[api.Position]positionSummary{}
	}
	for evicted := range c.summaries {
		if len(c.summaries) < maxCachedPositions {
			break
		}
		delete(c.summaries, evicted)
	}
	c.summaries[position] = summary
}
