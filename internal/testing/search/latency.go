package search

import (
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/simulation"
)

const (
	// Latencies are compared only if they are not dominated by jitter: from minLatencySampleCount payments in minComparedDurationMs,
	// and from minComparedLinkDelayMs. A control above maxControlLatency is overloaded, so its latency is unstable.
	minLatencySampleCount  = 50
	minComparedDurationMs  = 1000
	minComparedLinkDelayMs = 10
	maxControlLatency      = 500 * time.Millisecond
)

// getP99 returns the 99th percentile of the latencies of payments, or 0 if they are too few. An unsaved payment counts until now.
func getP99(payments []*simulation.Submission, now time.Duration) time.Duration {
	if len(payments) < minLatencySampleCount {
		return 0
	}
	latencies := make([]time.Duration, len(payments))
	for index, payment := range payments {
		if latencies[index] = now - payment.SubmittedAt; payment.IsSaved() {
			latencies[index] = payment.SavedAt - payment.SubmittedAt
		}
	}
	slices.Sort(latencies)
	return latencies[int(math.Ceil(0.99*float64(len(latencies))))-1]
}

// newControl returns schedule without its floods, and with rejoiners that never return, and the phases in which that differs.
// It returns no phase if anything else could explain a difference in latency.
// A quarantine drops its target's messages, so with hasQuarantine the flooders are silent towards the peers that they flooded.
func newControl(schedule *Schedule, hasQuarantine bool) (control Schedule, phaseIndexes []int) {
	faults := schedule.GetFaults()
	isExcluded := func(link Link) bool {
		// Loss makes the slowest payments random, and a flood may fill a downlink by itself.
		return link.LossPercent > 0 || link.DownlinkMegabits > 0 && link.DownlinkMegabits < minHealthyMegabits && faults.hasAny(FaultFloods)
	}
	if schedule.LinkDelayMs < minComparedLinkDelayMs || faults.hasAny(byzantineFaults&^FaultFloods) || slices.ContainsFunc(schedule.Links, isExcluded) ||
		slices.ContainsFunc(schedule.Phases, func(phase Phase) bool { return phase.Event == EventRotateKeys }) {
		return control, nil
	}
	control = schedule.clone()
	control.Rules = slices.DeleteFunc(control.Rules, func(rule byzantine.Rule) bool { return !hasQuarantine || rule.IsDownload() })
	for index, rule := range control.Rules {
		control.Rules[index] = byzantine.Rule{FirstPhase: rule.FirstPhase, LastPhase: len(control.Phases) - 1, Action: byzantine.ActionWithhold, Peers: rule.Peers}
	}
	hasReturned := false
	for index := range control.Phases {
		phase := &control.Phases[index]
		if hasReturned = hasReturned || schedule.beginsRejoin(index); hasReturned {
			phase.Outage = OutageStopped
		}
		hasSamples := phase.PaymentCount >= minLatencySampleCount && phase.DurationMs >= minComparedDurationMs
		if hasSamples && (schedule.beginsRejoin(index) || schedule.getPhaseFaults(index).hasAny(FaultFloods)) {
			phaseIndexes = append(phaseIndexes, index)
		}
	}
	return control, phaseIndexes
}

// measureLatencyRatio runs the control of a finished run, and returns the highest ratio of their p99 latencies in one phase.
func measureLatencyRatio(finished *runner) (ratio float64, err error) {
	schedule, phaseIndexes := newControl(finished.schedule, finished.monitor.Marks["peer_quarantined"] > 0)
	if len(phaseIndexes) == 0 {
		return 0, nil
	}
	control := newRunner(&schedule)
	if err := control.runSimulation(nil, func() { control.RunFor(maxControlLatency) }); err != nil {
		return 0, err
	}
	finished.monitor.Cost += control.monitor.Cost
	for _, index := range phaseIndexes {
		// The time that a view change takes varies by more than the bound, and a Byzantine leader can always cause one.
		isComparable := len(control.monitor.replacedLeaders[index]) == 0 && !slices.ContainsFunc(slices.Concat(finished.monitor.replacedLeaders[index:]...), finished.isByzantine)
		if base := getP99(control.payments[index], control.Now()); base > 0 && base < maxControlLatency && isComparable {
			ratio = max(ratio, float64(getP99(finished.payments[index], finished.Now()))/float64(base))
		}
	}
	return ratio, nil
}
