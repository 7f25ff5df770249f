package peers

import "time"

const (
	// maxLoadInterval is the interval beyond which the peak of 31 replicas rose no further; see journal/peak.md.
	maxLoadInterval = 40 * time.Millisecond
	// weightPerMillisecond is the weight committed within a base timeout that adds a millisecond to the interval. That makes
	// 11 ms at 100,000 payments a second.
	weightPerMillisecond = 512 << 10
	// maxLoadIntervalPerVoter bounds the interval of a small cluster, whose blocks are cheap.
	maxLoadIntervalPerVoter = 1500 * time.Microsecond
)

// GetLoadInterval returns the least time between partly filled blocks or batches that the load calls for. It grows with
// the rate of a loaded cluster. It also grows as the load share falls, because the lagging voter must follow every block.
func (t *Timing) GetLoadInterval() time.Duration {
	interval := time.Duration((1 - t.loadShare) * float64(maxLoadInterval))
	if !t.IsLoaded() {
		return interval
	}
	rateInterval := time.Duration(t.GetWeightPerBaseTimeout()/weightPerMillisecond) * time.Millisecond
	limit := min(time.Duration(t.committee.VoterCount())*maxLoadIntervalPerVoter, maxLoadInterval)
	return max(interval, min(rateInterval, limit))
}
