package frontend

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// outputBudget bounds the bytes that wait for the clients of some connections to read them. It is safe for concurrent use.
type outputBudget struct {
	counters *Counters
	limit    int

	mutex sync.Mutex
	// sizes holds an upper bound of what each connection has queued, unless that is 0. totalSize is their sum.
	sizes     map[*connection]int
	totalSize int
}

func newOutputBudget(counters *Counters, limit int) *outputBudget {
	return &outputBudget{counters: counters, limit: limit, sizes: map[*connection]int{}}
}

// chargeOutput accounts for what c has queued, which is nothing once it is closed. Over the limit, it closes the
// connections with the most unread output until half the limit is free.
func (b *outputBudget) chargeOutput(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.updateSize(c)
	if b.totalSize <= b.limit {
		return
	}
	connections := slices.Collect(maps.Keys(b.sizes))
	for _, candidate := range connections {
		b.updateSize(candidate)
	}
	slices.SortFunc(connections, func(first, second *connection) int { return cmp.Compare(b.sizes[second], b.sizes[first]) })
	for _, largest := range connections {
		if b.totalSize <= b.limit/2 {
			return
		}
		b.counters.SlowReaders.Add(1)
		largest.link.Abort()
		b.updateSize(largest)
	}
}

func (b *outputBudget) updateSize(c *connection) {
	size := c.link.QueuedSize()
	b.totalSize += size - b.sizes[c]
	if size > 0 {
		b.sizes[c] = size
	} else {
		delete(b.sizes, c)
	}
}
