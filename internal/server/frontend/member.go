package frontend

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/protocol"
)

// Budgets of one member, over all its keys and connections.
const (
	// subscriptionLimit covers every session that two keys can have open, twice.
	subscriptionLimit = 4096
	// readSizeLimit bounds the announced frames that are being read.
	readSizeLimit = 2 << 20
	// inputRate bounds received bytes per second; a frame counts frameCost more than its size.
	inputRate  = 256 << 20
	inputBurst = 16 << 20
	frameCost  = 4 << 10
	// outputLimit bounds the bytes that wait for clients to read them.
	outputLimit           = 8 << 20
	connectionOutputLimit = outputLimit
	// runningQueryLimit queries of a queue run at once. The other two limits include those that wait.
	runningQueryLimit = 4
	queryLimit        = 256
	archiveQueryLimit = 32
)

var errConnectionRefused = errors.New("the member is at its connection limit, or the key was retired during the handshake")

// member holds the budgets of one member.
type member struct {
	counters *Counters
	input    *rate.Limiter
	readSize *semaphore.Weighted
	// Queries that need the archive have their own queue, so a stalled archive delays no other query.
	queries, archiveQueries *queryQueue
	// outdatedClient is the result of Frontend.GetOutdatedClient.
	outdatedClient atomic.Pointer[OutdatedClient]

	mutex           sync.Mutex
	committee       *protocol.Committee
	connectionLimit int
	connections     map[*connection]struct{}
	// outputSize is the sum of the connections' outputSize, an upper bound of what they have queued.
	outputSize int

	// The admission mutex guards queue, and the router mutex guards subscriptionCount.
	queue             memberQueue
	subscriptionCount int
}

func newMember(counters *Counters) *member {
	return &member{
		counters:       counters,
		input:          rate.NewLimiter(inputRate, inputBurst),
		readSize:       semaphore.NewWeighted(readSizeLimit),
		queries:        newQueryQueue(queryLimit),
		archiveQueries: newQueryQueue(archiveQueryLimit),
		connections:    make(map[*connection]struct{}),
	}
}

func (m *member) enterEpoch(committee *protocol.Committee, connectionLimit int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.committee, m.connectionLimit = committee, connectionLimit
	for c := range m.connections {
		if committee.ClientKeys[c.key].IsRetired {
			c.link.Abort()
		}
	}
}

// addConnection returns errConnectionRefused or c.outdated if it does not add c.
func (m *member) addConnection(c *connection, refusesOutdatedClients *atomic.Bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.connections) >= m.connectionLimit || m.committee.ClientKeys[c.key].IsRetired {
		return errConnectionRefused
	}
	if c.outdated != nil && refusesOutdatedClients.Load() {
		return c.outdated
	}
	m.connections[c] = struct{}{}
	m.counters.Connections.Add(1)
	return nil
}

func (m *member) removeConnection(c *connection) {
	c.link.Close()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateOutputSize(c)
	delete(m.connections, c)
	m.counters.Connections.Add(-1)
}

// closeIdleConnections closes the connections that received nothing since the previous call.
func (m *member) closeIdleConnections() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for c := range m.connections {
		receivedSize := c.link.ReceivedSize()
		if receivedSize == c.checkedReceivedSize {
			c.link.Abort()
		}
		c.checkedReceivedSize = receivedSize
	}
}

// chargeOutput accounts for what c has queued. Over the limit, it closes the connections with the
// most unread output until half the limit is free.
func (m *member) chargeOutput(c *connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.updateOutputSize(c); m.outputSize <= outputLimit {
		return
	}
	for {
		largest := c
		for candidate := range m.connections {
			if m.updateOutputSize(candidate); candidate.outputSize > largest.outputSize {
				largest = candidate
			}
		}
		if m.outputSize <= outputLimit/2 {
			return
		}
		m.counters.SlowReaders.Add(1)
		largest.link.Abort()
		m.updateOutputSize(largest)
	}
}

func (m *member) updateOutputSize(c *connection) {
	size := c.link.QueuedSize()
	m.outputSize += size - c.outputSize
	c.outputSize = size
}
