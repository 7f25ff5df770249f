package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/query"
)

// samplesPerWindow is the resolution at which the Monitor remembers the cluster's position.
const samplesPerWindow = 4

// position is how far the cluster has certainly advanced.
type position struct {
	view     epochView
	sequence uint64
}

// epochView orders views across epochs. An epoch may start in a lower view than the previous one ended in.
type epochView struct {
	epoch uint32
	view  uint64
}

func (v epochView) compare(other epochView) int {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.view, other.view))
}

// Monitor determines which replicas are available. Staleness is measured in time, not blocks, because a
// claim is always somewhat old and the block rate depends on the load.
type Monitor struct {
	getRawStatus func() Status
	ticker       *time.Ticker

	mutex  sync.Mutex
	window time.Duration
	// positions covers the last window, oldest first.
	positions []position
	// blockedSampleCount is the number of consecutive samples for which isBlocked held.
	blockedSampleCount int
	lastCommitted      uint64
	hasQuorum          bool
	clientOrdering     query.Ordering
	transition         quorumTransition
}

// NewMonitor returns a Monitor of the status that getRawStatus returns. A replica is unreachable if
// its claim is older than window, and stale if it trails the cluster by more than window.
func NewMonitor(getRawStatus func() Status, window time.Duration) *Monitor {
	return &Monitor{getRawStatus: getRawStatus, window: window, ticker: time.NewTicker(window / samplesPerWindow)}
}

// SetWindow replaces the window of NewMonitor.
func (m *Monitor) SetWindow(window time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if window != m.window {
		m.window = window
		m.ticker.Reset(window / samplesPerWindow)
	}
}

// Run samples the cluster's position until ctx ends, and passes each status to observe.
func (m *Monitor) Run(ctx context.Context, observe func(*Status)) {
	defer m.ticker.Stop()
	for {
		select {
		case <-m.ticker.C:
			m.recordSample()
			status := m.GetStatus()
			m.recordProgress(&status)
			observe(&status)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Monitor) recordSample() {
	status := m.getRawStatus()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.positions) == 0 && !slices.ContainsFunc(status.Replicas, func(r Replica) bool { return r.ID != status.ID && r.Claim != nil }) {
		return // Nothing is known yet, and an empty sample would make every replica look current.
	}
	m.positions = append(m.positions, getClusterPosition(&status))
	m.positions = m.positions[max(0, len(m.positions)-samplesPerWindow-1):]
}

// GetStatus returns the current status with its computed fields.
func (m *Monitor) GetStatus() Status {
	status := m.getRawStatus()
	current := getClusterPosition(&status)
	required := current
	m.mutex.Lock()
	window := m.window
	if len(m.positions) > 0 {
		required = m.positions[0]
	}
	wasBlocked, clientOrdering := m.blockedSampleCount > samplesPerWindow && status.LastCommitted == m.lastCommitted, m.clientOrdering
	transition := m.transition
	m.mutex.Unlock()

	for index := range status.Replicas {
		replica := &status.Replicas[index]
		if replica.Claim != nil {
			replica.LagBlocks = current.sequence - min(current.sequence, replica.Claim.LastExecuted)
		}
		if replica.Condition = getCondition(replica, required, window); replica.Condition == ConditionAvailable {
			status.AvailableCount++
		}
		if replica.Role == RoleVoter && replica.Condition != ConditionUnreachable {
			status.ReachableCount++
		}
	}
	status.QuorumMargin = status.AvailableCount - status.Quorum
	status.CanRestart = status.CountAvailableWithout(status.ID) >= status.Quorum
	status.CanReplaceDisk = status.CanRestart && status.History.IsRedundant && status.GatewayRecoveryRisk == ""
	// A replica that is starting, or that catches up from a few peers, also advances during a halt.
	hasAdvanced := current.sequence > required.sequence && (status.QuorumMargin >= 0 || transition.hasAdvancedWithoutQuorum(current.sequence)) &&
		(status.State == StateActive || status.State != StateStarting && status.ReachableCount > status.MaxFaulty+1)
	isStalled := (wasBlocked || clientOrdering == query.OrderingHalted) && isBlocked(&status)
	status.Settlement = getSettlement(&status, hasAdvanced, isStalled, clientOrdering)
	status.IsQuorumForming = status.ReachableCount >= status.Quorum && transition.formingSampleCount > 0
	return status
}

func getCondition(replica *Replica, required position, window time.Duration) string {
	switch claim := replica.Claim; {
	case replica.Role == RoleRetired:
		return ConditionRetired
	case !replica.Connected || claim == nil || claim.AgeMilliseconds > window.Milliseconds():
		return ConditionUnreachable
	case epochView{claim.Epoch, claim.View}.compare(required.view) < 0 || claim.LastExecuted < required.sequence:
		return ConditionStale
	case replica.Role == RoleObserver:
		return ConditionObserving
	case !claim.Voting:
		return ConditionNotVoting
	}
	return ConditionAvailable
}

// getClusterPosition returns this replica's own position, or the (f+1)-th highest claim of a voter if
// that is higher. A correct replica has reached it, so f Byzantine replicas cannot make the others look stale.
func getClusterPosition(status *Status) position {
	views, sequences := make([]epochView, len(status.Replicas)), make([]uint64, len(status.Replicas))
	for index, replica := range status.Replicas {
		if claim := replica.Claim; claim != nil && replica.Role == RoleVoter {
			views[index], sequences[index] = epochView{claim.Epoch, claim.View}, claim.LastCommitted
		}
	}
	slices.SortFunc(views, epochView.compare)
	slices.Sort(sequences)
	index := len(views) - 1 - status.MaxFaulty
	return position{
		view:     slices.MaxFunc([]epochView{{status.Epoch, status.View}, views[index]}, epochView.compare),
		sequence: max(status.LastCommitted, sequences[index]),
	}
}
