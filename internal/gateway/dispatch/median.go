package dispatch

import (
	"slices"
	"sync/atomic"
	"time"
)

const medianSampleCount = 15

// medianDuration is the median of the latest samples, which one stalled sync does not change. Its zero value is 0.
type medianDuration struct {
	// Only the one caller of addSample uses samples and addedCount.
	samples    [medianSampleCount]time.Duration
	addedCount int
	median     atomic.Int64
}

func (m *medianDuration) addSample(sample time.Duration) {
	m.samples[m.addedCount%medianSampleCount] = sample
	m.addedCount++
	copied := m.samples
	sorted := copied[:min(m.addedCount, medianSampleCount)]
	slices.Sort(sorted)
	m.median.Store(int64(sorted[len(sorted)/2]))
}

func (m *medianDuration) getMedian() time.Duration { return time.Duration(m.median.Load()) }
