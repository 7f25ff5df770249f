package peers

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// minLagTime is the time from which a voter counts as behind or absent, so that an ordinary rejoin costs nothing.
	minLagTime = 1500 * time.Millisecond
	// A rejoin is late if the voter is behind within maxRejoinTime of its return.
	maxRejoinTime = 15 * time.Second
)

// lateRejoinLimit bounds the seconds for which one voter can claim to be late, to one in each minute.
var lateRejoinLimit = tokenbucket.Limit{Rate: 1.0 / 60, Burst: 2 * maxRejoinTime.Seconds()}

type rejoinState struct {
	absentAt, behindSince time.Duration
	budget                tokenbucket.Bucket
}

// UpdateRejoins reports whether a voter claims to be behind, and whether that makes its rejoin late. It is called at
// each tick. Lateness counts, and uses up the voter's budget, only if isLoadHeavy.
func (t *Table) UpdateRejoins(isLoadHeavy bool) (isAnyBehind, isAnyLate bool) {
	now := t.clock.Now()
	for _, voter := range t.committee.ListVoters() {
		peer := &t.peers[voter]
		switch status, rejoin := peer.Status, &peer.rejoin; {
		case peer.HeardAt == 0 || peer.IsDown || now-peer.HeardAt > minLagTime:
			rejoin.absentAt, rejoin.behindSince = now, now
		case status != nil && status.Voting && status.Certified <= status.LastExecuted+environment.MaxPipelineDepth:
			rejoin.behindSince = now
		case now-rejoin.behindSince > minLagTime:
			isLate := isLoadHeavy && now-rejoin.absentAt < maxRejoinTime && rejoin.budget.TryTake(now, lateRejoinLimit, t.timing.TickInterval().Seconds())
			isAnyBehind, isAnyLate = true, isAnyLate || isLate
		}
	}
	return isAnyBehind, isAnyLate
}
