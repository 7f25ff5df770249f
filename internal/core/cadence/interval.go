package cadence

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
)

const (
	// loadedPacingFactor lengthens the interval of a loaded cluster. Its requests then wait mostly for
	// signature checks and execution, which the latency of blocks leaves out; see journal/pacing.md.
	loadedPacingFactor = 3
	// originCost, times Tuning.PacingPercent, lengthens the interval for each origin in a block. Each sends a batch to every
	// replica in each interval, whatever its load. See journal/one-clock.md.
	originCost = 500 * time.Microsecond
	// certificateLead is the time by which a follower should hold the prepare certificate of a block before the next
	// proposal arrives.
	certificateLead = 500 * time.Microsecond
	// maxVotePeriodFactor times the least interval bounds the alignment of votes, which takes longer while a quorum needs every voter.
	maxVotePeriodFactor = 3
	// amortizedWeight is the weight of a block beside which its fixed cost no longer matters.
	amortizedWeight = 1 << 20
	// maxOverloadIntervalPerVoter bounds the interval of a small cluster, whose blocks are cheap.
	maxOverloadIntervalPerVoter = 2 * time.Millisecond
	// smoothingDivisor limits each change of the interval, because clients act on a prediction that is one interval old.
	smoothingDivisor = 4
)

// Interval chooses the time between two partly filled blocks of a leader.
type Interval struct {
	timing *peers.Timing
	tuning *environment.Tuning

	// PrepareLatency and CommitLatency are the times from a proposal to its two certificates.
	PrepareLatency, CommitLatency peers.Latency
	current                       time.Duration
}

// NewInterval returns an Interval without samples.
func NewInterval(timing *peers.Timing, tuning *environment.Tuning) *Interval {
	return &Interval{timing: timing, tuning: tuning}
}

// ChooseNext returns the interval after a block with batches of originCount origins. It is at least configured.
// alignsVotes asks for an interval at which the followers' broadcast votes share their writes.
func (i *Interval) ChooseNext(configured time.Duration, originCount int, alignsVotes bool) time.Duration {
	shortest := i.timing.GetShortestInterval(configured)
	if i.tuning.PacingPercent == 0 {
		return max(shortest, i.timing.GetLoadInterval())
	}
	longest := i.timing.GetMaxInterval()
	if i.timing.GetWindowFactor() > 1 {
		// Long intervals fill the links in bursts.
		longest = min(2*shortest, longest)
	}
	target := max(i.getQueueingShare(), configured+i.getShare(time.Duration(originCount)*originCost))
	target = max(min(target, longest), i.getOverloadInterval())
	if alignsVotes {
		target = max(target, min(i.getVotePeriod(shortest), max(longest, maxVotePeriodFactor*shortest), i.timing.GetMaxInterval()))
	}
	i.current = max(i.current+(target-i.current)/smoothingDivisor, shortest, i.timing.GetLoadInterval())
	return i.current
}

func (i *Interval) getShare(duration time.Duration) time.Duration {
	return duration * time.Duration(i.tuning.PacingPercent) / 100
}

// getQueueingShare returns a share of the time that a commit spends in the queues of disks and CPUs, to which each
// block adds a fixed cost.
func (i *Interval) getQueueingShare() time.Duration {
	share := i.getShare(i.CommitLatency.GetMinimum() - 2*i.timing.RoundTrip())
	if i.timing.IsLoaded() {
		return share * loadedPacingFactor
	}
	return share
}

// getOverloadInterval returns the least interval beside a needed voter that cannot keep up with the fixed cost of each block.
// It subtracts the distance and not the round trip, because statuses wait in that voter's queue too.
// See journal/slow-needed-voter.md.
func (i *Interval) getOverloadInterval() time.Duration {
	if i.timing.Distance() == 0 {
		return 0 // An unknown distance would count as a queue.
	}
	fillTime := i.timing.NetworkTimeout() * amortizedWeight / time.Duration(max(i.timing.GetRecentWeight(), 1))
	limit := min(fillTime, time.Duration(i.timing.VoterCount())*maxOverloadIntervalPerVoter, i.timing.GetMaxInterval())
	queueingTime := i.CommitLatency.GetMean() - 2*i.timing.Distance()
	return min(i.timing.ScaleByClusterSize(i.getShare(queueingTime)), limit)
}

// getVotePeriod returns the interval at which a follower's COMMIT falls due with its PREPARE of a later block. The
// COMMIT follows the PREPARE of its own block by one hop and one sync, which is a whole number of such intervals.
func (i *Interval) getVotePeriod(shortest time.Duration) time.Duration {
	hop := i.timing.Distance() / 2
	intervalCount := max(hop/max(shortest, 1), 1)
	return (i.PrepareLatency.GetMean() - hop + certificateLead) / intervalCount
}
