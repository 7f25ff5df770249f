package frontend

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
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
	// Participants share admission, input and output. Each has its own reservedInput, which is nil for other members.
	admission            *admission
	input, reservedInput *rate.Limiter
	output               *outputBudget
	subscriptionLimit    int
	readSize             *semaphore.Weighted
	// Queries that need the archive have their own queue, so a stalled archive delays no other query.
	queries, archiveQueries *queryQueue
	// outdatedClient is the result of Frontend.GetOutdatedClient.
	outdatedClient atomic.Pointer[OutdatedClient]

	mutex           sync.Mutex
	connectionLimit int
	connections     map[*connection]struct{}

	// The admission mutex guards queue, and the router mutex guards subscriptionCount.
	queue             memberQueue
	subscriptionCount int
}

func newMember(counters *Counters, admission *admission) *member {
	return &member{
		counters:          counters,
		admission:         admission,
		output:            newOutputBudget(counters, outputLimit),
		subscriptionLimit: subscriptionLimit,
		input:             rate.NewLimiter(inputRate, inputBurst),
		readSize:          semaphore.NewWeighted(readSizeLimit),
		queries:           newQueryQueue(queryLimit),
		archiveQueries:    newQueryQueue(archiveQueryLimit),
		connections:       make(map[*connection]struct{}),
	}
}

func (m *member) setConnectionLimit(limit int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.connectionLimit = limit
}

// waitForInput charges size bytes to the member's input rate.
func (m *member) waitForInput(ctx context.Context, size int) error {
	if m.reservedInput != nil && m.reservedInput.AllowN(time.Now(), size) {
		return nil
	}
	return m.input.WaitN(ctx, size)
}

// closeConnections closes the connections that isSelected accepts.
func (m *member) closeConnections(isSelected func(*connection) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for c := range m.connections {
		if isSelected(c) {
			c.link.Abort()
		}
	}
}

// addConnection returns errConnectionRefused or c.outdated if it does not add c.
func (m *member) addConnection(c *connection, isKeyRetired func(*connection) bool, refusesOutdatedClients *atomic.Bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.connections) >= m.connectionLimit || isKeyRetired(c) {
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
	m.output.chargeOutput(c)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.connections, c)
	m.counters.Connections.Add(-1)
}

// closeIdleConnections closes the connections that received nothing since the previous call.
func (m *member) closeIdleConnections() {
	m.closeConnections(func(c *connection) bool {
		previousSize := c.checkedReceivedSize
		c.checkedReceivedSize = c.link.ReceivedSize()
		return c.checkedReceivedSize == previousSize
	})
}
