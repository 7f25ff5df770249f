package peers

import (
	"math"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

// The load share is the part of its unlimited rate that an origin admits under heavy load. It falls with the
// longest lag of a voter, so the cluster settles at the rate of its slowest voter. A lag is only a claim, so the share
// stays at MinSustainedShare or above, unless a reserve pays for the rest.
const (
	// MinSustainedShare is what remains of the peak while a voter claims a long lag.
	MinSustainedShare = 0.65
	// The share is 1 up to a lag of freeLagTimeouts, halves with each halfShareTimeouts more, and is 0 from maxLagTimeouts,
	// all in base timeouts. A steeper slope oscillates, because a share takes effect only after the queued requests.
	freeLagTimeouts   = 0.3
	halfShareTimeouts = 0.9
	maxLagTimeouts    = 3
	// minAbsence is the silence from which a voter is absent, and has no lag.
	minAbsence = 1500 * time.Millisecond
	// maxRejoinTime is how long a voter may use its reserve after an absence.
	maxRejoinTime = 15 * time.Second
)

// Reserves count seconds at a share of 0. Each voter has one for its rejoins, and those of ten refill by 3% of the peak. All
// voters share another, with which a machine of half the others' speed follows a burst of about 35 s.
var (
	rejoinReserveLimit = tokenbucket.Limit{Rate: 1.0 / 200, Burst: 20}
	burstReserveLimit  = tokenbucket.Limit{Rate: 1.0 / 200, Burst: 8}
)

// executionProgress is what a voter reports of its execution.
type executionProgress struct {
	certified    protocol.Sequence
	lastExecuted protocol.Sequence
	isVoting     bool
}

type certifiedSample struct {
	sequence   protocol.Sequence
	reportedAt time.Duration
}

// lagMeter measures how long one voter has known of a block without executing it. It uses only that voter's reports,
// so the distance to the voter does not count.
type lagMeter struct {
	// unexecuted holds the reported certificates above the last executed block, oldest first. All but the
	// first are younger than maxLagTimeouts.
	unexecuted []certifiedSample
	// reportedAt is the time of the last report.
	reportedAt time.Duration
	// reserveUntil ends the period in which the voter may use reserve.
	reserveUntil time.Duration
	reserve      tokenbucket.Bucket
}

// recordProgress ignores the execution of a voter that does not vote, so its lag grows until it votes again.
func (m *lagMeter) recordProgress(now, maxLag time.Duration, progress executionProgress) {
	if now <= m.reportedAt {
		return
	}
	m.reportedAt = now
	m.unexecuted = append(m.unexecuted, certifiedSample{sequence: progress.certified, reportedAt: now})
	for len(m.unexecuted) > 0 {
		isExecuted := progress.isVoting && m.unexecuted[0].sequence <= progress.lastExecuted
		isSuperseded := len(m.unexecuted) > 1 && now-m.unexecuted[1].reportedAt >= maxLag
		if !isExecuted && !isSuperseded {
			return
		}
		m.unexecuted = m.unexecuted[1:]
	}
}

func (m *lagMeter) getLag() time.Duration {
	if len(m.unexecuted) == 0 {
		return 0
	}
	return m.reportedAt - m.unexecuted[0].reportedAt
}

// RecordOwnProgress takes the progress of this replica, whose lag counts like that of a peer. It follows Tick.
func (t *Table) RecordOwnProgress(lastExecuted protocol.Sequence, isVoting bool) {
	progress := executionProgress{certified: t.certified, lastExecuted: lastExecuted, isVoting: isVoting}
	t.peers[t.self].lag.recordProgress(t.clock.Now(), maxLagTimeouts*t.committee.BaseTimeout, progress)
}

// UpdateLoadShare returns the load share, from 0 to 1. It is called at each tick. The share is 1 unless isLoadHeavy.
// Only a voter that returns from an absence causes a share below protectedShare. If that is above 1, it multiplies such a share.
func (t *Table) UpdateLoadShare(isLoadHeavy bool, protectedShare float64) float64 {
	// burstShare is the lowest share of the voters that the shared reserve may pay for.
	burstShare := 1.0
	rejoinShare := 1.0
	share := 1.0
	for _, voter := range t.committee.ListVoters() {
		if !t.updateLag(voter, isLoadHeavy) || !isLoadHeavy {
			continue
		}
		meter := &t.peers[voter].lag
		claimedShare := computeShare(float64(meter.getLag()) / float64(t.committee.BaseTimeout))
		switch {
		case t.clock.Now() < meter.reserveUntil:
			rejoinShare = min(rejoinShare, t.chargeReserve(&meter.reserve, rejoinReserveLimit, claimedShare))
		case claimedShare > 0:
			burstShare = min(burstShare, claimedShare)
		default:
			share = min(share, MinSustainedShare)
		}
	}
	share = min(share, t.chargeReserve(&t.burstReserve, burstReserveLimit, max(burstShare, protectedShare)))
	t.timing.loadShare = min(max(share, protectedShare), rejoinShare*max(protectedShare, 1), 1)
	return t.timing.loadShare
}

// updateLag takes the latest status of voter, and reports whether voter is present.
func (t *Table) updateLag(voter protocol.MemberID, isLoadHeavy bool) (isPresent bool) {
	if voter == t.self {
		return true
	}
	peer := &t.peers[voter]
	now := t.clock.Now()
	if peer.HeardAt == 0 || peer.IsDown || now-peer.HeardAt > minAbsence {
		peer.lag.unexecuted = nil
		// The start of a cluster is no rejoin.
		if peer.HeardAt > 0 || isLoadHeavy {
			peer.lag.reserveUntil = now + maxRejoinTime
		}
		return false
	}
	if status := peer.Status; status != nil {
		progress := executionProgress{certified: status.Certified, lastExecuted: status.LastExecuted, isVoting: status.Voting}
		peer.lag.recordProgress(peer.StatusAt, maxLagTimeouts*t.committee.BaseTimeout, progress)
	}
	return true
}

// chargeReserve returns share if reserve pays for the part below MinSustainedShare for one tick, and else MinSustainedShare.
func (t *Table) chargeReserve(reserve *tokenbucket.Bucket, limit tokenbucket.Limit, share float64) float64 {
	cost := (1 - share/MinSustainedShare) * t.timing.TickInterval().Seconds()
	if cost <= 0 || reserve.TryTake(t.clock.Now(), limit, cost) {
		return share
	}
	return MinSustainedShare
}

func computeShare(lagTimeouts float64) float64 {
	if lagTimeouts >= maxLagTimeouts {
		return 0
	}
	return math.Exp2(-max(lagTimeouts-freeLagTimeouts, 0) / halfShareTimeouts)
}
