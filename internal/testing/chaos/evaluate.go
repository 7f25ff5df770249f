package chaos

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/history"
)

// evaluateRun completes the result after every process has exited.
func (r *runner) evaluateRun(ctx context.Context) error {
	var phaseBounds []time.Duration
	for _, phase := range r.phases {
		phaseBounds = append(phaseBounds, phase.start)
	}
	analysis, digester := newLoadAnalysis(r.start, append(phaseBounds, r.end), r.noQuorum), checker.NewClientDigester(r.noCommit)
	unsavedCount := 0
	if err := history.Scan([]string{r.getHistoryPath()}, func(record *history.Record) error {
		digester.AddRecord(record)
		if record.Due < r.start.Add(r.end).UnixNano() {
			analysis.addRecord(record)
		}
		if record.Outcome != history.Saved && !slices.ContainsFunc(r.noCommit, func(i checker.Interval) bool { return i.Start <= record.Due && record.Due <= i.End }) {
			unsavedCount += len(record.Instructions)
		}
		return ctx.Err()
	}); err != nil {
		return err
	}

	result := &r.result
	result.Measurements = append(r.monitor.measureOutages(), r.measurePhases(analysis)...)
	result.Measurements = append(result.Measurements, report.Measurement{
		Name: "Refused or unanswered", Detail: "of those due while a quorum was connected", Value: float64(unsavedCount), Unit: "instructions",
	})
	result.Rejoins = r.monitor.listRejoins()
	if len(result.Rejoins) > 0 {
		result.Measurements = append(result.Measurements, r.monitor.measureLag())
	}
	result.Latency = analysis.plot.listPeriods()
	for _, replica := range r.monitor.replicas {
		result.Replicas = append(result.Replicas, replica.points)
	}
	r.checkExpectations(r.measureMemory())

	err := r.checkLogs(ctx, digester.GetDigest())
	result.Violations.Merge(r.monitor.violations)
	result.Passed = len(result.Violations) == 0
	if err != nil && !result.Passed && ctx.Err() == nil {
		// The violations that are already known explain why the check could not be completed.
		result.Violations.Add(violationStalled, "%v", err)
		return nil
	}
	return err
}

func (r *runner) measurePhases(analysis *loadAnalysis) (measurements []report.Measurement) {
	periods, gaps := analysis.phases.listPeriods(), analysis.findLongestGaps()
	for i, phase := range r.phases {
		step := phase.step
		hasNoQuorum := slices.ContainsFunc(r.noCommit, func(interval checker.Interval) bool {
			return interval.Start <= r.start.Add(phase.appliedAt).UnixNano() && r.start.Add(analysis.phases.bounds[i+1]).UnixNano() <= interval.End
		})
		if hasNoQuorum {
			periods[i].SavedPerSecond = 0 // Only replies to earlier commits arrived, which the checker verifies.
		}
		r.result.Phases = append(r.result.Phases, report.Phase{Name: step.Phase, Latency: periods[i], LongestGap: gaps[i], HasNoQuorum: hasNoQuorum})
		if step.GapTarget.Duration > 0 {
			measurements = append(measurements, report.Measurement{
				Name: "Commit gap", Phase: step.Phase, Detail: step.Phase, Value: gaps[i] / 1000, Target: step.GapTarget.Seconds(), Unit: "s",
			})
		}
		if step.P99Target.Duration > 0 {
			measurements = append(measurements, report.Measurement{
				Name: "p99", Phase: step.Phase, Detail: step.Phase, Value: periods[i].P99 / 1000, Target: step.P99Target.Seconds(), Unit: "s",
			})
		}
		if step.MaxTarget.Duration > 0 {
			measurements = append(measurements, report.Measurement{
				Name: "Slowest request", Phase: step.Phase, Detail: step.Phase, Value: periods[i].Max / 1000, Target: step.MaxTarget.Seconds(), Unit: "s",
			})
		}
		if step.P99RatioTarget > 0 && periods[0].P99 > 0 {
			measurements = append(measurements, report.Measurement{
				Name: "p99 relative to " + r.phases[0].step.Phase, Phase: step.Phase, Detail: fmt.Sprintf("%s: %.1f ms against %.1f ms", step.Phase, periods[i].P99, periods[0].P99),
				Value: periods[i].P99 / periods[0].P99, Target: step.P99RatioTarget, Unit: "x",
			})
		}
	}
	return measurements
}

func (r *runner) measureMemory() (peakMB float64) {
	worst := 0
	for id, replica := range r.monitor.replicas {
		if replica.peakMemoryMB > peakMB {
			worst, peakMB = id, replica.peakMemoryMB
		}
	}
	r.result.Measurements = append(r.result.Measurements, report.Measurement{
		Name: "Peak resident memory", Detail: fmt.Sprint("replica ", worst), Value: peakMB, Target: report.MemoryTargetMB, Unit: "MB",
	})
	return peakMB
}

func (r *runner) checkExpectations(peakMemoryMB float64) {
	expect := r.scenario.Expect
	for _, bound := range []struct {
		name             string
		actual           int
		minimum, maximum *int
	}{
		{"view changes", r.result.ViewChanges, expect.MinViewChanges, expect.MaxViewChanges},
		{"state transfers", r.result.StateTransfers, expect.MinStateTransfers, expect.MaxStateTransfers},
		{"proven equivocators", r.equivocatorCount, expect.MinEquivocators, nil},
		{"epoch changes", int(r.monitor.epoch), expect.MinEpoch, nil},
		{"is the protocol version", r.monitor.protocolVersion, expect.MinProtocolVersion, nil},
		{"MB of resident memory", int(peakMemoryMB), nil, expect.MaxMemoryMB},
		{"ms of lag after a rejoin", int(r.monitor.getLongestLag().Milliseconds()), nil, expect.MaxLagMs},
	} {
		if bound.minimum != nil && bound.actual < *bound.minimum {
			r.addViolation(violationExpectation, "%d %s, expected at least %d", bound.actual, bound.name, *bound.minimum)
		}
		if bound.maximum != nil && bound.actual > *bound.maximum {
			r.addViolation(violationExpectation, "%d %s, expected at most %d", bound.actual, bound.name, *bound.maximum)
		}
	}
}

// checkLogs digests the log of every correct replica, and replays the longest one without gaps.
func (r *runner) checkLogs(ctx context.Context, clients *checker.ClientDigest) error {
	correct := r.topology.listOthers(r.byzantineReplicas)
	digests := make([]*checker.LogDigest, len(correct))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range correct {
		group.Go(func() (err error) {
			digests[i], err = checker.DigestReplica(groupContext, config.GetReplicaPath(r.cluster.Directory, id))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var reference *checker.LogDigest
	for _, digest := range digests {
		replica := &r.monitor.replicas[digest.Replica]
		if digest.MissingCount > 0 && replica.status.HistoryComplete && replica.isConnected {
			r.addViolation(checker.Lost, "replica %d reported a complete history, but %d of its blocks are absent or damaged", digest.Replica, digest.MissingCount)
		}
		if digest.MissingCount == 0 && (reference == nil || digest.LastSequence > reference.LastSequence) {
			reference = digest
		}
	}
	if reference == nil {
		return errors.New("no replica has a complete history to check against")
	}
	var err error
	r.result.Check, r.result.Violations, err = checker.CheckReplica(ctx, config.GetReplicaPath(r.cluster.Directory, reference.Replica), checker.Input{
		ReferenceDigest: reference, Logs: slices.DeleteFunc(digests, func(digest *checker.LogDigest) bool { return digest == reference }),
		Clients: []*checker.ClientDigest{clients}, Statuses: r.monitor.statuses, UnrecordedMembers: slices.Concat(r.byzantineReplicas, r.scenario.ListMisbehavingMembers()),
	})
	return err
}
