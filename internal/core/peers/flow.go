package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// loadedWeight is the weight committed within one timeout from which CPU time matters more than latency.
	loadedWeight = 4 << 20
	// minSpareUplinkRate is the rate, in bytes per second, at which a correct replica is assumed to send the copies of
	// a batch. Fetching them sooner would congest a thin link further. See journal/congestion-collapse.md.
	minSpareUplinkRate = 4_000_000
	// windowDistance is the distance that adds one to the window factor. See journal/separate-machines.md.
	windowDistance = 7 * time.Millisecond
	// maxWindowFactor bounds the memory that a long distance lets each origin use.
	maxWindowFactor = 4
	// largeVoterCount is the size above which a slow voter may need intervals of over an eighth of the timeout.
	largeVoterCount = 50
)

// throughput sums committed weight over a sliding window.
type throughput struct {
	samples []throughputSample
	weight  int
}

type throughputSample struct {
	at     time.Duration
	weight int
}

// addSample drops the samples that are older than window.
func (t *throughput) addSample(now, window time.Duration, weight int) {
	t.weight = t.getWeight(now, window) + weight
	t.samples = append(t.samples, throughputSample{at: now, weight: weight})
}

func (t *throughput) getWeight(now, window time.Duration) int {
	for len(t.samples) > 0 && t.samples[0].at < now-window {
		t.weight -= t.samples[0].weight
		t.samples = t.samples[1:]
	}
	return t.weight
}

// RecordCommit counts the weight of a committed block.
func (t *Timing) RecordCommit(weight int) {
	t.throughput.addSample(t.clock.Now(), t.NetworkTimeout(), weight)
}

// RecordOwnCommit counts the weight of a committed batch of this replica's lane.
func (t *Timing) RecordOwnCommit(weight int) {
	t.ownThroughput.addSample(t.clock.Now(), t.committee.BaseTimeout, weight)
}

// SetOwnHeldWeight takes the weight of this replica's unordered batches.
func (t *Timing) SetOwnHeldWeight(weight int) { t.ownHeldWeight = weight }

// GetRecentWeight returns the weight committed within the last network timeout.
func (t *Timing) GetRecentWeight() int {
	return t.throughput.getWeight(t.clock.Now(), t.NetworkTimeout())
}

// GetWeightPerBaseTimeout returns GetRecentWeight as a rate, which queues and packet loss do not raise.
func (t *Timing) GetWeightPerBaseTimeout() int {
	return int(float64(t.GetRecentWeight()) * float64(t.committee.BaseTimeout) / float64(t.NetworkTimeout()))
}

// IsLoaded selects the policies that save CPU time. No deadline reads it, because faulty origins can make it true.
func (t *Timing) IsLoaded() bool { return t.GetRecentWeight() >= loadedWeight }

// GetTargetLatency returns the time from a batch to its commit at which flow control stops admitting more.
func (t *Timing) GetTargetLatency() time.Duration {
	return 2*t.StatusInterval() + 3*(t.distance+t.writeDelay)
}

// GetWindowFactor returns the multiple by which limits on unordered weight grow with the distance,
// since throughput is at most that weight per commit latency.
func (t *Timing) GetWindowFactor() int { return min(1+int(t.distance/windowDistance), maxWindowFactor) }

// GetOwnWindowFactor returns the window factor of this replica's lane. A busy lane may hold what it commits in half a base
// timeout, because queues in a loaded cluster lengthen the commit latency whatever the distance.
func (t *Timing) GetOwnWindowFactor() int {
	busyWeight := t.ownThroughput.getWeight(t.clock.Now(), t.committee.BaseTimeout) / 2
	// Receivers keep twice the lane weight, and must not evict the batches of a busy lane when commits stall.
	heldWeight := t.ownHeldWeight * 4 / 7
	factor := 1 + max(busyWeight, heldWeight)/int(t.committee.LaneWeight)
	return max(t.GetWindowFactor(), min(factor, maxWindowFactor))
}

// GetLaneWeight returns the bound on the unordered batches of an origin that is not busy.
func (t *Timing) GetLaneWeight() int { return int(t.committee.LaneWeight) * t.GetWindowFactor() }

// GetOwnLaneWeight returns the bound on this origin's unordered batches.
func (t *Timing) GetOwnLaneWeight() int { return int(t.committee.LaneWeight) * t.GetOwnWindowFactor() }

// GetOriginLaneWeight returns the bound that origin applies to its unordered batches. It may be busier or more distant than this replica.
func (t *Table) GetOriginLaneWeight(origin protocol.MemberID) int {
	if origin == t.self {
		return t.timing.GetOwnLaneWeight()
	}
	factor := t.timing.GetWindowFactor()
	if status := t.peers[origin].Status; status != nil {
		factor = max(factor, min(int(status.WindowFactor), maxWindowFactor))
	}
	return int(t.committee.LaneWeight) * factor
}

// GetShortestInterval returns the least time between batches or blocks, which is configured on a local network. More than
// a few per round trip save little latency.
func (t *Timing) GetShortestInterval(configured time.Duration) time.Duration {
	if t.GetWindowFactor() == 1 {
		return configured
	}
	return max(configured, min(t.distance/2, configured*5/2), t.distance/6)
}

// GetMaxInterval bounds the time by which pacing delays a batch or a block.
func (t *Timing) GetMaxInterval() time.Duration { return t.ScaleByClusterSize(t.NetworkTimeout() / 8) }

// ScaleByClusterSize lengthens an interval in proportion to the cost of a block, from largeVoterCount voters to twice as many.
func (t *Timing) ScaleByClusterSize(interval time.Duration) time.Duration {
	return interval * time.Duration(min(max(t.VoterCount(), largeVoterCount), 2*largeVoterCount)) / largeVoterCount
}

// GetBatchLag returns how long a batch may trail its proposal. The detour through a relay is a whole round trip if
// origin, leader and this replica share a site. The lower limit covers the scheduling delays of busy machines.
func (t *Timing) GetBatchLag() time.Duration {
	return max(t.meanRoundTrip+t.TickInterval()/4, t.StatusInterval()/2)
}

// GetPushTimeout returns how much later than at a peer a pushed batch may arrive here. Payloads wait in longer
// queues than statuses do.
func (t *Timing) GetPushTimeout() time.Duration {
	return t.GetBatchLag() + t.TickInterval() + 4*max(t.meanRoundTrip-t.distance, 0)
}

// GetLaneTimeout returns for how long a voter waits for a batch that peers have acknowledged. An urgent fetch makes
// no allowance for jitter, because the leader's deadline makes none.
func (t *Timing) GetLaneTimeout(isUrgent bool) time.Duration {
	if isUrgent {
		return t.GetBatchLag() + t.TickInterval()
	}
	return t.GetPushTimeout()
}

// GetBroadcastTime returns the time that a correct replica may need to send size bytes to every other voter.
func (t *Timing) GetBroadcastTime(size int) time.Duration {
	return time.Duration(size) * time.Duration(t.committee.VoterCount()-1) * (time.Second / minSpareUplinkRate)
}
