package frontend

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	// reservedKeyConnections of the member's connections are available to each of its keys.
	reservedKeyConnections = 2
	// A key gets this many queries and subscriptions even if the other key has used up the member's.
	reservedKeyQueries       = 4
	reservedKeySubscriptions = 4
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
	if isKeyRetired(c) {
		return errConnectionRefused
	}
	if c.outdated != nil && refusesOutdatedClients.Load() {
		return c.outdated
	}
	if len(m.connections) >= m.connectionLimit && !m.evictForKey(c.key) {
		return errConnectionRefused
	}
	m.connections[c] = struct{}{}
	m.counters.Connections.Add(1)
	return nil
}

// evictForKey closes a connection of another key if key has less than its reserve, and reports whether it has. The holder
// of a leaked gateway key must not keep the client key from rotating it. The caller holds the mutex.
func (m *member) evictForKey(key protocol.KeyID) bool {
	var evicted *connection
	keyConnectionCount := 0
	for c := range m.connections {
		if c.key == key {
			keyConnectionCount++
		} else {
			evicted = c
		}
	}
	if evicted == nil || keyConnectionCount >= min(reservedKeyConnections, m.connectionLimit/2) {
		return false
	}
	delete(m.connections, evicted)
	evicted.link.Abort()
	return true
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
