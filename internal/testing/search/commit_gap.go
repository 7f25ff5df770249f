package search

import (
	"math/bits"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// commitGap is a period in which nothing was saved.
type commitGap struct {
	start            time.Duration
	startEpoch       protocol.Epoch
	epochChangeCount int
	// retryTime is the part in which no correct origin had a request.
	retryTime time.Duration
}

func (m *monitor) sampleCommitGap(hasRequest bool) {
	isQuorumConnected := m.outage == OutageNone || len(m.others) >= m.Committee.Quorum()
	hasOwnRequests := func(origin protocol.MemberID) bool { return m.GetNode(origin).HasOwnRequests() }
	if savedCount := m.GetResult().SavedCount; savedCount > m.savedCount || !hasRequest || !isQuorumConnected || slices.Contains(m.isFlooded, true) {
		m.savedCount, m.gap = savedCount, commitGap{start: m.Now(), startEpoch: m.Committee.Epoch}
	} else if !slices.ContainsFunc(m.ListCorrectReplicas(), hasOwnRequests) {
		m.gap.retryTime += stepInterval
	}
	m.gap.epochChangeCount = int(m.Committee.Epoch - m.gap.startEpoch)
	if duration := m.Now() - m.gap.start; duration > m.CommitGap {
		m.CommitGap, m.longestGap = duration, m.gap
	}
	m.Values.raiseValue(ObjectiveCommitGap, m.CommitGap.Seconds())
}

// getCommitGapRatio returns the commit gap of a finished run as a multiple of the worst case that release a4ee3aa
// documented for its f, round trip and faults. That case has equal, unlimited links, so the result is 0 for any others.
func (m *monitor) getCommitGapRatio() float64 {
	const ms = time.Millisecond
	if len(m.schedule.Links) > 0 {
		return 0
	}
	maxFaulty, roundTrip := m.schedule.getMaxFaulty(), 2*m.schedule.getLinkDelay().Max
	faultyViewCount := time.Duration((1 + m.longestGap.epochChangeCount) * maxFaulty)
	bound := faultyViewCount*(765*ms+4*roundTrip) + min(faultyViewCount, 2)*250*ms + 50*ms + 7*roundTrip
	if m.Marks["timeout_doubled"] > 0 {
		bound += 4400 * ms
	}
	if m.RejoinTime > 0 {
		// A gap counts from the heal. The quorum may need the rejoiner, and the request may need a retry.
		fetchTimeoutCount := time.Duration(3 * (bits.Len(uint(maxFaulty-1)) + 1))
		catchUpTime := 2850*ms + 7*roundTrip + fetchTimeoutCount*(60*ms+2*roundTrip)
		bound += min(m.RejoinTime, catchUpTime) + min(m.longestGap.retryTime, 1500*ms) + 500*ms
	}
	return float64(m.CommitGap) / float64(bound)
}
