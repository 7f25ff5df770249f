package bench

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// phaseRecorder keeps the latencies of each of Options.PhaseEnds. The recorder's mutex guards the histograms.
type phaseRecorder struct {
	ends       []time.Duration
	histograms []*hdrhistogram.Histogram
	// startTime is that of the load, in Unix nanoseconds.
	startTime atomic.Int64
}

func newPhaseRecorder(ends []time.Duration) *phaseRecorder {
	p := &phaseRecorder{ends: ends}
	for range ends {
		p.histograms = append(p.histograms, newHistogram())
	}
	return p
}

func (p *phaseRecorder) setStart(startTime int64) { p.startTime.Store(startTime) }

// recordLatency ignores a request whose dueTime is at or after the last end.
func (p *phaseRecorder) recordLatency(dueTime int64, latency time.Duration, count int64) {
	offset := time.Duration(dueTime - p.startTime.Load())
	if index := slices.IndexFunc(p.ends, func(end time.Duration) bool { return offset < end }); index >= 0 {
		recordLatency(p.histograms[index], latency, count)
	}
}

func (p *phaseRecorder) listHistograms() (histograms [][][2]int64) {
	for _, histogram := range p.histograms {
		histograms = append(histograms, listBars(histogram))
	}
	return histograms
}
