package mempool

import (
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// A small batch has two signatures, and each costs about 40% less in a large group than alone. While blocks follow each
// other, a follower therefore collects the small batches of one interval and checks them together, before its PREPARE at the latest.

const (
	// maxGroupedRequests is the number of requests up to which a batch waits for a group.
	maxGroupedRequests = 4
	// maxGroupSize is the number of batches at which a group is checked at once.
	maxGroupSize = 32
)

// SetGrouping says whether a proposal is expected soon, so that the checks of new batches may wait for it.
func (l *Lanes) SetGrouping(isGrouping bool) {
	l.isGrouping = isGrouping
	if !isGrouping {
		l.CheckGroup()
	}
}

// scheduleCheck starts the signature check of a new item or adds it to the group, if it is this replica's duty.
func (l *Lanes) scheduleCheck(item *Item) {
	mayWait := l.isGrouping && !l.isLeader && len(item.Requests) <= maxGroupedRequests
	if !mayWait || item.verification != unverified || !l.isVerifier(item) {
		l.IsChecked(item)
		return
	}
	item.isGrouped = true
	l.group = append(l.group, item)
	if len(l.group) == maxGroupSize {
		l.CheckGroup()
	}
}

// CheckGroup starts the check of the batches that wait for one and are still unordered. If it fails, each is checked alone.
func (l *Lanes) CheckGroup() {
	for _, item := range l.group {
		item.isGrouped = false
	}
	items := slices.DeleteFunc(l.group, func(item *Item) bool { return l.findItem(&item.BatchRef) != item })
	l.group = nil
	if len(items) == 0 {
		return
	}
	batches := make([]*protocol.Batch, len(items))
	for index, item := range items {
		item.verification = verifying
		batches[index] = item.Batch
	}
	var err error
	l.runtime.Submit(environment.QueueVerify, func() { err = l.committee.VerifyBatches(batches) }, func() {
		for _, item := range items {
			item.verification = verified
			if err != nil {
				item.verification = unverified
				l.requireVerified(item)
			}
		}
	})
}
