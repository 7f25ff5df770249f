package chaos

import (
	"sort"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/history"
)

const (
	maxLatency = 24 * time.Hour
	// plotPeriodCount is the number of points in the latency plot of a long run.
	plotPeriodCount = 500
	minPlotPeriod   = 200 * time.Millisecond
)

// latencyTable divides a run into consecutive periods and collects the saved requests of each.
type latencyTable struct {
	// bounds holds the start of each period, then the end of the last.
	bounds      []time.Duration
	histograms  []*hdrhistogram.Histogram // in microseconds, by due time, weighted by instruction count
	savedCounts []int                     // instructions, by completion time
}

func newLatencyTable(bounds []time.Duration) *latencyTable {
	table := &latencyTable{bounds: bounds, savedCounts: make([]int, len(bounds)-1)}
	for range table.savedCounts {
		table.histograms = append(table.histograms, hdrhistogram.New(1, maxLatency.Microseconds(), 2))
	}
	return table
}

// findPeriod assigns times outside the run to its first or last period.
func (t *latencyTable) findPeriod(offset time.Duration) int {
	return sort.Search(len(t.savedCounts)-1, func(i int) bool { return t.bounds[i+1] > offset })
}

func (t *latencyTable) addRequest(due, done time.Duration, instructionCount int) {
	latency := min(max(done-due, time.Microsecond), maxLatency)
	_ = t.histograms[t.findPeriod(due)].RecordValues(latency.Microseconds(), int64(instructionCount)) // It is in range.
	t.savedCounts[t.findPeriod(done)] += instructionCount
}

func (t *latencyTable) listPeriods() []report.Latency {
	periods := make([]report.Latency, len(t.histograms))
	for i, histogram := range t.histograms {
		getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
		periods[i] = report.Latency{
			Start: t.bounds[i].Seconds(), End: t.bounds[i+1].Seconds(), SavedPerSecond: float64(t.savedCounts[i]) / (t.bounds[i+1] - t.bounds[i]).Seconds(),
			P50: getMilliseconds(50), P99: getMilliseconds(99), Max: getMilliseconds(100),
		}
	}
	return periods
}

// loadAnalysis derives latencies and commit gaps from the client history.
type loadAnalysis struct {
	start        int64
	phases, plot *latencyTable
	// For each millisecond of the run: the change in the number of pending requests, and whether a
	// request was saved or no quorum was connected.
	pendingChanges []int32
	endsGap        []bool
}

// newLoadAnalysis takes the start of each phase and then the end of the run, as offsets from start.
func newLoadAnalysis(start time.Time, phaseBounds []time.Duration, noQuorum []checker.Interval) *loadAnalysis {
	duration := phaseBounds[len(phaseBounds)-1]
	plotBounds := make([]time.Duration, 1+min(1+duration/minPlotPeriod, plotPeriodCount))
	for i := range plotBounds {
		plotBounds[i] = time.Duration(int64(duration) * int64(i) / int64(len(plotBounds)-1))
	}
	a := &loadAnalysis{
		start: start.UnixNano(), phases: newLatencyTable(phaseBounds), plot: newLatencyTable(plotBounds),
		pendingChanges: make([]int32, duration.Milliseconds()+1), endsGap: make([]bool, duration.Milliseconds()+1),
	}
	for _, interval := range noQuorum {
		for i := a.getMillisecond(interval.Start); i <= a.getMillisecond(interval.End); i++ {
			a.endsGap[i] = true
		}
	}
	return a
}

func (a *loadAnalysis) getMillisecond(unixNanoseconds int64) int {
	return min(max(0, int(time.Duration(unixNanoseconds-a.start).Milliseconds())), len(a.endsGap)-1)
}

func (a *loadAnalysis) addRecord(record *history.Record) {
	a.pendingChanges[a.getMillisecond(record.Due)]++
	a.pendingChanges[a.getMillisecond(record.Done)]--
	if record.Outcome == history.Saved {
		a.endsGap[a.getMillisecond(record.Done)] = true
		for _, table := range []*latencyTable{a.phases, a.plot} {
			table.addRequest(time.Duration(record.Due-a.start), time.Duration(record.Done-a.start), len(record.Instructions))
		}
	}
}

// findLongestGaps returns, in milliseconds, the longest commit gap of each phase: a time with
// requests pending, a quorum connected and nothing saved.
func (a *loadAnalysis) findLongestGaps() []float64 {
	longest := make([]float64, len(a.phases.savedCounts))
	pendingCount, gapStart := int32(0), 0
	for i, endsGap := range a.endsGap {
		if pendingCount += a.pendingChanges[i]; pendingCount > 0 && !endsGap && i < len(a.endsGap)-1 {
			continue
		}
		// The gap is attributed to the phase that holds its midpoint, because the last request is
		// saved slightly before the step that causes a gap, and the next step may start within it.
		phase := a.phases.findPeriod(time.Duration(gapStart+i) * time.Millisecond / 2)
		longest[phase] = max(longest[phase], float64(i-gapStart))
		gapStart = i
	}
	return longest
}
