package chaos

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
)

// counterReading holds the metrics of each replica at the start of a phase, or at the end of the last.
type counterReading []metricsPage

// metricsPage is empty if the replica is Byzantine or did not answer.
type metricsPage struct {
	text      string
	processID int
	time      time.Time
}

func (r *runner) readCounters(ctx context.Context) {
	if len(r.scenario.Counters) == 0 {
		return
	}
	reading := make(counterReading, r.scenario.GetMemberCount())
	var group sync.WaitGroup
	for _, id := range r.monitor.listCorrectRunning() {
		group.Go(func() {
			// A replica that is starting or stopping has no metrics, and adds nothing to a counter.
			if text, err := r.cluster.ReadAdminPage(ctx, id, "/metrics"); err == nil {
				reading[id] = metricsPage{text: string(text), processID: r.cluster.GetPID(id), time: time.Now()}
			}
		})
	}
	group.Wait()
	r.counterReadings = append(r.counterReadings, reading)
}

// sumSeries counts an absent series as 0, since an event has no series before its first occurrence.
func (p *metricsPage) sumSeries(series []string) (sum float64) {
	for _, name := range series {
		if _, rest, found := strings.Cut(p.text, "\n"+name+" "); found {
			text, _, _ := strings.Cut(rest, "\n")
			value, _ := strconv.ParseFloat(text, 64)
			sum += value
		}
	}
	return sum
}

// measureCounter takes the lowest rate among the replicas whose process lasted from start to end.
func measureCounter(counter scenario.Counter, start, end counterReading) report.Counter {
	result := report.Counter{Name: counter.Name, Phase: counter.Phase, LowestRate: math.Inf(1)}
	for id := range end {
		growth := end[id].sumSeries(counter.Series)
		if end[id].text != "" && start[id].processID == end[id].processID {
			growth -= start[id].sumSeries(counter.Series)
			result.LowestRate = min(result.LowestRate, growth/end[id].time.Sub(start[id].time).Seconds())
		}
		result.Total += growth
	}
	if math.IsInf(result.LowestRate, 1) {
		result.LowestRate = 0
	}
	return result
}

func (r *runner) checkCounters() {
	for _, counter := range r.scenario.Counters {
		index := slices.IndexFunc(r.phases, func(p phase) bool { return p.step.Phase == counter.Phase })
		result := measureCounter(counter, r.counterReadings[index], r.counterReadings[index+1])
		r.result.Counters = append(r.result.Counters, result)
		if result.Total < counter.MinTotal {
			r.addViolation(violationExpectation, "%.0f %s, expected at least %.0f", result.Total, counter.Name, counter.MinTotal)
		}
		if counter.MaxTotal != nil && result.Total > *counter.MaxTotal {
			r.addViolation(violationExpectation, "%.0f %s, expected at most %.0f", result.Total, counter.Name, *counter.MaxTotal)
		}
		if minRate := counter.MinRatePerByzantineReplica * float64(len(r.byzantineReplicas)); minRate > 0 && result.LowestRate < minRate {
			r.addViolation(violationExpectation, "%.0f %s per second at one replica, expected at least %.0f", result.LowestRate, counter.Name, minRate)
		}
	}
}
