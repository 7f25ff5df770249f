package search

import (
	"io"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/simulation"
)

const (
	stepInterval = 10 * time.Millisecond
	// maxRecoveryTime ends a run that has not recovered by this long after its last phase. It exceeds every default bound,
	// including that of a degraded rejoin with a lost disk.
	maxRecoveryTime = 45 * time.Second
	// bytesPerEvent bytes of traffic take about as much CPU time as one event.
	bytesPerEvent = 500
	// floodBudgetPerLink, times the number of links, is the cost of a run from which floods and no-ops end. It bounds the memory.
	floodBudgetPerLink = 5000
	minFloodBudget     = 500_000
)

// runner applies a schedule to a simulation.
type runner struct {
	*simulation.Simulation
	load
	schedule                             *Schedule
	coalition                            *byzantine.Coalition
	byzantineReplicas, rejoiners, others []protocol.MemberID
	phaseIndex                           int
	outage                               Outage
	// links is indexed by replica, and linkReplicas like Schedule.Links.
	links        []LinkConditions
	linkReplicas [][]protocol.MemberID
	monitor      *monitor
}

// Run runs schedule and measures it. The error is a violated check of the simulator. Trace may be nil.
func Run(schedule *Schedule, trace io.Writer) (Measurement, error) {
	r := newRunner(schedule)
	err := r.runSimulation(trace, r.waitForRecovery)
	if err == nil {
		r.monitor.Values[ObjectiveCommitGapRatio] = r.monitor.getCommitGapRatio()
		r.monitor.Values[ObjectiveLatencyRatio], err = measureLatencyRatio(r)
	}
	return r.monitor.Measurement, err
}

func newRunner(schedule *Schedule) *runner {
	r := &runner{schedule: schedule, links: make([]LinkConditions, schedule.Size), linkReplicas: make([][]protocol.MemberID, len(schedule.Links))}
	r.byzantineReplicas, r.rejoiners, r.others = schedule.assignRoles()
	r.coalition, r.monitor = byzantine.NewCoalition(schedule.Rules, r.rejoiners), newMonitor(r)
	clientCount := int(firstPaymentClient)
	if schedule.hasPayments() {
		clientCount += schedule.Size
	}
	r.pending, r.payments = make([][]*simulation.Submission, clientCount), make([][]*simulation.Submission, len(schedule.Phases))
	return r
}

// runSimulation runs the phases, then finish.
func (r *runner) runSimulation(trace io.Writer, finish func()) error {
	schedule := r.schedule
	config := simulation.Config{
		Seed: schedule.Seed, Size: schedule.Size, Version: schedule.ProtocolVersion, VersionLimit: schedule.ProtocolVersion,
		Trace: trace, ClientCount: len(r.pending), HasOperators: schedule.GetFaults().hasAny(FaultNoOps | FaultOwnChanges),
		CheckpointBlocks: schedule.CheckpointBlocks, CheckpointBytes: 1 << 30, StateChunkCount: schedule.StateChunkCount, StateChunkSize: schedule.StateChunkSize,
		Network:   simulation.Conditions{Delay: schedule.getLinkDelay()},
		Coalition: r.coalition, Byzantine: map[protocol.MemberID][]string{}, ByzantineMessageRate: 20,
		RetryTimeout: simulation.NoRetryTimeout, AvoidFaultyOrigins: true, HasIncrementalSnapshots: schedule.HasIncrementalSnapshots,
	}
	for _, byzantineReplica := range r.byzantineReplicas {
		config.Byzantine[byzantineReplica] = r.coalition.ListBehaviors()
	}
	if schedule.UsesRelays {
		config.AdjustTuning = func(tuning *environment.Tuning) { tuning.DirectBytesPerSecond = 0 }
	}
	result, err := simulation.Run(config, func(s *simulation.Simulation) {
		r.Simulation = s
		r.runPhases()
		finish()
	})
	r.monitor.Marks, r.monitor.Cost, r.monitor.TransferCount = result.Marks, getCost(result), result.TransferCount
	r.monitor.HedgeDelay = r.coalition.GetLongestHedgeDelay()
	return err
}

func getCost(result simulation.Result) int {
	return int(result.EventCount) + result.DeliveredBytes/bytesPerEvent
}

func (r *runner) isByzantine(replica protocol.MemberID) bool {
	return slices.Contains(r.byzantineReplicas, replica)
}

func (r *runner) isOverBudget() bool {
	return getCost(r.GetResult()) > max(minFloodBudget, floodBudgetPerLink*r.schedule.Size*r.schedule.Size)
}

func (r *runner) runPhases() {
	r.EnterFirstView()
	if r.schedule.hasPayments() {
		r.openPaymentSessions()
	}
	for r.phaseIndex = range r.schedule.Phases {
		phase := &r.schedule.Phases[r.phaseIndex]
		r.enterPhase(phase)
		for step := range phase.countSteps() {
			r.submitClientLoad(phase, step, phase.countSteps())
			r.runStep(phase, step)
		}
	}
}

func (p *Phase) countSteps() int {
	return max(1, int(time.Duration(p.DurationMs)*time.Millisecond/stepInterval))
}

// waitForRecovery continues the faults of the last phase, without its clients' load.
func (r *runner) waitForRecovery() {
	phase := &r.schedule.Phases[r.phaseIndex]
	deadline, step := r.Now()+maxRecoveryTime, phase.countSteps()
	runWhile := func(condition func() bool) {
		for ; r.Now() < deadline && condition(); step++ {
			r.runStep(phase, step)
		}
	}
	// An idle cluster must let a replica rejoin too, so the last request waits for the rejoin.
	runWhile(func() bool { return len(r.monitor.rejoins) > 0 })
	r.submitCorrectRequest()
	runWhile(func() bool { return len(r.listOldestRequests()) > 0 || r.monitor.isMeasuringRefusal() })
}

func (r *runner) enterPhase(phase *Phase) {
	previousOutage, previousLinks := r.outage, r.links
	r.applyLinks(r.phaseIndex)
	if phase.Outage != OutageNone || phase.restartsRejoiners() {
		r.monitor.beginAbsence()
	}
	r.applyEvent(phase.Event)
	r.applyOutage(phase.Outage)
	r.coalition.EnterNextPhase()
	if r.schedule.beginsRejoin(r.phaseIndex) {
		r.monitor.beginRejoins()
	}
	r.monitor.observePhase(phase.Outage != previousOutage || phase.restartsRejoiners() || !slices.Equal(r.links, previousLinks))
}

func (r *runner) applyEvent(event Event) {
	switch event {
	case EventNone:
	case EventRestart:
		r.Kill(r.rejoiners...)
	case EventLoseDisk:
		for _, replica := range r.listLosableDisks() {
			r.ReplaceDisk(replica, memoryfs.New())
			r.monitor.recordDiskLoss(replica)
		}
	case EventPrune:
		r.PruneLogs(slices.Concat(r.byzantineReplicas, r.others)...)
		r.monitor.recordPruning()
	case EventRotateKeys:
		next := r.NewSuccessor()
		for _, replica := range r.ListReplicas() {
			simulation.RotateKey(&next, replica)
		}
		r.RequestChange(next)
	}
}

func (r *runner) listLosableDisks() []protocol.MemberID {
	return r.rejoiners[:min(len(r.rejoiners), r.schedule.getMaxFaulty()-len(r.byzantineReplicas))]
}

func (r *runner) applyOutage(outage Outage) {
	if outage != r.outage {
		var reachable []protocol.MemberID
		switch outage {
		case OutageIsolated:
		case OutageOnlyByzantine:
			reachable = r.byzantineReplicas
		case OutageByzantineQuorum:
			reachable = slices.Concat(r.byzantineReplicas, r.others)[:r.Committee.Quorum()-1]
		case OutageNone, OutagePaused, OutageStopped:
			reachable = r.ListReplicas()
		}
		isUnreachable := func(local, peer protocol.MemberID) bool {
			return slices.Contains(r.rejoiners, local) && !slices.Contains(reachable, peer)
		}
		r.SetCuts(func(from, to protocol.MemberID) bool { return isUnreachable(from, to) || isUnreachable(to, from) })
	}
	r.outage = outage
	if outage == OutageStopped {
		r.Kill(r.rejoiners...)
		return
	}
	r.Start(r.rejoiners...)
	if outage == OutagePaused {
		r.Pause(r.rejoiners...)
	} else {
		r.Resume(r.rejoiners...)
	}
}

func (r *runner) runStep(phase *Phase, step int) {
	r.submitByzantineLoad(phase, step)
	r.RunFor(stepInterval)
	if r.isOverBudget() {
		r.coalition.StopFloods()
	}
	r.removeSavedRequests()
	r.monitor.takeSample()
}
