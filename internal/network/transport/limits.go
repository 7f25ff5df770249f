package transport

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// handshakesPerPeer times the cluster size bounds the inbound handshakes.
	handshakesPerPeer = 8

	// A connection is stalled after its class's stallTicks plus stallRoundTrips without a received byte.
	// The dialer then prepares a replacement. After deadFactor times as long, either side aborts it.
	stallRoundTrips = 8
	deadFactor      = 4

	// budgetBurst is how far a peer may run ahead of its rates.
	budgetBurst = 250 * time.Millisecond
	// connectCost is charged for each connection, which bounds the rate of connection events.
	connectCost = 50 * time.Millisecond
	// invalidFrameCost is charged for a frame that the Handler rejects or that is too large.
	invalidFrameCost = time.Second
)

// classLimit holds the limits of one class for one peer.
type classLimit struct {
	queueSize       int
	framesPerSecond int
	bytesPerSecond  int
	// heartbeatTicks is the number of ticks without a sent frame after which a heartbeat is sent.
	heartbeatTicks int
	stallTicks     int
}

// Only the control class needs frequent heartbeats, because losing it closes the others.
var classLimits = [protocol.ClassCount]classLimit{
	protocol.ClassControl: {queueSize: 1 << 20, framesPerSecond: 10_000, bytesPerSecond: 32 << 20, heartbeatTicks: 2, stallTicks: 5},
	protocol.ClassBatch:   {queueSize: 8 << 20, framesPerSecond: 10_000, bytesPerSecond: 256 << 20, heartbeatTicks: 10, stallTicks: 20},
	protocol.ClassBulk:    {queueSize: 16 << 20, framesPerSecond: 10_000, bytesPerSecond: 512 << 20, heartbeatTicks: 10, stallTicks: 20},
}

// getTickInterval returns the period of liveness checks and dial attempts. It grows with
// replicaCount, so that the idle cost of a replica does not.
func getTickInterval(replicaCount int) time.Duration {
	return max(100*time.Millisecond, time.Duration(replicaCount)*2*time.Millisecond)
}

// getFrameCost returns the share of a second's budget that a frame of size bytes uses.
func (l *classLimit) getFrameCost(size int) time.Duration {
	return time.Second/time.Duration(l.framesPerSecond) + time.Duration(size)*time.Second/time.Duration(l.bytesPerSecond)
}

// budget limits what one peer sends in one class. It outlives connections.
type budget struct {
	// paidUntil is the time at which all charged costs will have been earned.
	paidUntil time.Duration
}

// charge adds cost and returns how long to wait before reading more.
func (b *budget) charge(now, cost time.Duration) time.Duration {
	b.paidUntil = max(b.paidUntil, now) + cost
	return max(0, b.paidUntil-now-budgetBurst)
}
