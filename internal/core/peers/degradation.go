package peers

import (
	"math"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// degradedFactor is the multiple of the others' delay above which a replica is degraded. See journal/gray-failures.md.
const degradedFactor = 3

// maxComparedDelay keeps a claim from overflowing when it is multiplied by degradedFactor.
const maxComparedDelay = math.MaxInt64 / (degradedFactor + 1)

// queueingTolerance is the difference between two queueing delays that is measurement noise.
const queueingTolerance = time.Millisecond

// GetDegradedDuration returns for how long this replica's disk or link has been far slower than those of
// a quorum that does not include it, or 0. False claims can degrade only a replica that is that much slower
// than f+1 correct ones.
func (t *Table) GetDegradedDuration() time.Duration { return max(t.slowAt-t.healthyAt, 0) }

// IsDegradedByWrites reports whether log writes have been too slow at any time in the current degradation.
func (t *Table) IsDegradedByWrites() bool { return t.slowWriteAt > t.healthyAt }

func (t *Table) updateDegradation(previousWriteDelay time.Duration) {
	others, found := t.findRankedValue(t.committee.Quorum(), func(peer *Peer) (time.Duration, bool) {
		if !t.canVote(peer) {
			return 0, false
		}
		// Like the own write delay, a claim counts in full, so that the fastest voter is never degraded.
		return min(max(peer.Status.WriteDelay, peer.Status.QueueingDelay, 0), maxComparedDelay), true
	})
	limit := degradedFactor*others + t.committee.StatusInterval
	queueing, writing := t.timing.QueueingDelay(), t.timing.ownWriteDelay
	if writing > limit {
		t.slowWriteAt = t.tickedAt
	}
	if !found || max(queueing, writing) <= limit {
		t.healthyAt = t.tickedAt
	} else if queueing > limit || writing >= previousWriteDelay {
		// A falling write delay is only the memory of an earlier write.
		t.slowAt = t.tickedAt
	}
}

// IsNearAndHealthy reports whether member votes, has just been heard, and answers about as fast as a quorum.
func (t *Table) IsNearAndHealthy(member protocol.MemberID) bool {
	peer, tolerance := &t.peers[member], t.committee.TickInterval()/4
	return t.isVoting(peer) && t.clock.Now()-peer.HeardAt < t.committee.StatusInterval*5/4 && peer.Status.Epoch == t.committee.Epoch &&
		peer.roundTrip.GetMean() <= t.timing.meanRoundTrip*5/4+tolerance
}

// IsSlowerThanMedian reports whether the statuses of member wait in queues for much longer than those of most voters. The
// quorum rank cannot show that: while f voters are away, it is the delay of the slowest one.
func (t *Table) IsSlowerThanMedian(member protocol.MemberID) bool {
	return t.peers[member].queueingDelay > t.timing.medianQueueingDelay*3/2+queueingTolerance
}
