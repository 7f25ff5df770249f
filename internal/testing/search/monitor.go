package search

import (
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/simulation"
)

// statusSampleInterval is the period at which each replica is asked for its status and whether it admits requests.
const statusSampleInterval = 250 * time.Millisecond

// Measurement holds the worst values of one run.
type Measurement struct {
	Values Values
	// RejoinTime runs from a heal, resume or start until the replica votes in the current view and has
	// executed what was executed 250 ms earlier. Unlike the objectives, it includes the transfer of the missing bytes.
	RejoinTime time.Duration
	// CommitGap is the longest time in which nothing was saved, although a correct member had a request and
	// a quorum of correct replicas was connected.
	CommitGap time.Duration

	// The other values guide the search to states from which a delay may follow.
	Timeout, RoundTrip, HedgeDelay time.Duration
	TransferCount                  int
	Marks                          map[string]int
	// Cost approximates the CPU time of the run, in events.
	Cost int
}

// health is the condition in which the schedule has put a replica.
type health uint8

const (
	// healthAbsent is that of a Byzantine replica, of a flooded one, and of one from an outage until it has rejoined.
	healthAbsent health = iota
	healthImpaired
	// healthDistant is that of an unimpaired link on which round trips may exceed 20 ms.
	healthDistant
	healthGood
)

// maxGoodDelayMs is the longest one-way delay between two replicas of healthGood.
const maxGoodDelayMs = 10

// monitor takes the Measurement of a run from outside the replicas: from the schedule, the clients, the traffic and statuses.
type monitor struct {
	*runner
	Measurement
	absences map[protocol.MemberID]*absence
	rejoins  []*rejoin
	// healths is indexed by replica, and last changed at healthChangedAt.
	healths         []health
	healthChangedAt time.Duration
	// isFlooded marks the replicas of whose downlink the Byzantine replicas took half since the previous sample, when they had
	// sent byzantineBytes. Traffic that fills a link is outside the fault model.
	isFlooded      []bool
	byzantineBytes []int
	// hasByzantineActed is set from the first phase with a fault of the Byzantine replicas.
	hasByzantineActed bool

	savedCount      int
	gap, longestGap commitGap
	nextSampleAt    time.Duration
	// admittedAt and reportedAt hold, by replica, the last sample that ended ObjectiveRefusalTime and ObjectiveUnreportedRefusalTime.
	admittedAt, reportedAt []time.Duration

	leader                                   protocol.MemberID
	viewChangeCount, needlessViewChangeCount int
	// replacedLeaders is indexed by phase.
	replacedLeaders [][]protocol.MemberID
}

func newMonitor(r *runner) *monitor {
	size := r.schedule.Size
	return &monitor{
		runner: r, absences: map[protocol.MemberID]*absence{}, healths: make([]health, size), isFlooded: make([]bool, size), byzantineBytes: make([]int, size),
		admittedAt: make([]time.Duration, size), reportedAt: make([]time.Duration, size), replacedLeaders: make([][]protocol.MemberID, len(r.schedule.Phases)),
	}
}

func (m *monitor) getHealth(replica protocol.MemberID) health {
	switch link := m.links[replica]; {
	case m.absences[replica] != nil || m.isFlooded[replica] || m.isByzantine(replica):
		return healthAbsent
	case link.isImpaired():
		return healthImpaired
	case m.schedule.LinkDelayMs+2*link.ExtraDelayMs > maxGoodDelayMs:
		return healthDistant
	}
	return healthGood
}

func (m *monitor) countReplicas(minHealth health) (count int) {
	for _, actual := range m.healths {
		if actual >= minHealth {
			count++
		}
	}
	return count
}

func (m *monitor) hasQuorum(minHealth health) bool {
	return m.countReplicas(minHealth) >= m.Committee.Quorum()
}

// observePhase follows the start of a phase. haveFaultsChanged says whether it has a restart, other links or another outage.
func (m *monitor) observePhase(haveFaultsChanged bool) {
	m.hasByzantineActed = m.hasByzantineActed || m.schedule.getPhaseFaults(m.phaseIndex).hasAny(byzantineFaults)
	m.leader, m.viewChangeCount = m.GetLeader(), m.GetResult().ViewChangeCount
	if haveFaultsChanged {
		m.restartMeasurements()
	}
	m.updateRejoinConditions()
}

// restartMeasurements follows each new fault of correct replicas, and each recovery, since a bound applies to one at a time.
func (m *monitor) restartMeasurements() { m.healthChangedAt, m.needlessViewChangeCount = m.Now(), 0 }

func (m *monitor) takeSample() {
	m.sampleRejoins()
	for replica, previous := range m.healths {
		if m.healths[replica] = m.getHealth(protocol.MemberID(replica)); m.healths[replica] != previous {
			m.restartMeasurements()
		}
	}
	oldestRequests := m.listOldestRequests()
	m.sampleWaits(oldestRequests)
	m.sampleCommitGap(len(oldestRequests) > 0)
	m.sampleViewChanges()
	if m.Now() >= m.nextSampleAt {
		m.nextSampleAt = m.Now() + statusSampleInterval
		m.sampleStatuses()
		m.sampleDownlinks()
	}
}

func (m *monitor) sampleWaits(requests []*simulation.Submission) {
	// A wait counts from the first admission by an origin of minHealth.
	raiseWait := func(objective Objective, minHealth health) {
		for _, request := range requests {
			index := slices.IndexFunc(request.Admissions, func(admission simulation.Admission) bool { return m.healths[admission.Origin] >= minHealth })
			if index >= 0 {
				m.Values.raiseValue(objective, (m.Now() - max(request.Admissions[index].At, m.healthChangedAt)).Seconds())
			}
		}
	}
	if m.hasQuorum(healthGood) {
		raiseWait(ObjectivePaymentWait, healthGood)
	}
	if !m.hasByzantineActed && m.countReplicas(healthGood) >= len(m.rejoiners)+len(m.others)-1 {
		raiseWait(ObjectiveSingleFaultWait, healthGood)
	}
	if m.hasQuorum(healthImpaired) && m.countReplicas(healthImpaired) > m.countReplicas(healthGood) {
		raiseWait(ObjectiveDegradedWait, healthImpaired)
	}
}

// sampleViewChanges counts the replacements of connected leaders while every quorum needs an impaired voter.
func (m *monitor) sampleViewChanges() {
	addedCount := m.GetResult().ViewChangeCount - m.viewChangeCount
	if addedCount == 0 {
		return
	}
	// Until they act, the Byzantine replicas are healthy voters.
	quorum := m.Committee.Quorum() - len(m.byzantineReplicas)
	if !m.hasByzantineActed && m.absences[m.leader] == nil && m.countReplicas(healthImpaired) >= quorum && m.countReplicas(healthDistant) < quorum {
		m.needlessViewChangeCount += addedCount
		m.Values.raiseValue(ObjectiveViewChanges, float64(m.needlessViewChangeCount))
	}
	m.replacedLeaders[m.phaseIndex] = append(m.replacedLeaders[m.phaseIndex], m.leader)
	m.leader, m.viewChangeCount = m.GetLeader(), m.viewChangeCount+addedCount
}

func (m *monitor) sampleStatuses() {
	for index, actual := range m.healths {
		replica, isRefusing, isUnreported := protocol.MemberID(index), false, false
		if m.IsRunning(replica) && !m.isByzantine(replica) {
			status := m.GetStatus(replica)
			m.Timeout = max(m.Timeout, time.Duration(status.TimeoutMs)*time.Millisecond)
			m.RoundTrip = max(m.RoundTrip, time.Duration(status.RoundTripMs)*time.Millisecond)
			// A probe is an event of the node, so it would alter the recorded schedules that have neither payments nor links.
			if actual != healthAbsent && (m.schedule.hasPayments() || len(m.schedule.Links) > 0) {
				_, err := m.GetNode(replica).SubmitRequests(nil)
				isRefusing = err != nil && actual >= healthDistant && m.hasQuorum(healthDistant)
				isUnreported = err != nil && !errors.Is(err, node.ErrOverloaded) && status.State == node.StateActive && status.Reason+status.RefusalReason == "" && status.IsQuorumReachable
			}
		}
		m.sampleDuration(ObjectiveRefusalTime, isRefusing, &m.admittedAt[replica])
		m.sampleDuration(ObjectiveUnreportedRefusalTime, isUnreported, &m.reportedAt[replica])
	}
}

func (m *monitor) countByzantineBytes(receiver protocol.MemberID) (size int) {
	for _, sender := range m.byzantineReplicas {
		size += m.GetDeliveredBytes(sender, receiver)
	}
	return size
}

func (m *monitor) sampleDownlinks() {
	for replica, previous := range m.byzantineBytes {
		m.byzantineBytes[replica] = m.countByzantineBytes(protocol.MemberID(replica))
		rate := float64(m.byzantineBytes[replica]-previous) / statusSampleInterval.Seconds()
		m.isFlooded[replica] = m.hasByzantineActed && rate > getByteRate(m.links[replica].DownlinkMegabits)/2
	}
}

// sampleDuration raises objective to the time between the first and the last of consecutive samples with isTrue.
func (m *monitor) sampleDuration(objective Objective, isTrue bool, lastFalseAt *time.Duration) {
	if isTrue {
		m.Values.raiseValue(objective, (m.Now() - *lastFalseAt - statusSampleInterval).Seconds())
	} else {
		*lastFalseAt = m.Now()
	}
}

// isMeasuringRefusal reports whether a healthy replica refused requests at the last sample, unless that is far beyond the bound.
func (m *monitor) isMeasuringRefusal() bool {
	return slices.Min(m.admittedAt) < m.nextSampleAt-statusSampleInterval && m.Values[ObjectiveRefusalTime] <= saturatedScore*objectives[ObjectiveRefusalTime].bound
}
