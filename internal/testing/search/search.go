package search

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Objective is a value that the search maximizes.
type Objective string

// Objectives.
const (
	ObjectiveRejoinTime Objective = "rejoin time"
	ObjectiveCommitGap  Objective = "commit gap"
)

var objectives = []Objective{ObjectiveRejoinTime, ObjectiveCommitGap}

// GetValue returns the objective's value in measurement.
func (o Objective) GetValue(measurement *Measurement) time.Duration {
	if o == ObjectiveRejoinTime {
		return measurement.RejoinTime
	}
	return measurement.CommitGap
}

// Outcome is a schedule that has been run.
type Outcome struct {
	Schedule Schedule
	Measurement
	// Err is a violated check of the simulator.
	Err error
}

func runSchedule(schedule Schedule) *Outcome {
	outcome := &Outcome{Schedule: schedule}
	outcome.Measurement, outcome.Err = Run(&schedule, nil)
	return outcome
}

// Finding is the worst outcome of one category for one objective.
type Finding struct {
	*Outcome
	// Objective is empty in a category that only guides the search.
	Objective Objective
	Category  string
	score     float64
}

// Options describes a search.
type Options struct {
	Space
	Bounds Bounds
	Seed   uint64
	// RunCount, unless it is 0, ends the search before the context does.
	RunCount    int
	WorkerCount int
}

// Report is the result of a search.
type Report struct {
	RunCount int
	// Findings is sorted by objective and descending value.
	Findings []Finding
	// Excesses holds, for each objective, the outcome that is furthest above its bound, if any is.
	Excesses map[Objective]*Outcome
	// Failure is the first run that violated a check, which ends the search, or nil.
	Failure *Outcome
}

// searcher is a quality-diversity search (MAP-Elites): it keeps the best schedule of each category and
// mutates those, so that one large delay does not hide the other causes.
type searcher struct {
	mutex     sync.Mutex
	options   Options
	generator generator
	// best holds one finding per objective and category, and indexes its positions.
	best    []Finding
	indexes map[string]int
	report  Report
}

// Search runs schedules until ctx ends. With one worker, the result depends only on the options.
func Search(ctx context.Context, options Options) Report {
	s := &searcher{options: options, generator: generator{options.Space, rand.New(rand.NewPCG(options.Seed, 3))}, indexes: map[string]int{}}
	s.report.Excesses = map[Objective]*Outcome{}
	var workers sync.WaitGroup
	for range options.WorkerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				schedule, found := s.takeSchedule()
				if !found {
					return
				}
				s.addOutcome(runSchedule(schedule))
			}
		})
	}
	workers.Wait()
	s.report.Findings = slices.DeleteFunc(s.best, func(finding Finding) bool { return finding.Objective == "" })
	slices.SortStableFunc(s.report.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(b.Objective, a.Objective), cmp.Compare(b.score, a.score))
	})
	return s.report
}

func (s *searcher) takeSchedule() (schedule Schedule, found bool) {
	const initialRunCount = 32
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.report.Failure != nil || s.options.RunCount > 0 && s.report.RunCount == s.options.RunCount {
		return schedule, false
	}
	if s.report.RunCount++; s.report.RunCount <= initialRunCount || len(s.best) == 0 || s.generator.random.IntN(5) == 0 {
		return s.generator.drawSchedule(), true
	}
	return s.generator.mutateSchedule(s.selectParent(), s.selectParent()), true
}

// selectParent gives each category CPU time in proportion to its score in seconds, within limits. One that
// is far above every bound gets the least, because its cause has been found.
func (s *searcher) selectParent() *Schedule {
	const minWeight, maxWeight, saturatedScore = 0.05, 6, 15
	// An idle cluster has about this many events in a minute. Cheaper runs get no further preference.
	minEventCount := float64(1000 * s.options.Size * (s.options.Size + 16))
	for {
		candidate := chooseOne(&s.generator, s.best...)
		weight := min(max(candidate.score, minWeight), maxWeight)
		if candidate.Objective != "" && candidate.score > saturatedScore {
			weight = minWeight
		}
		if s.generator.random.Float64()*maxWeight < weight*min(1, minEventCount/float64(candidate.EventCount)) {
			return &candidate.Schedule
		}
	}
}

func (s *searcher) addOutcome(outcome *Outcome) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if outcome.Err != nil {
		s.report.Failure = cmp.Or(s.report.Failure, outcome)
		return
	}
	for _, objective := range objectives {
		excess, worst := s.options.Bounds.getExcess(objective, outcome), s.report.Excesses[objective]
		if excess > 0 && (worst == nil || excess > s.options.Bounds.getExcess(objective, worst)) {
			s.report.Excesses[objective] = outcome
		}
	}
	for _, finding := range listFindings(outcome) {
		key := string(finding.Objective) + finding.Category
		index, found := s.indexes[key]
		switch {
		case !found:
			s.indexes[key], s.best = len(s.best), append(s.best, finding)
		case finding.score > s.best[index].score || finding.score == s.best[index].score && finding.EventCount < s.best[index].EventCount:
			s.best[index] = finding
		}
	}
}

// getGuideScore caps an adaptive value, so that the cheapest schedule that reaches the cap is kept.
func getGuideScore(value time.Duration) float64 { return min(value, 20*time.Second).Seconds() }

// listFindings returns the categories to which outcome belongs, with its score in each.
func listFindings(outcome *Outcome) []Finding {
	lastOutage := Outage("no outage")
	for _, phase := range outcome.Schedule.Phases {
		lastOutage = cmp.Or(phase.Outage, lastOutage)
	}
	parameters, category := protocol.NewDefaultParameters(outcome.Schedule.Size), string(lastOutage)
	switch {
	case outcome.RoundTrip > parameters.StatusInterval:
		category += ", long round trip"
	case outcome.HedgeDelay > 2*parameters.BaseTimeout:
		category += ", long hedge delay"
	case outcome.Timeout > parameters.BaseTimeout:
		category += ", long timeout"
	}
	if outcome.TransferCount > 0 {
		category += ", snapshot"
	}
	findings := []Finding{
		{outcome, ObjectiveRejoinTime, category, outcome.RejoinTime.Seconds()},
		{outcome, ObjectiveCommitGap, category, outcome.CommitGap.Seconds()},
		{outcome, "", fmt.Sprint("timeout, ", outcome.RoundTrip > parameters.StatusInterval), getGuideScore(outcome.Timeout)},
		{outcome, "", fmt.Sprint("round trip, ", lastOutage), getGuideScore(outcome.RoundTrip)},
		{outcome, "", fmt.Sprint("hedge delay, ", lastOutage), getGuideScore(outcome.HedgeDelay)},
	}
	for _, mark := range slices.Sorted(maps.Keys(outcome.Marks)) {
		findings = append(findings, Finding{outcome, "", mark, float64(outcome.Marks[mark]) / float64(outcome.EventCount)})
	}
	return findings
}
