package acceptance

import (
	"bytes"
	"sync"

	"mirova.example/viewsync/payment"
)

const (
	// cacheGenerationSize holds over 7 s of the busiest member's incoming payments under the instant load.
	cacheGenerationSize = 32 << 20
	cacheEntryOverhead  = 64
)

// transferCache holds the latest transfers that streams have delivered for a decision, so that the decision reads no history.
type transferCache struct {
	mutex sync.Mutex
	// previous is dropped when current has reached cacheGenerationSize.
	current, previous map[payment.Position][]byte
	currentSize       int
}

func (c *transferCache) addTransfer(position payment.Position, transfer []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentSize >= cacheGenerationSize {
		c.previous = c.current
		c.current = map[payment.Position][]byte{}
		c.currentSize = 0
	}
	if c.current[position] == nil {
		c.current[position] = bytes.Clone(transfer)
		c.currentSize += cacheEntryOverhead + len(transfer)
	}
}

// getTransfer returns nil if the cache lacks position.
func (c *transferCache) getTransfer(position payment.Position) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if transfer := c.current[position]; transfer != nil {
		return transfer
	}
	return c.previous[position]
}
