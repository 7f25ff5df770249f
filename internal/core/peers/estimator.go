package peers

import (
	"cmp"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// delaysPerTimeout leaves room for the round trips and log writes of a view change and a commit.
	delaysPerTimeout = 12
	// memoryTimeouts is the period, in base timeouts, of a peer's distance. A sample counts for at most two.
	memoryTimeouts = 10
	// outageTimeouts without a sample end that memory, since the outage may have changed the route.
	outageTimeouts = 4
	// lossMemoryTimeouts is that period for packet loss. Two of them and the transport's meter of 1 s end within 10 s.
	lossMemoryTimeouts = 8
	// minDistanceSampleCount excludes the slow first exchanges of a process from the distance.
	minDistanceSampleCount = 6
	// Each percent of persistent packet loss adds delayPerLossPercent to a round trip, up to maxLossDelay, the
	// shortest retransmission timeout of TCP on Linux.
	delayPerLossPercent, maxLossDelay = 50 * time.Millisecond, 200 * time.Millisecond
	// A peer's queueing delay is averaged over about queueingSampleCount round trips. Each counts for at most a base timeout
	// divided by queueingLimitDivisor, so that one pause is soon forgotten.
	queueingSampleCount, queueingLimitDivisor = 8, 10
	// MaxWriteDelay bounds the effect of slow disks, or of claims of them.
	MaxWriteDelay = 3 * time.Second
	// StallThreshold is the duration of a write from which a replica's status says that it does not vote.
	StallThreshold = time.Second
)

// LossSource returns the recent packet loss towards peer, or 0 unless that is spread over time.
type LossSource func(peer protocol.MemberID) protocol.LossRate

// link is the estimate for one peer.
type link struct {
	// roundTrip includes lossDelay, and distance does not.
	roundTrip           Latency
	distance, lossDelay extremes
	// queueingDelay is the moving average of the time by which a round trip exceeds the distance.
	queueingDelay time.Duration
	sampledAt     time.Duration
}

func (l *link) addSample(now, baseTimeout, roundTrip time.Duration, loss protocol.LossRate) {
	lossPercent := float64(max(loss, 0)) / float64(protocol.LossPercent)
	l.lossDelay.addSample(now, lossMemoryTimeouts*baseTimeout, time.Duration(min(lossPercent*float64(delayPerLossPercent), float64(maxLossDelay))))
	if now-l.sampledAt > outageTimeouts*baseTimeout {
		l.distance = extremes{}
	}
	l.sampledAt = now
	l.distance.addSample(now, memoryTimeouts*baseTimeout, roundTrip)
	l.roundTrip.AddSample(min(roundTrip+l.lossDelay.getHighest(), baseTimeout))
	l.queueingDelay += (min(roundTrip-l.distance.getLowest(), baseTimeout/queueingLimitDivisor) - l.queueingDelay) / queueingSampleCount
}

// Timing holds the estimates at the quorum rank. Others read them when they check a deadline, so a value stops
// mattering as soon as it changes.
type Timing struct {
	clock     environment.Clock
	committee *protocol.Committee

	distance, roundTrip, meanRoundTrip time.Duration
	ownWriteDelay, writeDelay          time.Duration
	// medianQueueingDelay is that of the links to the voters.
	medianQueueingDelay       time.Duration
	throughput, ownThroughput throughput
	ownHeldWeight             int
	// loadShare is the last result of Table.UpdateLoadShare.
	loadShare float64
	// linkBacklog is the result of GetLinkBacklog. backloggedAt is the last tick at which it exceeded a tick.
	linkBacklog, backloggedAt time.Duration
	// fullTicks holds the times of the latest ticks at which the link was full, oldest first.
	fullTicks []time.Duration
}

// VoterCount returns the number of voters in the newest known epoch.
func (t *Timing) VoterCount() int { return t.committee.VoterCount() }

// StatusInterval returns the period of heartbeats and retransmission.
func (t *Timing) StatusInterval() time.Duration { return t.committee.StatusInterval }

// TickInterval returns the period at which deadlines are checked.
func (t *Timing) TickInterval() time.Duration { return t.committee.TickInterval() }

// Distance returns the round trip to a quorum without queueing.
func (t *Timing) Distance() time.Duration { return t.distance }

// RoundTrip returns the round trip within which a quorum answers. It is at most the base timeout.
func (t *Timing) RoundTrip() time.Duration { return t.roundTrip }

// QueueingDelay returns the part of RoundTrip that is caused by queues and packet loss.
func (t *Timing) QueueingDelay() time.Duration { return t.roundTrip - cmp.Or(t.distance, t.roundTrip) }

// WriteDelay returns the duration of the slowest recent log write, of this replica or at the quorum rank.
func (t *Timing) WriteDelay() time.Duration { return t.writeDelay }

// OwnWriteDelay returns this replica's part of WriteDelay.
func (t *Timing) OwnWriteDelay() time.Duration { return t.ownWriteDelay }

// NetworkTimeout returns the base timeout, or more for long round trips.
func (t *Timing) NetworkTimeout() time.Duration {
	return max(t.committee.BaseTimeout, delaysPerTimeout*t.roundTrip)
}

// GetBaseHeartbeatTimeout returns the time within which a message that goes with each status is repeated on a fast
// network, even if one copy is lost.
func (t *Timing) GetBaseHeartbeatTimeout() time.Duration {
	return max(t.committee.BaseTimeout, 5*t.StatusInterval()) / 2
}

// GetClockSpeed returns the speed of the quorum clock while it runs, which is at most 1.
func (t *Timing) GetClockSpeed() float64 {
	return t.getSpeedForDelay(max(t.meanRoundTrip, t.writeDelay))
}

func (t *Timing) getSpeedForDelay(delay time.Duration) float64 {
	return float64(t.committee.BaseTimeout) / float64(max(t.committee.BaseTimeout, delaysPerTimeout*delay))
}

// updateEstimates keeps each estimate for which fewer than a quorum of voters have samples.
func (t *Timing) updateEstimates(table *Table, ownWriteDelay time.Duration) {
	update := func(estimate *time.Duration, limit time.Duration, getValue func(*Peer) (time.Duration, bool)) {
		if value, found := table.findQuorumValue(func(peer *Peer) (time.Duration, bool) {
			if peer.Status == nil || !table.isReachable(peer) {
				return 0, false
			}
			return getValue(peer)
		}); found {
			*estimate = value
		}
		*estimate = min(*estimate, limit)
	}
	// Statuses that were buffered during a pause look as slow as the pause was long, so round trips rise no faster than time passes.
	update(&t.roundTrip, t.roundTrip+t.TickInterval(), func(peer *Peer) (time.Duration, bool) {
		return peer.roundTrip.GetMinimum(), peer.roundTrip.sampleCount > 1
	})
	update(&t.meanRoundTrip, t.meanRoundTrip+t.TickInterval(), func(peer *Peer) (time.Duration, bool) {
		return peer.roundTrip.GetMean(), table.canVote(peer)
	})
	update(&t.distance, t.roundTrip, func(peer *Peer) (time.Duration, bool) {
		return peer.distance.getLowest(), peer.roundTrip.sampleCount >= minDistanceSampleCount
	})
	update(&t.writeDelay, MaxWriteDelay, func(peer *Peer) (time.Duration, bool) { return peer.Status.WriteDelay, table.canVote(peer) })
	if median, found := table.findRankedValue(t.committee.VoterCount()/2, func(peer *Peer) (time.Duration, bool) {
		return peer.queueingDelay, table.canVote(peer)
	}); found {
		t.medianQueueingDelay = median
	}
	t.ownWriteDelay, t.writeDelay = ownWriteDelay, max(t.writeDelay, min(ownWriteDelay, MaxWriteDelay))
}

// findQuorumValue returns the lowest value that a quorum does not exceed, among the voters that have one.
// This replica counts as 0. While a quorum of correct voters has values, no other can raise the result.
func (t *Table) findQuorumValue(getValue func(*Peer) (time.Duration, bool)) (time.Duration, bool) {
	if t.committee.IsVoter(t.self) {
		return t.findRankedValue(t.committee.Quorum()-1, getValue)
	}
	return t.findRankedValue(t.committee.Quorum(), getValue)
}

// findRankedValue returns the rank-th lowest value of the other voters.
func (t *Table) findRankedValue(rank int, getValue func(*Peer) (time.Duration, bool)) (time.Duration, bool) {
	t.scratch = t.scratch[:0]
	for _, voter := range t.committee.ListVoters() {
		if value, hasValue := getValue(&t.peers[voter]); hasValue && voter != t.self {
			t.scratch = append(t.scratch, value)
		}
	}
	if len(t.scratch) < rank {
		return 0, false
	}
	slices.Sort(t.scratch)
	return t.scratch[rank-1], true
}
