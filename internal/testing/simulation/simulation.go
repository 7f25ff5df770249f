// Package simulation runs a cluster of production nodes in one goroutine, on a seeded clock, network
// and disk. It checks the safety promises after every event. RunSeed drives it with random faults;
// Run drives it with a script. docs/internals/simulator.md describes both.
package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
)

// Config describes a simulated cluster. Only Size is required.
type Config struct {
	Seed uint64
	Size int
	// SpareCount is the number of further machines, which AddObserver turns into members.
	SpareCount int
	// HasOperators gives each member one more client key, and makes random runs change epochs only by votes.
	HasOperators bool
	// Version is the protocol version of the first epoch, by default the highest.
	Version protocol.Version
	// VersionLimit is node.Config.VersionLimit of every replica.
	VersionLimit protocol.Version
	// AdjustTuning changes the default tuning of every replica.
	AdjustTuning func(*environment.Tuning)
	// CheckpointBlocks and CheckpointBytes are the checkpoint intervals, by default 16 and 1 MiB.
	CheckpointBlocks uint64
	CheckpointBytes  uint64
	// LaneWeight replaces the default of protocol.Parameters.
	LaneWeight int
	// Byzantine gives the byzantine behaviors of each faulty replica. A replica with an empty list runs
	// the real protocol but is exempt from the checks, so that a script can send false messages in its name.
	Byzantine map[protocol.MemberID][]string
	// Coalition, if set, controls the Byzantine replicas and sees every message.
	Coalition *byzantine.Coalition
	// ByzantineMessageRate is byzantine.Config.MessageRate.
	ByzantineMessageRate int
	// Twins are faulty replicas that run twice with one key. The second process of Twins[i] has the
	// address Size+SpareCount+i; every other process has its replica ID as its address.
	Twins []protocol.MemberID
	// ClientCount is the number of clients, by default 2. Client i belongs to member i mod Size.
	ClientCount int
	// RetryTimeout freezes the timers of a session, by default for 1 s, whenever it begins to wait for a
	// request. A refusal ends that early.
	RetryTimeout time.Duration
	// AvoidFaultyOrigins connects client 0 only to correct replicas, so that its waits measure the cluster.
	AvoidFaultyOrigins bool
	// ReplicasWithoutClients take no client connection, whose traffic would bypass the limit of their downlinks.
	ReplicasWithoutClients []protocol.MemberID
	// Network is the initial state of every link, by default a delay of 0.2 to 1 ms and no loss.
	Network Conditions
	// Resources holds the initial capacities of every machine, by default unlimited.
	Resources Resources
	// StateChunkCount and StateChunkSize shape the application's state, by default 8 chunks of 8 bytes. The
	// size is a multiple of 8. A chunk is incompressible, and an instruction changes 8 bytes of one chunk.
	StateChunkCount, StateChunkSize int
	// HasIncrementalSnapshots makes the application track its writes, as the ledger does.
	HasIncrementalSnapshots bool
	// NeedsPreciseTime is the application's result of application.PreciseTimeUser.
	NeedsPreciseTime bool
	// WallClockErrors holds the initial offset of some wall clocks from the true time, by address.
	WallClockErrors map[protocol.MemberID]time.Duration
	// DurabilityCheckRate is the fraction of votes and claims for which a copy of the sender's disk is
	// crashed and read back.
	DurabilityCheckRate float64
	// Trace, if set, receives a line for each message, fault, mark and log record.
	Trace io.Writer
}

func (c *Config) applyDefaults() {
	c.CheckpointBlocks = cmp.Or(c.CheckpointBlocks, 16)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, 1<<20)
	c.StateChunkCount = cmp.Or(c.StateChunkCount, defaultChunkCount)
	c.StateChunkSize = cmp.Or(c.StateChunkSize, entrySize)
	c.ClientCount = cmp.Or(c.ClientCount, 2)
	c.RetryTimeout = cmp.Or(c.RetryTimeout, time.Second)
	c.Network = cmp.Or(c.Network, Conditions{Delay: Latency{200 * time.Microsecond, time.Millisecond}})
}

// Result summarizes a run.
type Result struct {
	Size, ByzantineCount, TwinCount int
	// TraceDigest covers the time, sender, receiver and content of every delivered message.
	TraceDigest uint64
	Duration    time.Duration
	EventCount  uint64
	BlockCount  int
	SavedCount  int
	// DeliveredBytes is the size of all messages that replicas have received.
	DeliveredBytes int
	// ViewChangeCount is the number of views after the first that a correct replica installed.
	ViewChangeCount  int
	EpochChangeCount int
	// TransferCount is the number of times that a correct replica skipped blocks by snapshot.
	TransferCount int
	// RecoveryCount is the number of committed recoveries of correct replicas.
	RecoveryCount int
	// ConvergenceTime and ProgressTime are how long WaitForRecovery waited for convergence, and for
	// every replica to vote and every request to be saved.
	ConvergenceTime, ProgressTime time.Duration
	// Marks counts how often correct replicas reached each rare branch.
	Marks map[string]int
}

// Simulation is a running cluster. Methods that advance time abort the script when a check fails.
type Simulation struct {
	// Committee is that of the latest epoch that any replica has entered.
	Committee *protocol.Committee
	// Tuning is the tuning that every replica starts with.
	Tuning environment.Tuning

	config    Config
	random    *rand.Rand
	scheduler scheduler
	network   network
	// processes is indexed by address.
	processes []*process
	clients   []*client
	load      *Load
	history   historyChecker
	times     timeChecker
	epochs    *protocol.Epochs
	// epochMessages is indexed by epoch, and messages is its last element.
	epochMessages []*messageChecker
	messages      *messageChecker
	// requestedChanges holds the digest of every configuration that replicas may approve, and
	// requestedChange the latest one.
	requestedChanges map[protocol.Hash]bool
	requestedChange  *protocol.Configuration
	// candidates are those after the highest executed block.
	candidates      *governance.Candidates
	operatorSession uint64
	result          Result
	// genesis is the application's initial state.
	genesis applicationState
	// slowTasksEndAt is when the last task that a fault has slowed will have completed.
	slowTasksEndAt time.Duration
}

// failure is the panic value that aborts a script.
type failure string

// Run starts every replica on a new disk and calls script. It returns an error if a check fails, a
// wait times out, or a node panics or stops without an injected cause.
func Run(config Config, script func(*Simulation)) (result Result, err error) {
	config.applyDefaults()
	s := &Simulation{
		Committee: newCluster(&config), requestedChanges: map[protocol.Hash]bool{}, Tuning: environment.NewDefaultTuning(config.Size),
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)),
		result: Result{Size: config.Size, ByzantineCount: len(config.Byzantine), TwinCount: len(config.Twins), Marks: map[string]int{}},
	}
	if config.AdjustTuning != nil {
		config.AdjustTuning(&s.Tuning)
	}
	defer func() {
		result = s.GetResult()
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = fmt.Errorf("at %v: %s", s.Now(), cause)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.Now(), cause, debug.Stack())
		}
	}()
	s.createParticipants()
	for _, p := range s.processes {
		p.start()
	}
	script(s)
	return result, nil
}

func (s *Simulation) createParticipants() {
	s.genesis = newGenesisState(s.config.StateChunkCount, s.config.StateChunkSize)
	for replica := range protocol.MemberID(s.config.Size + s.config.SpareCount) {
		s.processes = append(s.processes, s.newProcess(replica))
	}
	for _, replica := range s.config.Twins {
		s.processes = append(s.processes, s.newProcess(replica))
	}
	for index := range s.config.ClientCount {
		s.clients = append(s.clients, &client{simulation: s, key: protocol.KeyID(index)})
	}
	s.network = newNetwork(s)
	s.history = newHistoryChecker(s)
	s.times = timeChecker{simulation: s, prepares: map[protocol.Hash]prepareRecord{}}
	s.enterEpoch(protocol.NewEpochs(s.Committee))
}

// GetResult returns the summary of the run so far.
func (s *Simulation) GetResult() Result {
	s.result.Duration, s.result.EventCount, s.result.BlockCount = s.Now(), s.scheduler.eventCount, len(s.history.blocks)
	return s.result
}

// Now returns the simulated time since the start.
func (s *Simulation) Now() time.Duration { return s.scheduler.now }

// After runs callback once delay has passed.
func (s *Simulation) After(delay time.Duration, callback func()) {
	s.scheduler.schedule(delay, callback)
}

// RunFor advances time by duration.
func (s *Simulation) RunFor(duration time.Duration) {
	s.runUntil(s.Now()+duration, func() bool { return false })
}

func (s *Simulation) runUntil(deadline time.Duration, isDone func() bool) bool {
	for !isDone() {
		if !s.scheduler.runNext(deadline) {
			return false
		}
	}
	return true
}

// WaitUntil runs events until condition holds, testing it after each. The run fails, citing
// description, if that takes longer than timeout.
func (s *Simulation) WaitUntil(description string, timeout time.Duration, condition func() bool) {
	if !s.runUntil(s.Now()+timeout, condition) {
		s.Failf("timed out after %v waiting until %s\n%s", timeout, description, s.describeProcesses())
	}
}

// Failf aborts the run with an error.
func (s *Simulation) Failf(format string, arguments ...any) {
	panic(failure(fmt.Sprintf(format, arguments...)))
}

// ListReplicas returns the voters of the latest epoch but those in excluded.
func (s *Simulation) ListReplicas(excluded ...protocol.MemberID) []protocol.MemberID {
	return slices.DeleteFunc(slices.Clone(s.Committee.ListVoters()), func(replica protocol.MemberID) bool { return slices.Contains(excluded, replica) })
}

// getFaultBudget returns f of the first epoch.
func (s *Simulation) getFaultBudget() int { return (s.config.Size - 1) / 3 }

// GetIdentity returns the signing identity of replica, with which a script builds its messages.
func (s *Simulation) GetIdentity(replica protocol.MemberID) *protocol.Identity {
	return &protocol.Identity{Committee: s.Committee, Self: replica, Signer: plainKey(s.Committee.Members[replica].ReplicaKey)}
}

// Latency is a range of durations, from which each use draws uniformly.
type Latency struct {
	Min, Max time.Duration
}

func (s *Simulation) drawLatency(latency Latency) time.Duration {
	return latency.Min + time.Duration(s.random.Int64N(int64(latency.Max-latency.Min)+1))
}

func (s *Simulation) drawEvent(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}
