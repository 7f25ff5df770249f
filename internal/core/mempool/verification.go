package mempool

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// groupSignatureCount is the number of signatures from which a follower checks the batches that it has deferred. A
// signature costs about a fifth less in such a group than in a small batch, and a group is one event.
// See journal/signatures-per-block.md.
const groupSignatureCount = 16

// deferredChecks holds a follower's unverified batches, at most one of each origin, until they fill a group or one is needed.
type deferredChecks struct {
	items          []*Item
	signatureCount int
}

// precheckItem starts or defers the signature check of a batch that has just arrived, if that is this replica's duty.
func (l *Lanes) precheckItem(item *Item) {
	if item.verification != unverified || !l.isVerifier(item) {
		return
	}
	count := item.CountSignatures()
	if count >= groupSignatureCount || !l.mayDeferChecks() {
		l.requireVerified(item)
		return
	}
	// The peer whose message starts a check is charged for it, so an origin cannot leave a flood to the others.
	isRepeated := slices.ContainsFunc(l.deferred.items, func(other *Item) bool { return other.Origin == item.Origin })
	l.deferred.items = append(l.deferred.items, item)
	if l.deferred.signatureCount += count; isRepeated || l.deferred.signatureCount >= groupSignatureCount {
		l.checkDeferredItems()
	}
}

// mayDeferChecks reports whether most groups can be checked before their proposal arrives. On a fast network, or with too few
// origins to fill a group, every check would instead delay a vote.
func (l *Lanes) mayDeferChecks() bool {
	return !l.isLeader && l.committee.VoterCount() >= groupSignatureCount && l.timing.Distance() >= l.tuning.BroadcastRoundTrip
}

// checkDeferredItems leaves out the batches that their lanes have dropped.
func (l *Lanes) checkDeferredItems() {
	items := slices.DeleteFunc(l.deferred.items, func(item *Item) bool { return l.findItem(&item.BatchRef) != item })
	if l.deferred = (deferredChecks{}); len(items) > 0 {
		l.startCheck(items...)
	}
}

// IsChecked reports whether this replica may vote for item. It starts the signature check if that is
// this replica's duty and has not begun.
func (l *Lanes) IsChecked(item *Item) bool {
	if item.verification == unverified && !l.isVerifier(item) {
		return true
	}
	return l.requireVerified(item)
}

func (l *Lanes) isVerifier(item *Item) bool {
	return l.isLeader || l.tuning.VerifyAllBatches || l.committee.IsVerifier(l.peers.Self(), item.Digest)
}

// requireVerified reports whether the signatures of item are known to be valid, and starts the check
// if it has not begun.
func (l *Lanes) requireVerified(item *Item) bool {
	if item.verification != unverified {
		return item.verification == verified
	}
	if slices.Contains(l.deferred.items, item) {
		l.checkDeferredItems()
	}
	if item.verification == unverified {
		l.startCheck(item)
	}
	return false
}

// startCheck verifies items in one group off the loop, and each alone only if that fails.
func (l *Lanes) startCheck(items ...*Item) {
	batches, errs := make([]*protocol.Batch, len(items)), make([]error, len(items))
	for index, item := range items {
		item.verification, batches[index] = verifying, item.Batch
	}
	l.runtime.Submit(environment.QueueVerify, func() {
		if len(batches) > 1 && l.committee.VerifyBatches(batches) == nil {
			return
		}
		for index, batch := range batches {
			errs[index] = l.committee.VerifyBatch(batch)
		}
	}, func() {
		for index, item := range items {
			l.completeCheck(item, errs[index])
		}
	})
}

func (l *Lanes) completeCheck(item *Item, err error) {
	if err == nil {
		item.verification = verified
		return
	}
	l.runtime.Mark("invalid_batch")
	item.verification = invalid
	if l.committee.IsVoter(item.Origin) {
		l.lanes[item.Origin].remove(item)
	}
	if item.isFromOrigin {
		l.verifier.Quarantine(item.Origin, fmt.Errorf("batch %v of origin %d: %w", item.Position, item.Origin, err))
	}
}
