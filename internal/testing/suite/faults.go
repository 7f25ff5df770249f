package suite

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/tools/bench"
)

const (
	// settleDuration is the time under load before a fault, at a time scale of 1.
	settleDuration    = 3 * time.Second
	failoverPercent   = 80
	failoverGapTarget = 250 * time.Millisecond
	// These delays are added to each sync of the leader's disk, and of every disk.
	leaderSyncDelay = 400 * time.Millisecond
	commonSyncDelay = 20 * time.Millisecond
)

func (o *Options) newScenario(name string, rate int, steps ...scenario.Step) *scenario.Scenario {
	defaults := bench.NewOptions("")
	return &scenario.Scenario{
		Name: name, ReplicaCount: o.ReplicaCount, AccountCount: o.AccountCount, Seed: defaults.Seed,
		Load: scenario.Load{Rate: rate, RequestSize: o.RequestSize, Skew: defaults.Skew}, Steps: steps,
	}
}

func (o *Options) getSettleDuration() scenario.Duration {
	return scenario.Duration{Duration: o.scaleDuration(settleDuration)}
}

// recordScenario runs s and adds its measurements to the table. A violation is recorded as a failure.
func (r *runner) recordScenario(ctx context.Context, s *scenario.Scenario) (*report.Result, error) {
	result, err := r.build.RunScenario(ctx, s)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name, err)
	}
	for _, violation := range result.Violations {
		r.result.Failures = append(r.result.Failures, fmt.Sprintf("%s: %s", s.Name, violation))
	}
	occurrences := map[string]int{}
	for _, m := range result.Measurements {
		name := s.Name + ": " + m.Name
		if m.Phase != "" {
			name += ", " + m.Phase
		}
		if occurrences[name]++; occurrences[name] > 1 {
			name += fmt.Sprintf(" (%d)", occurrences[name])
		}
		r.result.addValue(name, m.Value, m.Unit, requireAtMost(m.Target))
	}
	r.result.addValue(s.Name+": View changes", float64(result.ViewChanges), "", nil)
	r.result.addValue(s.Name+": State transfers", float64(result.StateTransfers), "", nil)
	return result, nil
}

func (r *runner) measureFailover(ctx context.Context) error {
	peak, err := r.getPeakRate(ctx)
	if err != nil {
		return err
	}
	s := r.newScenario("failover", getShare(peak, failoverPercent),
		scenario.Step{
			After: r.getSettleDuration(), Action: scenario.Kill, Replicas: "leader", Until: scenario.NewView,
			Phase: "leader killed", GapTarget: scenario.Duration{Duration: failoverGapTarget},
		},
		scenario.Step{After: r.getSettleDuration(), Action: scenario.Wait})
	s.Description = fmt.Sprintf("The leader is killed at %d%% of the sustained peak.", failoverPercent)
	result, err := r.recordScenario(ctx, s)
	if err != nil {
		return err
	}
	r.result.addValue("failover: offered", float64(s.Load.Rate), "instructions/s", nil)
	for _, phase := range result.Phases {
		r.result.addValue("failover: saved, "+phase.Name, phase.SavedPerSecond, "instructions/s", nil)
		r.result.addValue("failover: p99, "+phase.Name, phase.P99, "ms", nil)
	}
	p50, p99 := report.Line{Name: "p50"}, report.Line{Name: "p99"}
	for _, period := range result.Latency {
		if period.Max > 0 {
			middle := (period.Start + period.End) / 2
			p50.Points, p99.Points = append(p50.Points, [2]float64{middle, period.P50}), append(p99.Points, [2]float64{middle, period.P99})
		}
	}
	r.result.addPlot("latency-through-failover", report.Plot{
		Title:  fmt.Sprintf("Latency at %d%% of the sustained peak, with the leader killed after %s", failoverPercent, r.getSettleDuration()),
		XLabel: "due time (s)", YLabel: "latency (ms)", IsLogarithmic: true, Lines: []report.Line{p50, p99},
	})
	return nil
}

func (r *runner) measureOverloadOnSlowDisks(ctx context.Context) error {
	peak, err := r.getPeakRate(ctx)
	if err != nil {
		return err
	}
	newStep := func(replicas scenario.Selector, delay time.Duration, phase string) scenario.Step {
		return scenario.Step{After: r.getSettleDuration(), Action: scenario.SlowDisk, Replicas: replicas, Delay: scenario.Duration{Duration: delay}, Phase: phase}
	}
	s := r.newScenario("slow-disks", 2*peak, newStep("leader", leaderSyncDelay, "slow leader"), newStep("all", commonSyncDelay, "all slow"),
		scenario.Step{After: r.getSettleDuration(), Action: scenario.SetRate, Rate: new(0), Phase: "drain"},
		scenario.Step{Action: scenario.ResumeDisk, Replicas: "all"})
	s.Description = "At twice the sustained peak the leader's disk slows, then every disk."
	result, err := r.recordScenario(ctx, s)
	if err != nil {
		return err
	}
	for _, phase := range result.Phases {
		if phase.Name != "drain" {
			r.result.addValue("slow-disks: saved, "+phase.Name, 100*phase.SavedPerSecond/float64(peak), "% of the peak", requireAtLeast(overloadTargetPercent))
		}
	}
	return nil
}

// outageKind is a way in which f followers leave and return.
type outageKind struct {
	name       string
	begin, end scenario.Action
	// measurement is the name of its rejoin time in a scenario's result.
	measurement string
}

var outageKinds = []outageKind{
	{"cut", scenario.Isolate, scenario.Heal, "Rejoin after a cut"},
	{"restart", scenario.Kill, scenario.Start, "Rejoin after a restart"},
}

func (r *runner) measureRejoinCurve(ctx context.Context) error {
	plot := report.Plot{Title: fmt.Sprintf("Worst rejoin time of f of %d replicas against outage length", r.ReplicaCount), XLabel: "outage (s)", YLabel: "rejoin time (ms)"}
	for _, kind := range outageKinds {
		line := report.Line{Name: kind.name}
		for _, length := range r.Outages {
			s := r.newScenario(fmt.Sprint(kind.name, "-", length), r.Rate,
				scenario.Step{After: r.getSettleDuration(), Action: kind.begin, Replicas: "followers:f", Name: "away", Phase: "outage"},
				scenario.Step{After: scenario.Duration{Duration: length}, Action: kind.end, Replicas: "away", Until: scenario.Rejoined, Phase: "rejoin"})
			s.Description = fmt.Sprintf("f followers return after %s.", length)
			result, err := r.recordScenario(ctx, s)
			if err != nil {
				return err
			}
			index := slices.IndexFunc(result.Measurements, func(m report.Measurement) bool { return m.Name == kind.measurement })
			if index < 0 {
				return fmt.Errorf("%s: the result has no measurement %q", s.Name, kind.measurement)
			}
			line.Points = append(line.Points, [2]float64{length.Seconds(), 1000 * result.Measurements[index].Value})
		}
		plot.Lines = append(plot.Lines, line)
	}
	r.result.addPlot("rejoin-by-outage", plot)
	return nil
}

func (r *runner) measureFaults(ctx context.Context) error {
	return r.recordScenarios(ctx, r.Scenarios)
}

func (r *runner) recordScenarios(ctx context.Context, scenarios []*scenario.Scenario) (err error) {
	for _, s := range scenarios {
		if ctx.Err() == nil {
			_, scenarioErr := r.recordScenario(ctx, s)
			err = errors.Join(err, scenarioErr)
		}
	}
	return err
}
