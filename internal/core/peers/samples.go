package peers

import (
	"slices"
	"time"
)

// Latency holds the last few samples of a duration.
type Latency struct {
	samples     [4]time.Duration
	sampleCount int
}

// AddSample records one measurement.
func (l *Latency) AddSample(sample time.Duration) {
	l.samples[l.sampleCount%len(l.samples)] = sample
	l.sampleCount++
}

func (l *Latency) listSamples() []time.Duration {
	return l.samples[:max(1, min(l.sampleCount, len(l.samples)))]
}

// GetMinimum follows a lasting change and ignores a spike. It returns 0 before the first sample.
func (l *Latency) GetMinimum() time.Duration { return slices.Min(l.listSamples()) }

// GetMean returns 0 before the first sample.
func (l *Latency) GetMean() time.Duration {
	var sum time.Duration
	for _, sample := range l.listSamples() {
		sum += sample
	}
	return sum / time.Duration(len(l.listSamples()))
}

// extremes holds the lowest and highest samples of the current and the previous period.
type extremes struct {
	lowest, highest [2]time.Duration
	// periodEndsAt is 0 before the first sample.
	periodEndsAt time.Duration
}

func (e *extremes) addSample(now, period, sample time.Duration) {
	if e.periodEndsAt == 0 || now >= e.periodEndsAt+period {
		// The previous period has no sample.
		e.lowest[0], e.highest[0] = sample, sample
	}
	if now >= e.periodEndsAt {
		e.lowest, e.highest, e.periodEndsAt = [2]time.Duration{sample, e.lowest[0]}, [2]time.Duration{sample, e.highest[0]}, now+period
	}
	e.lowest[0], e.highest[0] = min(e.lowest[0], sample), max(e.highest[0], sample)
}

func (e *extremes) getLowest() time.Duration { return min(e.lowest[0], e.lowest[1]) }

func (e *extremes) getHighest() time.Duration { return max(e.highest[0], e.highest[1]) }
