package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const (
	// The fast interval applies while something is being timed, and is the resolution of that time.
	fastPollInterval = 15 * time.Millisecond
	slowPollInterval = 100 * time.Millisecond
	// roundTimeout keeps one unresponsive replica from hiding the others.
	roundTimeout = 500 * time.Millisecond
)

// monitor polls the correct replicas from outside their processes.
type monitor struct {
	cluster *localcluster.Cluster
	// roundMutex is held while status requests are in flight. A pause takes it, so that no request
	// waits for a stopped process.
	roundMutex sync.Mutex

	mutex           sync.Mutex
	start           time.Time // the start of the load; zero before it
	replicas        []replicaRecord
	tracker         localcluster.RejoinTracker
	statuses        checker.StatusRecord
	violations      checker.Violations
	outages         []*outage
	views           map[uint64]bool // the highest view of each round since start
	epoch           uint32
	protocolVersion int // of epoch
	view            uint64
	leader          int // of view
	committed       uint64
	waiterCount     int
	lastPlotted     time.Time
}

// replicaRecord is what the monitor knows about one replica.
type replicaRecord struct {
	isByzantine bool
	// processID is the process that reported status. isAnswering is true if it did so in the last round.
	processID   int
	status      localcluster.Status
	isAnswering bool

	transferCount int
	peakMemoryMB  float64
	points        []report.ReplicaPoint

	// isConnected is true while the replica belongs to the connected quorum.
	isConnected bool
	// staleSince is when it left that quorum, or the age of its disk if that is earlier.
	staleSince  time.Time
	hasNewDisk  bool
	returnedAt  time.Time
	rejoining   *outage
	backfilling *outage
	// lastVotingTime is that of the last status with voting true.
	lastVotingTime time.Time
	// longestLag is the longest time for which the replica trailed or did not vote after it had rejoined.
	longestLag time.Duration
}

func newMonitor(cluster *localcluster.Cluster, isByzantine []bool) *monitor {
	m := &monitor{cluster: cluster, replicas: make([]replicaRecord, len(isByzantine)), views: map[uint64]bool{}}
	for id := range m.replicas {
		m.replicas[id].isByzantine = isByzantine[id]
	}
	return m
}

// listCorrectRunning returns the correct replicas whose process exists and is not paused.
func (m *monitor) listCorrectRunning() []int {
	return slices.DeleteFunc(m.cluster.ListRunning(), func(id int) bool { return m.replicas[id].isByzantine })
}

func (m *monitor) pollUntilDone(ctx context.Context) {
	for lastRound := (time.Time{}); ctx.Err() == nil; time.Sleep(fastPollInterval) {
		if m.isTiming() || time.Since(lastRound) >= slowPollInterval {
			lastRound = time.Now()
			m.pollReplicas(ctx)
		}
	}
}

func (m *monitor) isTiming() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.waiterCount > 0 || slices.ContainsFunc(m.replicas, func(r replicaRecord) bool { return r.rejoining != nil })
}

func (m *monitor) pollReplicas(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	m.roundMutex.Lock()
	defer m.roundMutex.Unlock()
	processIDs := m.listProcessIDs()
	samples := m.cluster.GetSamples(ctx, m.listCorrectRunning())
	// A sample is discarded unless one process existed throughout its request.
	processIDsAfter := m.listProcessIDs()
	samples = slices.DeleteFunc(samples, func(s localcluster.Sample) bool { return s.Err != nil || processIDs[s.ID] != processIDsAfter[s.ID] })

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tracker.Observe(samples)
	for id := range m.replicas {
		m.replicas[id].isAnswering = false
	}
	for i := range samples {
		m.recordSample(&samples[i], processIDs[samples[i].ID])
	}
	for i := range samples {
		m.timeRejoin(&samples[i])
		m.recordLag(&samples[i])
	}
	m.checkRejoinDeadlines()
	if !m.start.IsZero() {
		m.views[m.view] = true
		if time.Since(m.lastPlotted) >= slowPollInterval/2 {
			m.plotReplicas(processIDs)
		}
	}
}

func (m *monitor) listProcessIDs() []int {
	processIDs := make([]int, len(m.replicas))
	for id := range processIDs {
		processIDs[id] = m.cluster.GetPID(id)
	}
	return processIDs
}

func (m *monitor) recordSample(sample *localcluster.Sample, processID int) {
	replica := &m.replicas[sample.ID]
	if replica.processID != processID {
		replica.status.StateTransfers = 0
	}
	replica.transferCount += int(sample.StateTransfers - replica.status.StateTransfers)
	replica.processID, replica.status, replica.isAnswering = processID, sample.Status, true
	if sample.Epoch > m.epoch && sample.IsActive() || sample.Epoch == m.epoch && sample.View >= m.view {
		m.epoch, m.view, m.leader, m.protocolVersion = sample.Epoch, sample.View, sample.Leader, sample.ProtocolVersion
	}
	m.committed = max(m.committed, sample.LastCommitted)
	m.statuses.AddStatus(checker.Status{
		Replica: sample.ID, ProcessID: processID, Epoch: sample.Epoch, View: sample.View,
		LastExecuted: sample.LastExecuted, BlockHash: sample.BlockHash, ExecutedInstructions: sample.ExecutedInstructions,
	})
}

func (m *monitor) plotReplicas(processIDs []int) {
	m.lastPlotted = time.Now()
	running := m.cluster.ListRunning()
	for id := range m.replicas {
		replica := &m.replicas[id]
		if replica.isByzantine {
			continue
		}
		point := report.ReplicaPoint{
			Time: time.Since(m.start).Seconds(), State: replica.status.State,
			View: replica.status.View, Lag: m.committed - min(m.committed, replica.status.LastExecuted),
		}
		switch {
		case m.cluster.GetPID(id) == 0:
			point.State = report.StateDown
		case !slices.Contains(running, id):
			point.State = report.StatePaused
		case replica.processID != processIDs[id]:
			point.State = "starting"
		case !replica.isConnected:
			point.State = report.StateCutOff
		}
		if residentMB, peakMB, err := localcluster.ReadMemory(processIDs[id]); err == nil { // It fails if the process has exited.
			point.MemoryMB, replica.peakMemoryMB = residentMB, max(replica.peakMemoryMB, peakMB)
		}
		replica.points = append(replica.points, point)
	}
}

// errStalled marks a wait that failed, which is a finding about the cluster and not a failure of the runner.
var errStalled = errors.New("no progress")

// waitUntil calls check, with the mutex held, until it returns nil.
func (m *monitor) waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	m.updateLocked(func() { m.waiterCount++ })
	defer m.updateLocked(func() { m.waiterCount-- })
	for deadline := time.Now().Add(timeout); ; {
		var pending error
		m.updateLocked(func() { pending = check() })
		if pending == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w after %s: %w", errStalled, timeout, pending)
		}
		if err := wait.Sleep(ctx, fastPollInterval/3); err != nil {
			return err
		}
	}
}

func (m *monitor) updateLocked(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
}

func (m *monitor) describeReplica(id int) string {
	replica := &m.replicas[id]
	if !replica.isAnswering {
		return fmt.Sprintf("replica %d does not answer", id)
	}
	s := &replica.status
	return fmt.Sprintf("replica %d has state %s, voting %t, view %d of %d, committed %d and executed %d of %d, history complete %t",
		id, s.State, s.Voting, s.View, m.view, s.LastCommitted, s.LastExecuted, m.committed, s.HistoryComplete)
}

// checkReplicas returns an error that describes the first of ids whose current process fails isReady.
func (m *monitor) checkReplicas(ids []int, isReady func(*replicaRecord) bool) error {
	for _, id := range ids {
		if replica := &m.replicas[id]; !replica.isAnswering || replica.processID != m.cluster.GetPID(id) || !isReady(replica) {
			return errors.New(m.describeReplica(id))
		}
	}
	return nil
}
