package session

import "time"

const (
	// A window that scales grows by WindowWeight for each windowLatency of the lowest latency, up to maxWindowFactor times,
	// as an origin's lane does with the round trip.
	windowLatency   = 20 * time.Millisecond
	maxWindowFactor = 4
	// It also holds what was confirmed in the last throughputPeriod, up to maxBusyWindowFactor times WindowWeight. So it
	// grows until requests take that long, which they do only in a saturated cluster.
	throughputPeriod    = 300 * time.Millisecond
	maxBusyWindowFactor = 8
)

// throughputMeter measures the weight that is confirmed in a throughputPeriod.
type throughputMeter struct {
	// weight has been confirmed since startedAt.
	weight    int
	startedAt time.Duration
	// periodWeight is the result of the last whole period.
	periodWeight int
}

func (m *throughputMeter) recordConfirmation(now time.Duration, weight int) {
	m.weight += weight
	if elapsed := now - m.startedAt; elapsed >= throughputPeriod {
		periodWeight := float64(m.weight) * float64(throughputPeriod) / float64(elapsed)
		*m = throughputMeter{startedAt: now, periodWeight: int(periodWeight)}
	}
}

// getWindowWeight returns the bound on the requests in flight while the origin refuses none.
func (s *Session) getWindowWeight() int {
	latency := &s.sender.requestLatency
	if !s.config.ScalesWindow || !latency.hasSample {
		return s.config.WindowWeight
	}
	distanceWeight := s.config.WindowWeight * min(max(int(latency.lowest/windowLatency), 1), maxWindowFactor)
	throughputWeight := min(s.sender.throughput.periodWeight, maxBusyWindowFactor*s.config.WindowWeight)
	return max(distanceWeight, throughputWeight)
}
