package simulation

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

// longOutageRate is the fraction of runs whose last faults are extended.
const longOutageRate = 0.03

// triggerKinds are messages of short phases that a randomly timed fault would rarely hit.
var triggerKinds = []protocol.Kind{
	protocol.KindVote, protocol.KindCertificate, protocol.KindProposal, protocol.KindSuspect, protocol.KindViewChange,
	protocol.KindViewChange, protocol.KindNewView, protocol.KindNewView, protocol.KindProbeResponse, protocol.KindRecoveryRequest,
	protocol.KindCheckpointVote, protocol.KindChunkResponse, protocol.KindBatchResponse, protocol.KindHistoryResponse,
	protocol.KindChangeApproval, protocol.KindEpochProofs,
}

// faultInjector applies random faults, each of which ends by itself or when the injector stops.
type faultInjector struct {
	*Simulation
	// enabled is this run's subset of the fault kinds. Omitting some lets the others go deeper.
	enabled   []func(target protocol.MemberID)
	meanGap   time.Duration
	isStopped bool
	// topology counts changes of the cuts, so that a heal undoes only its own partition.
	topology int
	// backups holds an old copy of some disks, by address.
	backups []*memoryfs.FileSystem
	// lostDisks are the replicas that count against f because they have not yet regained their votes
	// and their history.
	lostDisks []protocol.MemberID
	// targets lists the target of each fault, oldest first.
	targets []protocol.MemberID
	// leavers lists the members whose removal has been proposed.
	leavers []protocol.MemberID
}

func newFaultInjector(s *Simulation) *faultInjector {
	f := &faultInjector{
		Simulation: s, backups: make([]*memoryfs.FileSystem, len(s.processes)),
		meanGap: chooseOne(s.random, 120*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond),
	}
	kinds := []func(protocol.MemberID){
		f.isolateTarget, f.splitNetwork, f.splitNetwork, f.cutLinks, f.dropMessages, f.dropMessages, f.holdMessages, f.degradeNetwork,
		f.stopTarget, f.stopTarget, f.stopMany, f.failDisk, f.pauseTarget, f.slowQueue, f.loseDisk, f.loseDisk, f.partitionCertificateHolders,
		f.setWrongClock,
	}
	f.enabled = shuffleCopy(s, kinds)[:2+s.random.IntN(len(kinds)-1)]
	if s.drawEvent(0.25) {
		f.enabled, f.meanGap = append(f.enabled[:1], f.partitionCertificateHolders, f.partitionCertificateHolders, f.partitionCertificateHolders), 700*time.Millisecond
	}
	if s.config.SpareCount > 0 {
		f.scheduleEpochChange()
	}
	if len(s.config.Twins) > 0 {
		f.enabled = append(f.enabled, f.splitNetwork, f.splitNetwork)
	}
	for _, p := range s.processes {
		p.onDiskError = func() { f.restartLater(p.address) }
	}
	return f
}

// run injects faults for duration, then ends all of them at once.
func (f *faultInjector) run(duration time.Duration) {
	f.scheduleFault()
	f.scheduleBackup()
	if f.drawEvent(0.4) {
		f.After(f.drawLatency(Latency{duration / 2, duration}), f.StopLoad)
	}
	f.RunFor(duration)
	f.isStopped = true
	if f.drawEvent(longOutageRate) {
		f.extendFaults()
	}
	f.tracef("end all faults")
	f.RemoveFilters()
	f.SetConditions(f.config.Network)
	f.Heal()
	for _, p := range f.processes {
		if p.hasInjectedError || p.instance != nil && p.instance.isShuttingDown {
			p.stop(false)
		}
		f.ResetQueueLatencies(p.address)
		f.Resume(p.address)
		p.start()
	}
}

// extendFaults leaves the current faults in place for up to a minute, or rarely ten, under a light load, because
// recovery must not depend on the length of an outage.
func (f *faultInjector) extendFaults() {
	f.tracef("extend the current faults")
	if f.load != nil {
		f.StartLoad(Load{Interval: Latency{0, time.Second}, Window: f.load.Window})
	}
	duration := f.drawLatency(Latency{10 * time.Second, time.Minute})
	if f.drawEvent(0.05) {
		duration *= 10
	}
	f.RunFor(duration)
}

// requireProgressOfBareQuorum, called directly after run, crashes correct replicas until exactly a
// quorum with intact disks is left, however stale its members are. That quorum must converge and save
// a request before the others start again.
func (f *faultInjector) requireProgressOfBareQuorum() {
	var intact, quorum []protocol.MemberID
	// Retired members count too, in the quorum of the previous committee.
	for _, p := range f.processes {
		if !p.isFaulty && f.IsRunning(p.address) && !slices.Contains(f.lostDisks, p.replica) {
			intact = append(intact, p.replica)
		}
	}
	intact = shuffleCopy(f.Simulation, intact)
	for _, committee := range f.listRequiredCommittees() {
		quorum = append(quorum, f.selectQuorum(committee, intact)...)
	}
	others := slices.DeleteFunc(f.ListCorrectReplicas(), func(replica protocol.MemberID) bool { return slices.Contains(quorum, replica) })
	f.Crash(others...)
	// What only the others have executed is committed too, so the quorum must arrive at it.
	f.WaitForConvergence(ConvergenceTimeout)
	f.SaveRequest(quorum[0], progressTimeout)
	f.Start(others...)
}

// listRejoiners returns the correct replicas, beginning with the most recent targets of faults. It
// leaves out one whose old disk is undetected: that is one of the f faults, and a late probe response
// may still end its voting.
func (f *faultInjector) listRejoiners() []protocol.MemberID {
	var rejoiners []protocol.MemberID
	for _, target := range slices.Backward(append(shuffleCopy(f.Simulation, f.ListReplicas()), f.targets...)) {
		if !f.processes[target].mayMislead() && !slices.Contains(rejoiners, target) {
			rejoiners = append(rejoiners, target)
		}
	}
	return rejoiners
}

// runLater calls action after delay unless the injector has stopped by then.
func (f *faultInjector) runLater(delay time.Duration, action func()) {
	f.After(delay, func() {
		if !f.isStopped {
			action()
		}
	})
}

// drawDuration returns the length of a fault: far below, near or above the view timeout.
func (f *faultInjector) drawDuration() time.Duration {
	timeout := f.Committee.BaseTimeout
	return f.drawLatency(chooseOne(f.random, Latency{0, timeout / 5}, Latency{timeout / 2, 2 * timeout}, Latency{timeout, 5 * timeout}))
}

func (f *faultInjector) scheduleFault() {
	f.runLater(f.drawLatency(Latency{0, 2 * f.meanGap}), func() {
		f.scheduleFault()
		if f.drawEvent(0.7) {
			f.injectFault(f.drawTarget())
		} else {
			f.injectOnNext(MatchKinds(chooseOne(f.random, triggerKinds...)), 2*f.config.Network.Delay.Max)
		}
	})
}

func (f *faultInjector) drawTarget() protocol.MemberID {
	view := f.GetView()
	return chooseOne(f.random, f.Committee.Leader(view), f.Committee.Leader(view+1), f.drawAddress(), f.drawAddress())
}

func (f *faultInjector) injectFault(target protocol.MemberID) {
	f.targets = append(f.targets, target)
	chooseOne(f.random, f.enabled...)(target)
}

// injectOnNext applies a fault to the sender or receiver of the next matching message, within maxDelay.
func (f *faultInjector) injectOnNext(match Match, maxDelay time.Duration) {
	f.OnNext(match, func(envelope Envelope) {
		delay := chooseOne(f.random, 0, f.drawLatency(Latency{0, maxDelay}))
		f.runLater(delay, func() { f.injectFault(chooseOne(f.random, envelope.From, envelope.To)) })
	})
}

func (f *faultInjector) scheduleBackup() {
	f.runLater(f.drawLatency(Latency{0, time.Second}), func() {
		if p := f.processes[f.drawAddress()]; !p.isDamaged {
			f.backups[p.address] = p.disk.Clone()
		}
		f.scheduleBackup()
	})
}

func (f *faultInjector) drawAddress() protocol.MemberID {
	return protocol.MemberID(f.random.IntN(len(f.processes)))
}

// drawSubset returns target and each other address with probability.
func (f *faultInjector) drawSubset(target protocol.MemberID, probability float64) []protocol.MemberID {
	var subset []protocol.MemberID
	for _, p := range f.processes {
		if p.address == target || f.drawEvent(probability) {
			subset = append(subset, p.address)
		}
	}
	return subset
}

func (f *faultInjector) healLater() {
	f.topology++
	topology := f.topology
	f.runLater(f.drawDuration(), func() { f.healPartition(topology) })
}

// healPartition heals unless the cuts have changed since topology.
func (f *faultInjector) healPartition(topology int) {
	if topology == f.topology {
		f.Heal()
	}
}

func (f *faultInjector) isolateTarget(target protocol.MemberID) {
	f.Partition(f.drawSubset(target, chooseOne(f.random, 0, 0.2)))
	f.healLater()
}

// splitNetwork forms two or three groups, with the two processes of a twin in different ones.
func (f *faultInjector) splitNetwork(protocol.MemberID) {
	groups := make([][]protocol.MemberID, chooseOne(f.random, 2, 2, 3))
	groupIndexes := make([]int, len(f.processes))
	for _, p := range f.processes {
		index := f.random.IntN(len(groups))
		if p.address != p.replica {
			index = (groupIndexes[p.replica] + 1) % len(groups)
		}
		groupIndexes[p.address], groups[index] = index, append(groups[index], p.address)
	}
	f.Partition(groups...)
	f.healLater()
}

func (f *faultInjector) cutLinks(target protocol.MemberID) {
	senders, receivers := f.drawSubset(target, chooseOne(f.random, 0, 0.3)), f.drawSubset(f.drawAddress(), chooseOne(f.random, 0.3, 1))
	if f.drawEvent(0.5) {
		senders, receivers = receivers, senders
	}
	f.CutOneWay(senders, receivers)
	f.healLater()
}

// drawMatch selects one or two kinds of message from target, to target, or to most replicas.
func (f *faultInjector) drawMatch(target protocol.MemberID) Match {
	match := chooseOne(f.random,
		MatchPhase(protocol.PhaseCommit), MatchPhase(protocol.PhaseCommit, protocol.KindCertificate),
		MatchPhase(protocol.PhasePrepare, protocol.KindCertificate), MatchKinds(protocol.KindBatch),
		MatchKinds(chooseOne(f.random, triggerKinds...)),
		MatchKinds(protocol.Kind(f.random.IntN(int(protocol.KindCount))), protocol.Kind(f.random.IntN(int(protocol.KindCount)))))
	return chooseOne(f.random, match.SentBy(target), match.SentTo(target), match.SentTo(f.drawSubset(target, 0.7)...))
}

func (f *faultInjector) dropMessages(target protocol.MemberID) {
	match := f.drawMatch(target)
	f.tracef("drop %v from %v to %v", match.Kinds, match.From, match.To)
	f.runLater(f.drawDuration(), f.Drop(match).Remove)
}

func (f *faultInjector) holdMessages(target protocol.MemberID) {
	match := f.drawMatch(target)
	f.tracef("hold %v from %v to %v", match.Kinds, match.From, match.To)
	f.runLater(2*f.drawDuration(), f.Hold(match).Remove)
}

func (f *faultInjector) degradeNetwork(protocol.MemberID) {
	conditions := f.config.Network
	conditions.LossRate = chooseOne(f.random, 0, 0.02, 0.1, 0.4)
	conditions.DuplicateRate = chooseOne(f.random, 0, 0.2)
	conditions.ReorderRate = chooseOne(f.random, 0, 0.1, 0.8)
	conditions.ReorderDelay = chooseOne(f.random, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	f.SetConditions(conditions)
	f.runLater(2*f.drawDuration(), func() { f.SetConditions(f.config.Network) })
}

func (f *faultInjector) restartLater(address protocol.MemberID) {
	f.runLater(f.drawDuration(), func() { f.Start(address) })
}

func (f *faultInjector) stopTarget(target protocol.MemberID) {
	if f.drawEvent(0.2) {
		f.Shutdown(target, func() { f.restartLater(target) })
		return
	}
	f.processes[target].stop(f.drawEvent(0.7))
	f.restartLater(target)
}

// stopMany cuts the power of half of the machines or of all.
func (f *faultInjector) stopMany(target protocol.MemberID) {
	duration := f.drawDuration()
	for _, address := range f.drawSubset(target, chooseOne(f.random, 0.5, 1)) {
		f.Crash(address)
		f.runLater(f.drawLatency(Latency{0, duration}), func() { f.Start(address) })
	}
}

// failDisk stops target in the middle of a write, possibly one of its next startup.
func (f *faultInjector) failDisk(target protocol.MemberID) {
	f.FailDiskAfter(target, f.random.IntN(12))
}

func (f *faultInjector) pauseTarget(target protocol.MemberID) {
	f.Pause(target)
	f.runLater(f.drawDuration(), func() { f.Resume(target) })
}

func (f *faultInjector) slowQueue(target protocol.MemberID) {
	queue := chooseOne(f.random, environment.QueueLog, environment.Queue(f.random.IntN(int(environment.QueueCount))))
	latency := Latency{0, chooseOne(f.random, 20*time.Millisecond, 100*time.Millisecond, 600*time.Millisecond)}
	duration := 2 * f.drawDuration()
	for _, address := range f.drawSubset(target, chooseOne(f.random, 0, 0, 1.0)) {
		f.SetQueueLatency(address, queue, latency)
		f.runLater(duration, func() { f.ResetQueueLatencies(address) })
	}
}

// loseDisk empties, rolls back or damages the disk of target, if at most f replicas are then faulty.
func (f *faultInjector) loseDisk(target protocol.MemberID) {
	if !f.processes[target].isFaulty && !f.reserveFaultBudget(target) {
		return
	}
	switch choice := f.random.IntN(5); {
	case choice < 2:
		f.DamageDisk(target, chooseOne(f.random, 1, 1, 5, 50))
		if choice == 0 {
			return
		}
		f.Kill(target)
	case choice < 4 && f.backups[target] != nil:
		f.ReplaceDisk(target, f.backups[target].Clone())
	default:
		f.ReplaceDisk(target, memoryfs.New())
	}
	f.restartLater(target)
}

func (f *faultInjector) reserveFaultBudget(target protocol.MemberID) bool {
	f.lostDisks = slices.DeleteFunc(f.lostDisks, func(replica protocol.MemberID) bool {
		p := f.processes[replica]
		if replica == target || p.diskLoss != nil || p.isDamaged || !f.IsRunning(replica) {
			return replica == target
		}
		status := f.GetStatus(replica)
		return status.Voting && status.HistoryComplete
	})
	if len(f.config.Byzantine)+len(f.config.Twins)+len(f.lostDisks) >= f.getFaultBudget() {
		return false
	}
	f.lostDisks = append(f.lostDisks, target)
	return true
}
