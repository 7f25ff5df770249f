package transport

import (
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	handshakeTimeout = 10 * time.Second
	// probeTimeout bounds the test of whether a peer is down.
	probeTimeout = 2 * time.Second
	// proofExchangeTicks spaces the proof exchanges with peers that should be dialing this replica.
	proofExchangeTicks = 5
	// warningInterval spaces warnings of one kind, so that a peer cannot flood the log.
	warningInterval = 30 * time.Second

	// A connection is stalled after its class's stallTicks plus stallRoundTrips without a received byte.
	// The dialer then prepares a replacement. After deadFactor times as long, either side aborts it.
	stallRoundTrips = 8
	deadFactor      = 4
	// A peer can inflate round trips, so their share of each timeout is capped.
	maxStallAllowance = 500 * time.Millisecond
	maxDeadAllowance  = 8 * time.Second
	// The kernel doubles its wait from minRetransmissionTimeout. From backoffTicks on, a new connection is faster.
	minRetransmissionTimeout = 200 * time.Millisecond
	backoffTicks             = 5

	// A session is transferring for transferTicks after a tick in which minTransferSize bytes moved.
	transferTicks   = 3
	minTransferSize = 1 << 10
	// A queued frame is stale after one to two times staleFrameTicks.
	staleFrameTicks = 10

	// connectPenalty is charged for each connection, which bounds the rate of connection events.
	connectPenalty = 50 * time.Millisecond
	// invalidFramePenalty is charged for a frame that the Handler rejects or that is too large.
	invalidFramePenalty = time.Second
)

// penaltyLimit, in seconds, suspends reading for as long as the penalties beyond its burst.
var penaltyLimit = tokenbucket.Limit{Rate: 1, Burst: 0.25}

// classLimit holds the limits of one class for one peer.
type classLimit struct {
	queueSize int
	// heartbeatTicks is the number of ticks without a sent frame after which a heartbeat is sent.
	heartbeatTicks int
	stallTicks     int
	// dropsStaleFrames is false for the class whose frames the receiver has asked for.
	dropsStaleFrames bool
}

// Only the control class needs frequent heartbeats, because losing it closes the others.
var classLimits = [protocol.ClassCount]classLimit{
	protocol.ClassControl: {queueSize: 1 << 20, heartbeatTicks: 2, stallTicks: 5, dropsStaleFrames: true},
	protocol.ClassBatch:   {queueSize: 8 << 20, heartbeatTicks: 10, stallTicks: 20, dropsStaleFrames: true},
	protocol.ClassBulk:    {queueSize: 16 << 20, heartbeatTicks: 10, stallTicks: 20},
}

// getTickInterval returns the period of liveness checks and dial attempts. It grows with
// replicaCount, so that the idle cost of a replica does not.
func getTickInterval(replicaCount int) time.Duration {
	return max(100*time.Millisecond, time.Duration(replicaCount)*2*time.Millisecond)
}

// getOverloadAllowance returns how much longer a peer may be silent while its kernel acknowledges every packet.
// It covers the handshakes with all peers on a twentieth of a core. New connections would only add to them.
func getOverloadAllowance(replicaCount int) time.Duration {
	return min(time.Duration(replicaCount)*30*time.Millisecond, 5*time.Second)
}

// isInLongBackoff reports whether a new connection would deliver sooner than the kernel's next retransmission.
func isInLongBackoff(tickInterval time.Duration, state link.TCPState) bool {
	return (backoffTicks*tickInterval)>>state.TimeoutCount <= minRetransmissionTimeout
}

// getSilenceTimeouts returns the silence after which a connection is stalled, and dead. Only the second
// grows with the time in queues, because a replacement waits in the same queues.
func (l *classLimit) getSilenceTimeouts(tickInterval, overloadAllowance time.Duration, state link.TCPState) (stallTimeout, deadTimeout time.Duration) {
	base := time.Duration(l.stallTicks) * tickInterval
	if state.TimeoutCount > 0 {
		overloadAllowance = 0
	}
	return base + overloadAllowance + min(stallRoundTrips*state.MinRoundTrip, maxStallAllowance).Truncate(tickInterval),
		deadFactor*base + overloadAllowance + min(deadFactor*stallRoundTrips*state.RoundTrip, maxDeadAllowance)
}
