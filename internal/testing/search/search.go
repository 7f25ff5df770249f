package search

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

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

// Finding is the worst outcome for one objective among the schedules with the same fault families.
type Finding struct {
	*Outcome
	Objective Objective
	// FirstExcessRun is the number of runs that had ended when one of those schedules first exceeded the bound, or 0.
	FirstExcessRun int
}

// Options describes a search.
type Options struct {
	Space
	Bounds Bounds
	// Objectives lists those that the search maximizes, by default all. It checks every bound.
	Objectives []Objective
	Seed       uint64
	// RunCount, unless it is 0, ends the search before the context does.
	RunCount    int
	WorkerCount int
}

// Report is the result of a search.
type Report struct {
	RunCount int
	// Findings is sorted by objective and descending value. Apart from each objective's worst, it omits a finding if a subset of
	// its fault families is nearly as bad.
	Findings []Finding
	// Failure is the first run that violated a check, which ends the search, or nil.
	Failure *Outcome
}

// saturatedScore is the multiple of a bound from which a higher value teaches nothing more.
const saturatedScore = 3

// elite is the outcome with the highest score in one category. A score of 1 is at the bound.
type elite struct {
	*Outcome
	score float64
	// parent is the outcome with the highest fitness, which the search mutates.
	parent         *Outcome
	fitness        float64
	firstExcessRun int
}

// getFitness requires a tenth more score for twice the cost. Schedules otherwise grow, since more samples have a higher maximum.
func getFitness(outcome *Outcome, score float64) float64 {
	return min(score, saturatedScore) / math.Pow(1.1, math.Log2(float64(outcome.Cost)))
}

// archive holds one elite for each category, in the order of their discovery.
type archive struct {
	elites     []*elite
	byCategory map[string]*elite
}

// addOutcome updates and returns the elite of category.
func (a *archive) addOutcome(category string, outcome *Outcome, score float64) *elite {
	current := a.byCategory[category]
	if current == nil {
		current = &elite{Outcome: outcome, parent: outcome}
		a.elites, a.byCategory[category] = append(a.elites, current), current
	}
	if score > current.score {
		current.Outcome, current.score = outcome, score
	}
	if fitness := getFitness(outcome, score); fitness > current.fitness {
		current.parent, current.fitness = outcome, fitness
	}
	return current
}

// guideArchive is the index of the archive whose categories only lead to states from which a delay may follow.
const guideArchive = ObjectiveCount

// searcher is a quality-diversity search (MAP-Elites): it keeps the best schedule of each category and
// mutates those, so that one large delay does not hide the other causes.
type searcher struct {
	mutex     sync.Mutex
	options   Options
	generator generator
	// archives is indexed by objective.
	archives      [ObjectiveCount + 1]archive
	finishedCount int
	report        Report
}

// Search runs schedules until ctx ends. With one worker, the result depends only on the options.
func Search(ctx context.Context, options Options) Report {
	s := &searcher{options: options, generator: generator{options.Space, rand.New(rand.NewPCG(options.Seed, 3))}}
	for index := range s.archives {
		s.archives[index].byCategory = map[string]*elite{}
	}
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
	for objective := range ObjectiveCount {
		s.report.Findings = append(s.report.Findings, s.listFindings(objective)...)
	}
	return s.report
}

func (s *searcher) listFindings(objective Objective) (findings []Finding) {
	elites := slices.SortedStableFunc(slices.Values(s.archives[objective].elites), func(a, b *elite) int { return cmp.Compare(b.score, a.score) })
	for index, current := range elites {
		faults := current.Schedule.GetFaults()
		if index == 0 || !slices.ContainsFunc(elites, func(other *elite) bool {
			return other != current && !other.Schedule.GetFaults().hasAny(^faults) && other.score >= 0.9*current.score
		}) {
			findings = append(findings, Finding{Outcome: current.Outcome, Objective: objective, FirstExcessRun: current.firstExcessRun})
		}
	}
	return findings
}

func (s *searcher) takeSchedule() (schedule Schedule, found bool) {
	const initialRunCount = 32
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.report.Failure != nil || s.options.RunCount > 0 && s.report.RunCount == s.options.RunCount {
		return schedule, false
	}
	if s.report.RunCount++; s.report.RunCount <= initialRunCount || s.finishedCount == 0 || s.generator.random.IntN(5) == 0 {
		return s.generator.drawSchedule(), true
	}
	return s.generator.mutateSchedule(s.selectParent(), s.selectParent()), true
}

// selectArchive prefers the two objectives that every fault of the Byzantine replicas can raise, since their space is the largest.
func (s *searcher) selectArchive() *archive {
	g := &s.generator
	for {
		objective := chooseOne(g, Objective(g.random.IntN(int(ObjectiveCount))), chooseOne(g, ObjectivePaymentWait, ObjectiveRejoinTime))
		if len(s.options.Objectives) > 0 {
			objective = chooseOne(g, s.options.Objectives...)
		}
		if g.random.IntN(8) == 0 {
			objective = guideArchive
		}
		if len(s.archives[objective].elites) > 0 {
			return &s.archives[objective]
		}
	}
}

// selectParent gives each category of one archive CPU time in proportion to the square of its score, within limits. A category
// that is far above its bound gets less, and so does its archive, because a cause has been found.
func (s *searcher) selectParent() *Schedule {
	const minWeight, maxWeight = 0.002, 1
	g := &s.generator
	// An idle cluster has about this cost in 15 s. Cheaper runs get no further preference.
	minCost := float64(250 * s.options.Size * (s.options.Size + 16))
	for {
		elites := s.selectArchive().elites
		if slices.ContainsFunc(elites, func(other *elite) bool { return other.score > saturatedScore }) && g.random.IntN(3) > 0 {
			continue
		}
		var candidate *elite
		for weight := 0.0; g.random.Float64() >= weight; {
			if candidate, weight = chooseOne(g, elites...), minWeight; candidate.score <= saturatedScore {
				weight = min(max(candidate.score*candidate.score, minWeight), maxWeight)
			}
		}
		if g.random.Float64() < minCost/float64(candidate.parent.Cost) {
			return &candidate.parent.Schedule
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
	s.finishedCount++
	category := outcome.Schedule.GetFaults().String()
	for objective := range ObjectiveCount {
		if ratio := s.options.Bounds.getRatio(objective, outcome); ratio > 0 {
			if current := s.archives[objective].addOutcome(category, outcome, ratio); ratio > 1 {
				current.firstExcessRun = cmp.Or(current.firstExcessRun, s.finishedCount)
			}
		}
	}
	s.addGuides(outcome)
}

// addGuides keeps outcome if it raises an adaptive value, reaches a marked branch often, or is the slowest of its kind of rejoin.
func (s *searcher) addGuides(outcome *Outcome) {
	// The cap makes the archive keep the cheapest schedule that reaches it.
	getScore := func(value time.Duration) float64 { return min(value.Seconds()/10, 2) }
	guides, lastOutage := &s.archives[guideArchive], OutageNone
	for _, phase := range outcome.Schedule.Phases {
		lastOutage = cmp.Or(phase.Outage, lastOutage)
	}
	guides.addOutcome("timeout", outcome, getScore(outcome.Timeout))
	guides.addOutcome(fmt.Sprint("round trip ", lastOutage), outcome, getScore(outcome.RoundTrip))
	guides.addOutcome(fmt.Sprint("hedge delay ", lastOutage), outcome, getScore(outcome.HedgeDelay))
	guides.addOutcome(fmt.Sprint("rejoin ", lastOutage, outcome.TransferCount > 0), outcome, min(s.options.Bounds.getRatio(ObjectiveRejoinTime, outcome), 2))
	for _, mark := range slices.Sorted(maps.Keys(outcome.Marks)) {
		guides.addOutcome(mark, outcome, float64(outcome.Marks[mark])/float64(outcome.Cost))
	}
}
