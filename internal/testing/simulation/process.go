package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

var errInjected = errors.New("injected disk error")

// storageOptions makes segments small, so that runs cross segment boundaries and Open is quick.
var storageOptions = storage.Options{SegmentSize: 32 << 10}

// defaultQueueLatencies are the task durations of a healthy machine.
var defaultQueueLatencies = [environment.QueueCount]Latency{
	environment.QueueVerify:     {20 * time.Microsecond, 200 * time.Microsecond},
	environment.QueueServe:      {100 * time.Microsecond, 2 * time.Millisecond},
	environment.QueueLog:        {200 * time.Microsecond, 3 * time.Millisecond},
	environment.QueueExecute:    {20 * time.Microsecond, 500 * time.Microsecond},
	environment.QueueSnapshot:   {time.Millisecond, 10 * time.Millisecond},
	environment.QueueHash:       {100 * time.Microsecond, 2 * time.Millisecond},
	environment.QueueBackground: {100 * time.Microsecond, 2 * time.Millisecond},
}

// process is one machine: a disk, and an instance while it runs.
type process struct {
	simulation *Simulation
	address    protocol.MemberID
	replica    protocol.MemberID
	// isFaulty marks Byzantine replicas and twins, whose messages and executions are not checked.
	isFaulty                 bool
	disk                     *memoryfs.FileSystem
	instance                 *instance
	queueLatencies           [environment.QueueCount]Latency
	hardware                 hardware
	processor                Processor
	processorSetAt           time.Duration
	route                    Route
	wallClockError           time.Duration
	sentBytes, receivedBytes byteCounts
	hadWrongClock            bool
	copies                   copyRecord
	// clockOrigin is node.Config.ClockOrigin.
	clockOrigin time.Time
	// dataLostAt is when the disk was last replaced or pruned.
	dataLostAt time.Duration
	// refusesConnections is true while the process is dead on a running machine.
	refusesConnections bool
	// diskLoss is set from the loss of the disk until the replica's recovery block executes.
	diskLoss *diskLoss
	// mayLoseVotes is true once the disk has been replaced or damaged.
	mayLoseVotes bool
	// isDamaged is true if the disk may hold flipped bits that the replica has not noticed yet.
	isDamaged bool
	// hasInjectedError is true from FailDiskAfter until the process stops.
	hasInjectedError bool
	// onDiskError, if set, is called after an injected disk error has stopped the process.
	onDiskError func()
}

type diskLoss struct {
	at time.Duration
	// isEmpty means that the replica must notice the loss. An old disk may look valid.
	isEmpty bool
	// committedAtVote is the replica's last committed sequence at its first vote, if hasVoted is set.
	committedAtVote protocol.Sequence
	hasVoted        bool
}

func (s *Simulation) newProcess(replica protocol.MemberID) *process {
	_, isByzantine := s.config.Byzantine[replica]
	p := &process{
		simulation: s, address: protocol.MemberID(len(s.processes)), replica: replica,
		isFaulty: isByzantine || slices.Contains(s.config.Twins, replica), disk: memoryfs.New(), queueLatencies: defaultQueueLatencies,
	}
	p.hardware.setResources(s.config.Resources)
	p.wallClockError, p.hadWrongClock = s.config.WallClockErrors[p.address]
	if err := storage.Format(p.disk, p.getStorageIdentity()); err != nil {
		s.Failf("cannot format the disk of replica %d: %v", replica, err)
	}
	return p
}

func (p *process) getStorageIdentity() storage.Identity {
	return storage.Identity{ClusterID: p.simulation.Committee.ClusterID, Replica: p.replica}
}

func (p *process) start() {
	s := p.simulation
	if p.instance != nil || int(p.replica) >= s.Committee.MemberCount() {
		return
	}
	s.tracef("start %d", p.address)
	// The clock begins near zero, as a process clock does, or at an arbitrary machine uptime.
	uptime := s.drawLatency(Latency{1, chooseOne(s.random, 10*time.Millisecond, time.Hour)})
	started := &instance{statusRuns: map[*process]statusRun{}, simulation: s, process: p, application: &hashApplication{genesis: s.genesis, isIncremental: s.config.HasIncrementalSnapshots}, clockOffset: uptime - s.Now()}
	started.application.needsPreciseTime = s.config.NeedsPreciseTime
	p.instance = started
	started.runMeteredWork(started.openNode, started.startNode)
}

func (i *instance) openNode() {
	s, p := i.simulation, i.process
	var err error
	i.node, err = node.Open(node.Config{
		Committee: s.epochs.GetCommittee(0), EpochProofs: p.listJoinProofs(), Self: p.replica,
		FindSigner:  p.findSigner,
		Environment: i.wrapEnvironment(), FileSystem: p.disk, StorageOptions: storageOptions,
		Application: i.application, VersionLimit: s.config.VersionLimit,
		Tuning: s.Tuning, Logger: s.newLogger(p), Observer: i.newObserver(), GetLoss: i.getLoss, GetReception: i.getReception,
		ClockOrigin: p.clockOrigin, SaveClockOrigin: func(origin time.Time) { p.clockOrigin = origin },
	})
	if err != nil {
		i.Fail(err)
	}
}

func (i *instance) startNode() {
	s := i.simulation
	if i.hasFailed {
		return
	}
	i.isListening = true
	i.node.Start()
	if i.byzantineReplica != nil {
		i.byzantineReplica.Start(i.node.SubmitRequests)
	}
	s.network.refreshConnections()
}

// getListener returns the instance that accepts connections, or nil.
func (p *process) getListener() *instance {
	if p.instance == nil || !p.instance.isListening {
		return nil
	}
	return p.instance
}

// wrapEnvironment returns the environment of the node: the instance itself unless the replica is Byzantine.
func (i *instance) wrapEnvironment() environment.Environment {
	s, replica := i.simulation, i.process.replica
	behaviors, isByzantine := s.config.Byzantine[replica]
	if !isByzantine {
		return i
	}
	identity := protocol.Identity{Committee: s.epochs.GetCommittee(0), Self: replica, Signer: newPlainKey(replicaKeyTag, int(replica))}
	var err error
	i.byzantineReplica, err = byzantine.New(i, byzantine.Config{
		Identity: identity, FindSigner: i.process.findSigner, Behaviors: behaviors, Colluders: slices.Sorted(maps.Keys(s.config.Byzantine)),
		Coalition: s.config.Coalition, MessageRate: s.config.ByzantineMessageRate, Timeout: s.Committee.BaseTimeout, Seed: s.random.Uint64(),
	})
	if err != nil {
		s.Failf("Byzantine replica %d: %v", replica, err)
	}
	return i.byzantineReplica
}

func (i *instance) newObserver() node.Observer {
	s, p := i.simulation, i.process
	return node.Observer{
		OnExecuted: func(block *protocol.FullBlock, results protocol.BlockResults, _ []protocol.Reply) {
			if !p.isFaulty {
				s.history.checkExecuted(i, block, results)
			}
			i.application.effects = i.application.effects[:0]
		},
		OnReplies: func(_ protocol.ExecutedBlock, replies []protocol.Reply) {
			if len(replies) == 0 {
				return
			}
			if !p.isForgingReplies() {
				i.publishReplies(replies)
			}
		},
		OnMark: func(name string) {
			if !p.isFaulty {
				s.result.Marks[name]++
				s.result.TransferCount = s.result.Marks["snapshot_installed"]
				switch name {
				case "peer_quarantined":
					i.After(0, i.checkQuarantine)
				case "timeout_reset", "timeout_halved":
					i.previousTimeout = endedTimeout{timeout: i.getViewTimeout(), endedAt: s.Now()}
				}
			}
			if s.config.Trace != nil {
				s.tracef("mark %d %s", p.address, name)
			}
		},
	}
}

// checkQuarantine requires that nothing a Byzantine replica does makes a correct replica ignore a correct peer.
func (i *instance) checkQuarantine() {
	for _, peer := range i.simulation.processes {
		if !peer.isFaulty && i.node.IsQuarantined(peer.replica) {
			i.simulation.Failf("quarantine: replica %d ignores correct replica %d", i.process.replica, peer.replica)
		}
	}
}

func (p *process) isForgingReplies() bool {
	return p.instance != nil && p.instance.byzantineReplica != nil && p.instance.byzantineReplica.IsForgingReplies()
}

// stop ends the instance. A power loss drops unsynced writes and is silent on the network.
func (p *process) stop(isPowerLoss bool) {
	s := p.simulation
	s.tracef("stop %d, power loss %t", p.address, isPowerLoss)
	p.instance, p.refusesConnections, p.hasInjectedError = nil, !isPowerLoss, false
	if isPowerLoss {
		p.disk.Crash(s.random.Uint64())
	} else {
		p.disk.Kill()
	}
	s.network.refreshConnections()
}

func (p *process) handleDiskError() {
	p.stop(p.simulation.drawEvent(0.7))
	if p.onDiskError != nil {
		p.onDiskError()
	}
}

// recordRecovery notes that a recovery request made at requestedAt has been executed.
func (p *process) recordRecovery(requestedAt time.Duration) {
	s := p.simulation
	if p.isFaulty {
		return
	}
	s.result.RecoveryCount++
	if p.diskLoss != nil && requestedAt >= p.diskLoss.at {
		p.diskLoss = nil
	}
}

// mayMislead reports whether the process can be a faulty leader, which includes one whose old disk
// went undetected.
func (p *process) mayMislead() bool {
	return p.isFaulty || p.diskLoss != nil && !p.diskLoss.isEmpty
}

// recordVote notes the first vote, claim or proposal from an empty disk.
func (p *process) recordVote() {
	if loss := p.diskLoss; loss != nil && loss.isEmpty && !loss.hasVoted {
		loss.committedAtVote, loss.hasVoted = protocol.Sequence(p.instance.node.GetStatus().LastCommitted), true
		p.checkRecoveredBeforeVote()
	}
}

// checkRecoveredBeforeVote requires a recovery block among those that the replica had committed when
// it first voted. That is known only once they have executed.
func (p *process) checkRecoveredBeforeVote() {
	if loss := p.diskLoss; loss != nil && loss.hasVoted && loss.committedAtVote <= p.simulation.GetLastExecuted() {
		p.simulation.Failf("recovery: replica %d voted from an empty disk before its recovery block committed", p.replica)
	}
}
