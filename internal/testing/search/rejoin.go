package search

import (
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/simulation"
)

// maxRejoinerDelayMs is the longest one-way delay of a rejoiner to which ObjectiveRejoinTime applies.
const maxRejoinerDelayMs = 45

// rejoin is the return of one replica.
type rejoin struct {
	replica   protocol.MemberID
	startedAt time.Duration
	// missingBytes is the size of the blocks that the replica lacked, and of the state if it could not replay them.
	missingBytes int
	// traffic is the value of countTraffic at startedAt.
	traffic traffic
	// downloadRate and uploadRate are the lowest capacities so far, of its own link and of the other replicas' uplinks together.
	downloadRate, uploadRate float64
	isDegraded               bool
	// floodedTime is the time for which the link of a replica without an outage was flooded.
	floodedTime time.Duration
}

// absence is what is known of a replica until it has rejoined.
type absence struct {
	lastExecuted            protocol.Sequence
	needsState, hasLostDisk bool
}

// beginAbsence must precede each outage and restart of the rejoiners.
func (m *monitor) beginAbsence() {
	for _, replica := range m.rejoiners {
		if m.absences[replica] == nil {
			m.absences[replica] = &absence{lastExecuted: protocol.Sequence(m.GetStatus(replica).LastExecuted)}
		}
	}
	m.rejoins = nil
}

func (m *monitor) recordPruning() {
	for _, record := range m.absences {
		record.needsState = true
	}
	for _, current := range m.rejoins {
		current.missingBytes += m.schedule.getStateSize()
	}
}

func (m *monitor) recordDiskLoss(replica protocol.MemberID) {
	m.absences[replica].needsState, m.absences[replica].hasLostDisk = true, true
}

func (m *monitor) beginRejoins() {
	for _, replica := range m.rejoiners {
		started := &rejoin{replica: replica, startedAt: m.Now(), traffic: m.countTraffic(replica), downloadRate: math.Inf(1), uploadRate: math.Inf(1)}
		for sequence := m.absences[replica].lastExecuted + 1; sequence <= m.GetLastExecuted(); sequence++ {
			block := m.GetExecutedBlock(sequence)
			started.missingBytes += len(protocol.Encode(block)) + int(block.PayloadSize())
		}
		if m.absences[replica].needsState {
			started.missingBytes += m.schedule.getStateSize()
		}
		m.rejoins = append(m.rejoins, started)
	}
}

// traffic holds the mean bytes that a replica without an outage has received from the others like it and from the Byzantine
// replicas, and the bytes that the latter have sent to one rejoiner.
type traffic struct {
	correctBytes, byzantineBytes, rejoinerByzantineBytes int
}

func (m *monitor) countTraffic(rejoiner protocol.MemberID) traffic {
	var correctBytes, byzantineBytes int
	for _, receiver := range m.others {
		byzantineBytes += m.countByzantineBytes(receiver)
		for _, sender := range m.others {
			correctBytes += m.GetDeliveredBytes(sender, receiver)
		}
	}
	return traffic{correctBytes / (len(m.others) - 1), byzantineBytes / len(m.others), m.countByzantineBytes(rejoiner)}
}

// countLiveBytes returns the traffic since start that the rejoiner cannot avoid.
func (t traffic) countLiveBytes(start traffic) int {
	return t.correctBytes - start.correctBytes + max(t.byzantineBytes-start.byzantineBytes, t.rejoinerByzantineBytes-start.rejoinerByzantineBytes)
}

func getByteRate(megabits int) float64 {
	if megabits == 0 {
		return math.Inf(1)
	}
	return float64(megabits * simulation.Megabit)
}

// updateRejoinConditions records the links of a new phase in each running rejoin.
func (m *monitor) updateRejoinConditions() {
	var uploadRate float64
	for _, replica := range m.others {
		uploadRate += getByteRate(m.links[replica].UplinkMegabits)
	}
	hasDegradedPeer := slices.ContainsFunc(m.others, func(replica protocol.MemberID) bool { return m.getHealth(replica) != healthGood })
	for _, current := range m.rejoins {
		link := m.links[current.replica]
		current.uploadRate, current.downloadRate = min(current.uploadRate, uploadRate), min(current.downloadRate, getByteRate(link.DownlinkMegabits))
		if route := link.getRoute(); route.PacketLossRate > 0 {
			current.downloadRate = min(current.downloadRate, float64(len(m.others))*route.GetConnectionRate(2*(m.schedule.getLinkDelay().Max+route.ExtraDelay)))
		}
		link.DownlinkMegabits = 0 // The transfer time accounts for it.
		current.isDegraded = current.isDegraded || hasDegradedPeer || link.isImpaired() || m.schedule.LinkDelayMs+link.ExtraDelayMs > maxRejoinerDelayMs
	}
}

// getTransferSeconds returns the time that the missing bytes take at the spare rate, which is infinite if there is none.
func (m *monitor) getTransferSeconds(current *rejoin) float64 {
	if math.IsInf(min(current.downloadRate, current.uploadRate), 1) {
		return 0
	}
	liveRate := float64(m.countTraffic(current.replica).countLiveBytes(current.traffic)) / (m.Now() - current.startedAt).Seconds()
	spareRate := min(current.downloadRate-liveRate, (current.uploadRate-liveRate*float64(m.schedule.Size-1))/float64(len(m.rejoiners)))
	if spareRate <= 0 {
		return math.Inf(1)
	}
	return float64(current.missingBytes) / spareRate
}

func (m *monitor) sampleRejoins() {
	if len(m.rejoins) == 0 {
		return
	}
	staleReplicas := m.ListStaleReplicas(m.rejoiners)
	m.rejoins = slices.DeleteFunc(m.rejoins, func(current *rejoin) bool {
		elapsed, objective, gapObjective := m.Now()-current.startedAt, ObjectiveRejoinTime, ObjectivePaymentWait
		if current.isDegraded {
			objective, gapObjective = ObjectiveDegradedRejoinTime, ObjectiveDegradedWait
		}
		if slices.ContainsFunc(m.others, func(replica protocol.MemberID) bool { return m.isFlooded[replica] }) {
			current.floodedTime += stepInterval
		}
		seconds := (elapsed - current.floodedTime).Seconds() - m.getTransferSeconds(current)
		if m.absences[current.replica].hasLostDisk {
			seconds -= objectives[gapObjective].bound // Its recovery block waits like a payment.
		}
		m.RejoinTime = max(m.RejoinTime, elapsed)
		m.Values.raiseValue(objective, seconds)
		if slices.Contains(staleReplicas, current.replica) {
			return false
		}
		delete(m.absences, current.replica)
		return true
	})
}
