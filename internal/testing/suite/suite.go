// Package suite measures a cluster on one machine against the performance targets, and writes a table
// and plots. Every measurement uses a new cluster with default settings.
package suite

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// Options select what is measured, and at which scale.
type Options struct {
	// Parts are names from ListParts. They run in the order of that list.
	Parts       []string
	RepeatCount int

	ReplicaCount int
	AccountCount int
	// Rate is the standard load in instructions per second.
	Rate        int
	RequestSize int
	// PeakRate, unless 0, replaces the measured sustained peak in the parts whose load is a share of the peak.
	PeakRate int
	// TimeScale multiplies the duration of every load. Outages and Scenarios keep theirs.
	TimeScale float64
	Outages   []time.Duration
	// IdleTime separates the start of a cluster without faults from its load.
	IdleTime time.Duration
	// Scenarios are run by the faults part.
	Scenarios []*scenario.Scenario

	// HeldIDCount is the number of payments that the gateway-cost part makes before it measures.
	HeldIDCount int
	// The links part runs every combination of these values. JitterPercents are shares of the round trip.
	RoundTrips     []time.Duration
	LossPercents   []float64
	JitterPercents []float64

	Build Build
	// Baseline, unless nil, is an earlier build that runs each part before Build does.
	Baseline *Build
	// Progress receives one line per measurement.
	Progress io.Writer
}

// Build runs one version of the product.
type Build struct {
	// Cluster runs the replicas of the measurements without faults.
	Cluster localcluster.Options
	// HasGateways says that each of those replicas runs its member's gateway.
	HasGateways bool
	// ProfileDirectory, unless empty, gets a numbered directory of CPU profiles for each measurement without faults.
	ProfileDirectory string
	// RunScenario runs the measurements with faults.
	RunScenario func(context.Context, *scenario.Scenario) (*report.Result, error)
}

type part struct {
	name    string
	measure func(*runner, context.Context) error
}

// FaultsPart is the part that runs Options.Scenarios.
const FaultsPart = "faults"

var parts = []part{
	{"standard", (*runner).measureStandardLoad},
	{"single", (*runner).measureSingleRequests},
	{"gateways", requireGateways((*runner).measureGatewayLatency)},
	{"gateway-peak", requireGateways((*runner).measureGatewayPeak)},
	{"gateway-overload", requireGateways((*runner).measureGatewayOverload)},
	{"gateway-cost", requireGateways((*runner).measureGatewayCost)},
	{"gateway-stream", requireGateways((*runner).measurePaymentStream)},
	{"peak", (*runner).measurePeak},
	{"sustained", (*runner).measureSustainedPeak},
	{"signatures", (*runner).measureSignaturePeak},
	{"latency", (*runner).measureLatencyCurve},
	{"overload", (*runner).measureOverload},
	{"slow-disks", (*runner).measureOverloadOnSlowDisks},
	{"failover", (*runner).measureFailover},
	{"rejoin", (*runner).measureRejoinCurve},
	{"links", (*runner).measureLinks},
	{FaultsPart, (*runner).measureFaults},
}

// ListParts returns the names of all parts.
func ListParts() []string {
	names := make([]string, len(parts))
	for index, p := range parts {
		names[index] = p.name
	}
	return names
}

// HasPart reports whether the named part is selected.
func (o *Options) HasPart(name string) bool { return slices.Contains(o.Parts, name) }

// Validate reports the first option that is out of range.
func (o *Options) Validate() error {
	const maxTimeScale = 1000
	for _, name := range o.Parts {
		if !slices.Contains(ListParts(), name) {
			return fmt.Errorf("part is %q, expected one of %v", name, ListParts())
		}
	}
	switch {
	case o.RepeatCount < 1:
		return fmt.Errorf("repeat count is %d, expected at least 1", o.RepeatCount)
	case o.Rate < 1 || o.PeakRate < 0:
		return fmt.Errorf("rate is %d and peak rate is %d, expected at least 1 and at least 0", o.Rate, o.PeakRate)
	case !(o.TimeScale > 0 && o.TimeScale <= maxTimeScale):
		return fmt.Errorf("time scale is %g, expected more than 0 and at most %d", o.TimeScale, maxTimeScale)
	case o.HeldIDCount < 0:
		return fmt.Errorf("held ID count is %d, expected at least 0", o.HeldIDCount)
	case len(o.RoundTrips) == 0 || slices.Min(o.RoundTrips) <= 0:
		return fmt.Errorf("round trips are %v, expected positive durations", o.RoundTrips)
	case len(o.JitterPercents) == 0 || !(slices.Min(o.JitterPercents) >= 0 && slices.Max(o.JitterPercents) <= 100):
		return fmt.Errorf("jitter percentages are %v, expected 0 to 100", o.JitterPercents)
	case len(o.Outages) == 0 || o.Outages[0] <= 0 || !slices.IsSorted(o.Outages):
		return fmt.Errorf("outages are %v, expected positive durations in ascending order", o.Outages)
	}
	for _, s := range o.listLinkScenarios() {
		if err := s.Validate(nil); err != nil {
			return err
		}
	}
	return nil
}

func (o *Options) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(math.Ceil(o.TimeScale * float64(duration)))
}

type runner struct {
	Options
	build  Build
	result Result
	// sustainedPeak is that of the current repetition, or 0 before it is measured.
	sustainedPeak int
}

// Run measures the parts of validated options. A part that fails is recorded in the result, and the
// others still run. If ctx ends, the result holds what was measured until then.
func Run(ctx context.Context, options Options) *Result {
	candidate := &runner{Options: options, build: options.Build}
	runners := []*runner{candidate}
	if options.Baseline != nil {
		baseline := &runner{Options: options, build: *options.Baseline}
		runners = []*runner{baseline, candidate}
		candidate.result.Baseline = &baseline.result
	}
	candidate.result.Setup = fmt.Sprintf("%d replicas, %d accounts, a standard load of %d instructions/s in requests of %d",
		options.ReplicaCount, options.AccountCount, options.Rate, options.RequestSize)
	for repetition := range options.RepeatCount {
		for _, r := range runners {
			r.sustainedPeak = 0
		}
		for _, p := range parts {
			for _, r := range runners {
				if options.HasPart(p.name) && ctx.Err() == nil {
					r.runPart(ctx, p, repetition+1, r != candidate)
				}
			}
		}
	}
	return &candidate.result
}

func (r *runner) runPart(ctx context.Context, p part, runNumber int, isBaseline bool) {
	name := p.name
	if isBaseline {
		name += " of the baseline"
	}
	fmt.Fprintf(r.Progress, "part %s, run %d of %d\n", name, runNumber, r.RepeatCount)
	if err := p.measure(r, ctx); err != nil {
		r.result.Failures = append(r.result.Failures, fmt.Sprintf("%s, run %d: %v", p.name, runNumber, err))
	}
}
