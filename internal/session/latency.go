package session

import "time"

const (
	// A timeout is latencyFactor times a smoothed latency, and at least minTimeout.
	latencyFactor = 3
	minTimeout    = 250 * time.Millisecond
	// maxTimeoutFactor bounds it in base timeouts. A large cluster needs longer for its clients' windows, and
	// each timeout adds a window of duplicates.
	maxTimeoutFactor = 10
	// initialLatency gives the registration time to cross a slow link.
	initialLatency = 250 * time.Millisecond
)

// latencyEstimate is a moving average of the time from signing to confirmation.
type latencyEstimate struct {
	value     time.Duration
	lowest    time.Duration
	hasSample bool
	sampledAt time.Duration
}

// addSample limits the sample to the timeout, so that a long outage weighs no more than a short one.
func (e *latencyEstimate) addSample(now, signedAt, baseTimeout time.Duration) {
	sample := min(now-signedAt, e.getTimeout(0, baseTimeout))
	if !e.hasSample {
		e.value, e.lowest, e.hasSample = sample, sample, true
	}
	e.value += (sample - e.value) / 4
	e.lowest, e.sampledAt = min(e.lowest, sample), now
}

func (e *latencyEstimate) getTimeout(doublingCount int, baseTimeout time.Duration) time.Duration {
	return getBackoff(max(latencyFactor*e.value, minTimeout), doublingCount, maxTimeoutFactor*baseTimeout)
}
