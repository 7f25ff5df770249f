package peers

import (
	"slices"
	"time"
)

// Latency is the minimum of the last few samples. It follows a lasting change and ignores a spike.
type Latency struct {
	samples     [4]time.Duration
	sampleCount int
}

// AddSample records one measurement.
func (l *Latency) AddSample(sample time.Duration) {
	l.samples[l.sampleCount%len(l.samples)] = sample
	l.sampleCount++
}

// GetMinimum returns the latency, or 0 before the first sample.
func (l *Latency) GetMinimum() time.Duration {
	return slices.Min(l.samples[:max(1, min(l.sampleCount, len(l.samples)))])
}

// GetPacedInterval returns the interval between batches or blocks whose commit takes latency, of which
// roundTripCount round trips are network delay. The rest is time in the queues of disks and CPUs. Each
// batch or block adds a fixed cost to those queues, so fewer and larger ones are sent when they are long:
// the interval is percent of that time.
func (t *Timing) GetPacedInterval(configured time.Duration, latency *Latency, roundTripCount time.Duration, percent int) time.Duration {
	queueing := latency.GetMinimum() - roundTripCount*t.RoundTrip()
	shortest, longest := t.getIntervalRange(configured)
	return max(shortest, min(queueing*time.Duration(percent)/100, longest))
}
