package search

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/simulation"
)

// adaptiveSampleInterval is the period at which the adaptive values of the replicas are read.
const adaptiveSampleInterval = 500 * time.Millisecond

// Measurement holds the worst values of one run.
type Measurement struct {
	// RejoinTime runs from a heal, resume or start until the replica votes in the current view and has
	// executed what was executed 250 ms earlier.
	RejoinTime time.Duration
	// CommitGap is the longest time in which nothing was saved, although a client of correct origins had a request and
	// a quorum of correct replicas was connected.
	CommitGap time.Duration
	// GapEpochChangeCount is the number of epochs that began during CommitGap.
	GapEpochChangeCount int
	// GapRetryTime is the part of CommitGap in which no correct origin had the request.
	GapRetryTime time.Duration

	// The other values guide the search to states from which a delay may follow.
	Timeout, RoundTrip, HedgeDelay time.Duration
	TransferCount                  int
	Marks                          map[string]int
	EventCount                     uint64
}

// monitor takes the Measurement of a run.
type monitor struct {
	Measurement
	simulation *simulation.Simulation
	// rejoining lists the replicas that have not rejoined since healedAt.
	rejoining              []protocol.MemberID
	healedAt               time.Duration
	savedCount             int
	gapStart, nextSampleAt time.Duration
	gapStartEpoch          protocol.Epoch
	retryTime              time.Duration
}

func (m *monitor) expectRejoin(replicas []protocol.MemberID) {
	m.rejoining, m.healedAt = slices.Clone(replicas), m.simulation.Now()
}

func (m *monitor) takeSample(isCommitExpected bool) {
	s := m.simulation
	if len(m.rejoining) > 0 {
		m.RejoinTime, m.rejoining = max(m.RejoinTime, s.Now()-m.healedAt), s.ListStaleReplicas(m.rejoining)
	}
	if savedCount := s.GetResult().SavedCount; savedCount > m.savedCount || !isCommitExpected {
		m.savedCount, m.gapStart, m.gapStartEpoch, m.retryTime = savedCount, s.Now(), s.Committee.Epoch, 0
	} else if !slices.ContainsFunc(s.ListCorrectReplicas(), func(origin protocol.MemberID) bool { return s.GetNode(origin).HasOwnRequests() }) {
		m.retryTime += stepInterval
	}
	if gap := s.Now() - m.gapStart; gap > m.CommitGap {
		m.CommitGap, m.GapEpochChangeCount, m.GapRetryTime = gap, int(s.Committee.Epoch-m.gapStartEpoch), m.retryTime
	}
	if s.Now() < m.nextSampleAt {
		return
	}
	m.nextSampleAt = s.Now() + adaptiveSampleInterval
	for _, replica := range s.ListCorrectReplicas() {
		status := s.GetStatus(replica)
		m.Timeout = max(m.Timeout, time.Duration(status.TimeoutMs)*time.Millisecond)
		m.RoundTrip = max(m.RoundTrip, time.Duration(status.RoundTripMs)*time.Millisecond)
	}
}
