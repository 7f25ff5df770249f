package suite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// The durations at a time scale of 1. Probes near the peak are short because they write gigabytes a second.
const (
	standardDuration  = 15 * time.Second
	peakDuration      = 4 * time.Second
	signatureDuration = 8 * time.Second
	curveDuration     = 4 * time.Second
	// sustainedDuration is that of the overload, and of the peak with which the overload is compared. A peak over
	// peakDuration is higher: it ends before a disk's burst allowance does, and has a smaller ledger.
	sustainedDuration = 15 * time.Second
)

// The targets for 31 replicas on 32 cores.
const (
	p50TargetMs         = 12
	p99TargetMs         = 20
	singleP99TargetMs   = 100
	peakTarget          = 600_000
	signaturePeakTarget = 80_000
	// overloadTargetPercent is the share of the peak that is still saved when twice the peak is offered.
	overloadTargetPercent = 90
	// memoryGrowthTargetPercent allows for the phase of the garbage collector.
	memoryGrowthTargetPercent = 5
)

// The points of the latency curve: an almost idle cluster, then shares of the peak.
const idleRate = 10

var curvePercents = []int{5, 20, 40, 60, 80, 90}

func (r *runner) measureStandardLoad(ctx context.Context) error {
	return r.runLatencyProbe(ctx, "Standard load", ProbeLoad{Rate: r.Rate, RequestSize: r.RequestSize}, requireAtMost(p50TargetMs), p99TargetMs)
}

func (r *runner) measureSingleRequests(ctx context.Context) error {
	return r.runLatencyProbe(ctx, "A signature per instruction", ProbeLoad{Rate: r.Rate, RequestSize: 1}, nil, singleP99TargetMs)
}

func (r *runner) runLatencyProbe(ctx context.Context, name string, load ProbeLoad, p50Target *Target, p99BoundMs float64) error {
	probe, err := r.runProbe(ctx, load, standardDuration)
	if err != nil {
		return err
	}
	r.result.addValue(name+": p50", probe.P50Ms, "ms", p50Target)
	r.result.addValue(name+": p99", probe.P99Ms, "ms", requireAtMost(p99BoundMs))
	r.result.addValue(name+": p99 of the busiest firm", probe.BusiestMember.P99Ms, "ms", requireAtMost(p99BoundMs))
	r.result.addValue(name+": CPU of all replicas", probe.ReplicaCores, "cores", nil)
	if savedCount := float64(probe.Saved); savedCount > 0 {
		r.result.addValue(name+": sent by the busiest replica", slices.Max(probe.SentBytes)/savedCount, "bytes/instruction", nil)
		r.result.addValue(name+": written by a replica", probe.WrittenMB*localcluster.BytesPerMB/float64(r.ReplicaCount)/savedCount, "bytes/instruction", nil)
	}
	r.result.addValue(name+": refused", float64(probe.Refused), "instructions", requireAtMost(0))
	r.addHealth(name, probe)
	return nil
}

// addCPUTimes adds the CPU time of each class of processes for one saved instruction.
func (r *runner) addCPUTimes(name string, probe *Probe) {
	addSeconds := func(class string, seconds float64) {
		r.result.addValue(name+": CPU time of "+class, 1e6*seconds/float64(probe.Saved), "µs/instruction", nil)
	}
	sorted := slices.Sorted(slices.Values(probe.CPUSeconds))
	addSeconds("all replicas", probe.ReplicaCores*probe.ElapsedSeconds)
	addSeconds("the median replica", sorted[len(sorted)/2])
	addSeconds("the busiest replica", sorted[len(sorted)-1])
	addSeconds("the load generator", probe.GeneratorCores*probe.ElapsedSeconds)
}

func (r *runner) addHealth(name string, probe *Probe) {
	if probe.Saved > 0 {
		r.addCPUTimes(name, probe)
	}
	r.result.addValue(name+": view changes", float64(probe.ViewChanges), "", requireAtMost(0))
	r.result.addValue(name+": peak resident memory", probe.PeakMemoryMB, "MB", requireAtMost(report.MemoryTargetMB))
}

func (r *runner) measurePeak(ctx context.Context) error {
	_, err := r.runPeakProbe(ctx, "Peak", ProbeLoad{RequestSize: r.RequestSize}, peakDuration, peakTarget)
	return err
}

func (r *runner) measureSustainedPeak(ctx context.Context) (err error) {
	r.sustainedPeak, err = r.runPeakProbe(ctx, "Sustained peak", ProbeLoad{RequestSize: r.RequestSize}, sustainedDuration, peakTarget)
	return err
}

func (r *runner) measureSignaturePeak(ctx context.Context) error {
	_, err := r.runPeakProbe(ctx, "Peak with a signature per instruction", ProbeLoad{RequestSize: 1}, signatureDuration, signaturePeakTarget)
	return err
}

func (r *runner) runPeakProbe(ctx context.Context, name string, load ProbeLoad, duration time.Duration, target float64) (int, error) {
	probe, err := r.runProbe(ctx, load, duration)
	if err != nil {
		return 0, err
	}
	if probe.SavedPerSecond == 0 {
		return 0, errors.New("nothing was saved in a closed loop")
	}
	name = fmt.Sprint(name, " over ", r.scaleDuration(duration))
	r.result.addValue(name, float64(probe.SavedPerSecond), "instructions/s", requireAtLeast(target))
	r.result.addValue(name+": longest lag of a replica", probe.LongestLagSeconds, "s", requireAtMost(report.LagTarget.Seconds()))
	r.addHealth(name, probe)
	return int(probe.SavedPerSecond), nil
}

// getPeakRate returns the given peak, or else the sustained one of this run, which it measures if necessary.
func (r *runner) getPeakRate(ctx context.Context) (rate int, err error) {
	if r.PeakRate == 0 && r.sustainedPeak == 0 {
		err = r.measureSustainedPeak(ctx)
	}
	return cmp.Or(r.PeakRate, r.sustainedPeak), err
}

func getShare(rate, percent int) int { return max(1, rate*percent/100) }

func (r *runner) measureLatencyCurve(ctx context.Context) error {
	peak, err := r.getPeakRate(ctx)
	if err != nil {
		return err
	}
	p50, p99 := report.Line{Name: "p50"}, report.Line{Name: "p99"}
	addPoint := func(name string, rate, requestSize int) error {
		probe, err := r.runProbe(ctx, ProbeLoad{Rate: rate, RequestSize: requestSize}, curveDuration)
		if err != nil {
			return err
		}
		r.result.addValue(name+": p50", probe.P50Ms, "ms", nil)
		r.result.addValue(name+": p99", probe.P99Ms, "ms", nil)
		p50.Points = append(p50.Points, [2]float64{float64(rate) / 1000, probe.P50Ms})
		p99.Points = append(p99.Points, [2]float64{float64(rate) / 1000, probe.P99Ms})
		return nil
	}
	if err := addPoint(fmt.Sprintf("At %d instructions/s", idleRate), idleRate, 1); err != nil {
		return err
	}
	for _, percent := range curvePercents {
		if err := addPoint(fmt.Sprintf("At %d%% of the sustained peak", percent), getShare(peak, percent), r.RequestSize); err != nil {
			return err
		}
	}
	r.result.addPlot("latency-by-load", report.Plot{
		Title: fmt.Sprintf("Latency against load, %d replicas", r.ReplicaCount), XLabel: "thousand instructions offered per second", YLabel: "latency (ms)",
		IsLogarithmic: true, Lines: []report.Line{p50, p99},
	})
	return nil
}

func (r *runner) measureOverload(ctx context.Context) error {
	peak, err := r.getPeakRate(ctx)
	if err != nil {
		return err
	}
	probe, err := r.runProbe(ctx, ProbeLoad{Rate: 2 * peak, RequestSize: r.RequestSize}, sustainedDuration)
	if err != nil {
		return err
	}
	const name = "Twice the sustained peak"
	r.result.addValue(name+": saved", 100*probe.SavedDuringOffer/float64(peak), "% of the peak", requireAtLeast(overloadTargetPercent))
	r.result.addValue(name+": refused", 100*float64(probe.Refused)/float64(probe.Offered), "% of the offer", nil)
	if growth, ok := computeMemoryGrowth(probe.MemoryMB); ok {
		r.result.addValue(name+": memory growth in the last third", growth, "%", requireAtMost(memoryGrowthTargetPercent))
	}
	r.addHealth(name, probe)
	return nil
}

// computeMemoryGrowth returns the percentage by which the highest sample of the last third exceeds that
// of the first two. It needs at least three samples.
func computeMemoryGrowth(samples []float64) (percent float64, ok bool) {
	split := len(samples) - len(samples)/3
	if split == len(samples) {
		return 0, false
	}
	return 100 * (slices.Max(samples[split:])/slices.Max(samples[:split]) - 1), true
}
