package mempool

import (
	"cmp"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// UpdatePendingCommits returns since when the leader has been able to order the oldest batch that a quorum holds, or 0.
// The lanes with a backlog share the weight of one full block equally, and later batches do not count yet. A flood
// therefore asks the leader only to serve its turns.
func (a *Availability) UpdatePendingCommits() (oldest peers.QuorumTime) {
	now, backlogCount := a.peers.QuorumClock().Now(), 0
	for origin := range a.lanes {
		if a.lanes[origin].weight > turnWeight {
			backlogCount++
		}
	}
	for _, origin := range a.committee.ListVoters() {
		weight := 0
		for item := range a.listRun(origin) {
			if item.isConflicting || item.pendingSince == 0 && (weight*backlogCount >= protocol.MaxBlockWeight || !a.isAvailable(item)) {
				break
			}
			if item.pendingSince == 0 {
				item.proposableSince = a.peers.QuorumClock().GetNetworkTime()
			}
			if item.pendingSince, weight = cmp.Or(item.pendingSince, a.getInheritedAt(origin), now), weight+int(item.Weight); a.isOverdue(item) {
				// No leader may order an invalid batch. The check removes one long before its deadline.
				a.requireVerified(item)
			}
			oldest = oldest.GetEarlier(item.pendingSince)
		}
	}
	return oldest
}

// isOverdue reports whether item has been a pending commit for a status interval.
func (a *Availability) isOverdue(item *Item) bool {
	return item.pendingSince > 0 && time.Duration(a.peers.QuorumClock().Now()-item.pendingSince) >= a.timing.StatusInterval()
}

// InheritPendingCommits continues the wait of each lane that had unordered batches at the end of the previous epoch.
// Origins sign their requests again in each epoch, so a leader could otherwise censor for as long as it has changes to order.
func (a *Availability) InheritPendingCommits(previous *Availability) {
	for _, origin := range previous.committee.ListVoters() {
		lane := &a.lanes[origin]
		lane.inheritedAt = previous.getInheritedAt(origin)
		for _, item := range previous.lanes[origin].items {
			lane.inheritedAt = lane.inheritedAt.GetEarlier(cmp.Or(item.pendingSince, a.peers.QuorumClock().Now()))
		}
	}
}

// getInheritedAt returns 0 once a correct origin has had the time to deliver its requests again.
func (a *Availability) getInheritedAt(origin protocol.MemberID) peers.QuorumTime {
	if a.runtime.Now()-a.createdAt > a.committee.BaseTimeout {
		return 0
	}
	return a.lanes[origin].inheritedAt
}
