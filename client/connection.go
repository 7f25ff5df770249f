package client

import (
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const (
	// A connection is pinged after one silent checkInterval and closed after silentCheckLimit. It is
	// also pinged every keepAliveCheckCount intervals, which is well within clientapi.IdleTimeout.
	checkInterval       = time.Second
	silentCheckLimit    = 3
	keepAliveCheckCount = 5
	// idleCheckLimit is the number of intervals after which a lazy client closes an unused connection.
	idleCheckLimit = 10

	sendQueueLimit = 64 << 20
)

// connection is one TLS connection that the replica has accepted.
type connection struct {
	link *link.Connection
	// otherMessageSize counts the bytes of the received messages that are no response to a query.
	otherMessageSize atomic.Int64

	// mutex keeps an announcement next to its frame, and guards queries.
	mutex   sync.Mutex
	queries map[uint64]*query
	// bufferedSize is the size of the incomplete responses in queries.
	bufferedSize int
	lastQueryID  uint64
	isClosed     bool

	// State of checkConnections.
	checkedReceivedSize uint64
	silentCheckCount    int
}

// checkConnections closes silently dead connections, which TCP would retry for minutes.
func (c *Client) checkConnections() {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for checkCount := 1; ; checkCount++ {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		if c.CheckKey() != nil {
			c.mutex.Lock()
			c.followRotation() // The key file may arrive after the epoch.
			c.mutex.Unlock()
		}
		for id, r := range c.listReplicas() {
			r.releaseIfIdle()
			if current, err := c.getConnection(id); err == nil {
				current.checkLiveness(checkCount%keepAliveCheckCount == 0)
			}
		}
	}
}

func (c *connection) checkLiveness(isKeepAliveDue bool) {
	c.silentCheckCount++
	if receivedSize := c.link.ReceivedSize(); receivedSize != c.checkedReceivedSize {
		c.checkedReceivedSize, c.silentCheckCount = receivedSize, 0
	}
	if c.silentCheckCount == silentCheckLimit {
		c.link.Abort()
	} else if c.silentCheckCount == 1 || isKeepAliveDue {
		c.send(&clientapi.Ping{})
	}
}

// enqueue queues message for the next flush. A dropped frame would break the order of the rest, so
// it closes the connection.
func (c *connection) enqueue(message clientapi.Message) {
	frame := clientapi.Encode(message)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	droppedCount := 0
	if len(frame) > clientapi.MaxUnannouncedSize {
		droppedCount = c.link.Enqueue(clientapi.Encode(&clientapi.Announce{Size: uint32(len(frame))}))
	}
	if droppedCount+c.link.Enqueue(frame) > 0 {
		c.link.Abort()
	}
}

func (c *connection) send(message clientapi.Message) {
	c.enqueue(message)
	c.link.Flush()
}
