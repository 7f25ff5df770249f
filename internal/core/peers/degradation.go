package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// A replica is degraded if a delay of its own exceeds degradedFactor times that of a quorum of the others,
	// plus a margin. See journal/gray-failures.md.
	degradedFactor = 3
	// The margins are the base timeout divided by these.
	writeMarginDivisor    = 5
	queueingMarginDivisor = 16
)

// QueueingDelay returns the part of RoundTrip that is spent in the queues of links and CPUs.
func (t *Timing) QueueingDelay() time.Duration {
	if t.baseRoundTrip == 0 {
		return 0
	}
	return t.roundTrip - t.baseRoundTrip
}

// GetDegradedDuration returns for how long this replica's disk or link has been far slower than those of
// a quorum that does not include it, or 0. False claims can degrade only a replica that is that much slower
// than f+1 correct ones.
func (t *Table) GetDegradedDuration() time.Duration { return max(t.slowAt-t.healthyAt, 0) }

func isFarAbove[T ~int64](value, usual, margin T) bool {
	return value > margin && (value-margin)/degradedFactor > usual
}

// isOutlier reports whether own is far above the claims of a quorum of the other voters.
func isOutlier[T ~int64](t *Table, own, margin T, getClaim func(*protocol.Status) T) bool {
	if own <= margin {
		return false
	}
	others, found := findRankedValue(t, false, func(peer *Peer) (T, bool) {
		if !t.isVoting(peer) {
			return 0, false
		}
		return max(getClaim(peer.Status), 0), true
	})
	return found && isFarAbove(own, others, margin)
}

func (t *Table) updateDegradation(previousWriteDelay time.Duration) {
	timeout := t.committee.BaseTimeout
	hasSlowDisk := isOutlier(t, t.timing.ownWriteDelay, timeout/writeMarginDivisor, func(status *protocol.Status) time.Duration { return status.WriteDelay })
	hasQueues := isOutlier(t, t.timing.QueueingDelay(), timeout/queueingMarginDivisor, func(status *protocol.Status) time.Duration { return status.QueueingDelay })
	hasLoss := isOutlier(t, t.loss.persistent, lossMargin, func(status *protocol.Status) protocol.LossRate { return status.LossRate })
	// At saturation the leader has the fullest link, and the next leader would too.
	hasSlowLink := (hasQueues || hasLoss) && !t.timing.IsSaturated()
	if !hasSlowDisk && !hasSlowLink {
		t.healthyAt = t.tickedAt
	} else if hasSlowLink || t.timing.ownWriteDelay >= previousWriteDelay {
		// A falling write delay is only the memory of an earlier write.
		t.slowAt = t.tickedAt
	}
}

func (t *Table) isVoting(peer *Peer) bool {
	return peer.Status != nil && peer.Status.Voting && !peer.IsDown && t.isRecent(peer.HeardAt)
}

// IsQuorumVoting reports whether a quorum, which may include this replica, is reachable and claims to vote.
func (t *Table) IsQuorumVoting() bool {
	_, found := t.findQuorumValue(func(peer *Peer) (time.Duration, bool) { return 0, t.isVoting(peer) })
	return found
}

// IsNearAndHealthy reports whether peer votes, has just been heard, answers about as fast as a quorum,
// and does not lose far more packets than this replica.
func (t *Table) IsNearAndHealthy(member protocol.MemberID) bool {
	peer := &t.peers[member]
	return t.isVoting(peer) && t.clock.Now()-peer.HeardAt < t.committee.StatusInterval*5/4 && peer.Status.Epoch == t.committee.Epoch &&
		peer.lastRoundTrip <= t.timing.roundTrip*5/4+t.timing.roundTripExcess+t.committee.TickInterval()/4 &&
		!isFarAbove(peer.Status.LossRate, t.GetLossRate(), lossMargin)
}
