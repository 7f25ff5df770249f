package soak

import (
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"mirova.example/viewsync/internal/testing/chaos/report"
)

const tenthCount = 10

// recorder collects the series of every measure. Offsets count from the start of the load.
type recorder struct {
	duration time.Duration

	mutex sync.Mutex
	lines map[*measure][]report.Line
	// The histograms hold the latency of calls in microseconds: since intervalStart, and by due time.
	interval      *hdrhistogram.Histogram
	intervalStart time.Duration
	tenths        [tenthCount]*hdrhistogram.Histogram
}

func newRecorder(duration time.Duration) *recorder {
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, stepTimeout.Microseconds(), 3) }
	r := &recorder{duration: duration, lines: map[*measure][]report.Line{}, interval: newHistogram()}
	for index := range r.tenths {
		r.tenths[index] = newHistogram()
	}
	return r
}

func (r *recorder) addPoint(measure *measure, line string, offset time.Duration, value float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lines := r.lines[measure]
	index := slices.IndexFunc(lines, func(other report.Line) bool { return other.Name == line })
	if index < 0 {
		index, lines = len(lines), append(lines, report.Line{Name: line})
	}
	lines[index].Points = append(lines[index].Points, [2]float64{offset.Minutes(), value})
	r.lines[measure] = lines
}

func (r *recorder) addCall(dueOffset, doneOffset time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latency := min(doneOffset-dueOffset, stepTimeout).Microseconds()
	_ = r.interval.RecordValue(latency) // It fails only out of range.
	_ = r.tenths[dueOffset*tenthCount/r.duration].RecordValue(latency)
}

func getP99Ms(histogram *hdrhistogram.Histogram) float64 {
	return float64(histogram.ValueAtPercentile(99)) / 1000
}

// closeInterval records, at pointOffset, the calls that finished between the previous endOffset and this one.
func (r *recorder) closeInterval(pointOffset, endOffset time.Duration) (rate, p99Ms float64) {
	r.mutex.Lock()
	rate, p99Ms = float64(r.interval.TotalCount()*batchSize)/(endOffset-r.intervalStart).Seconds(), getP99Ms(r.interval)
	r.interval.Reset()
	r.intervalStart = endOffset
	r.mutex.Unlock()
	r.addPoint(throughput, "all members", pointOffset, rate)
	r.addPoint(intervalLatency, "all members", pointOffset, p99Ms)
	return rate, p99Ms
}

// listTrends ends the recording.
func (r *recorder) listTrends() (trends []Trend) {
	for index, histogram := range r.tenths {
		if histogram.TotalCount() > 0 {
			r.addPoint(tenthLatency, "all members", r.duration*time.Duration(2*index+1)/(2*tenthCount), getP99Ms(histogram))
		}
	}
	for _, measure := range measures {
		trends = append(trends, newTrend(measure, r.lines[measure], r.duration))
	}
	return trends
}
