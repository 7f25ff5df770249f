package search

import (
	"io"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/memoryfs"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/simulation"
)

const (
	stepInterval = 10 * time.Millisecond
	// maxRecoveryTime ends a run that has not recovered by this long after its last phase.
	maxRecoveryTime = 2 * time.Minute
	// requestWindow is the number of unsaved requests at which a client waits.
	requestWindow = 8
	// instructionsPerRequest makes each request change four chunks of the state.
	instructionsPerRequest = 64

	correctClient   protocol.KeyID = 0
	byzantineClient protocol.KeyID = 1
)

// runner applies a schedule to a simulation.
type runner struct {
	*simulation.Simulation
	schedule                             *Schedule
	coalition                            *byzantine.Coalition
	byzantineReplicas, rejoiners, others []protocol.MemberID
	outage                               Outage
	// pending holds the unsaved requests of each client.
	pending [2][]*simulation.Submission
	monitor monitor
}

// Run runs schedule and measures it. The error is a violated check of the simulator. Trace may be nil.
func Run(schedule *Schedule, trace io.Writer) (Measurement, error) {
	r := &runner{schedule: schedule}
	r.byzantineReplicas, r.rejoiners, r.others = schedule.assignRoles()
	r.coalition = byzantine.NewCoalition(schedule.Rules, r.rejoiners)
	config := simulation.Config{
		Seed: schedule.Seed, Size: schedule.Size, Trace: trace,
		CheckpointBlocks: schedule.CheckpointBlocks, CheckpointBytes: 1 << 30, StateChunkCount: schedule.StateChunkCount,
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
	result, err := simulation.Run(config, r.runPhases)
	r.monitor.Marks, r.monitor.EventCount, r.monitor.TransferCount = result.Marks, result.EventCount, result.TransferCount
	r.monitor.HedgeDelay = r.coalition.GetLongestHedgeDelay()
	return r.monitor.Measurement, err
}

func (r *runner) runPhases(s *simulation.Simulation) {
	r.Simulation, r.monitor.simulation = s, s
	s.EnterFirstView()
	for _, phase := range r.schedule.Phases {
		r.enterPhase(phase)
		stepCount := max(1, int(time.Duration(phase.DurationMs)*time.Millisecond/stepInterval))
		isDue := func(step, count int) bool { return count > 0 && step*count%stepCount < count }
		for step := range stepCount {
			r.runStep(isDue(step, phase.RequestCount), isDue(step, phase.ByzantineRequestCount))
		}
	}
	// An idle cluster must let a replica rejoin too, so the last request waits for the rejoin.
	deadline := s.Now() + maxRecoveryTime
	for s.Now() < deadline && len(r.monitor.rejoining) > 0 {
		r.runStep(false, false)
	}
	for r.runStep(true, false); s.Now() < deadline && len(r.pending[correctClient]) > 0; {
		r.runStep(false, false)
	}
}

func (r *runner) enterPhase(phase Phase) {
	wasAbsent := r.outage != OutageNone || phase.Event == EventRestart || phase.Event == EventLoseDisk
	r.applyEvent(phase.Event)
	r.applyOutage(phase.Outage)
	r.coalition.EnterNextPhase()
	if phase.Outage != OutageNone {
		r.monitor.expectRejoin(nil)
	} else if wasAbsent {
		r.monitor.expectRejoin(r.rejoiners)
	}
}

func (r *runner) applyEvent(event Event) {
	switch event {
	case EventNone:
	case EventRestart:
		r.Kill(r.rejoiners...)
	case EventLoseDisk:
		for _, replica := range r.listLosableDisks() {
			r.ReplaceDisk(replica, memoryfs.New())
		}
	case EventPrune:
		r.PruneLogs(slices.Concat(r.byzantineReplicas, r.others)...)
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

func (r *runner) runStep(isRequestDue, isByzantineRequestDue bool) {
	if isRequestDue {
		r.submitRequest(correctClient, r.others[len(r.others)-1])
	}
	if isByzantineRequestDue && len(r.byzantineReplicas) > 0 {
		r.submitRequest(byzantineClient, r.byzantineReplicas[0])
	}
	r.RunFor(stepInterval)
	for key := range r.pending {
		r.pending[key] = slices.DeleteFunc(r.pending[key], (*simulation.Submission).IsSaved)
	}
	isQuorumConnected := r.outage == OutageNone || len(r.others) >= r.Committee.Quorum()
	r.monitor.takeSample(isQuorumConnected && len(r.pending[correctClient]) > 0)
}

func (r *runner) submitRequest(key protocol.KeyID, origin protocol.MemberID) {
	if len(r.pending[key]) < requestWindow {
		r.pending[key] = append(r.pending[key], r.SubmitInstructions(key, origin, instructionsPerRequest))
	}
}
