package mempool

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// maxIncarnations bounds the incarnations held for one lane. A correct origin uses one at a time.
const maxIncarnations = 4

// traversedItemsPerBatch amortizes an eviction, which traverses the whole lane: for each such number of items it
// frees the weight of one more empty batch. Its time is thus proportional to the weight that the origin is charged.
const traversedItemsPerBatch = 16

type verification uint8

const (
	unverified verification = iota
	verifying
	verified
	invalid
)

// Item is a batch with this replica's knowledge of it.
type Item struct {
	*protocol.Batch

	verification verification
	receivedAt   time.Duration
	// isFromOrigin is set if the origin sent or signed the batch, and so is quarantined if it is invalid.
	isFromOrigin bool
	// isFetched is set if the batch came in a LaneResponse, and isRelayed if this replica sent it through a relay.
	isFetched, isRelayed bool
	// isConflicting is set once the origin has signed another batch for the position.
	isConflicting bool
	// isAvailable is set once a quorum has acknowledged the batch. pendingSince is when it became a pending commit, or 0.
	isAvailable  bool
	pendingSince peers.QuorumTime
	// proposableSince is pendingSince in network time.
	proposableSince peers.NetworkTime
}

func isVerified(item *Item) bool { return item.verification == verified }

// lane holds the unordered batches of one origin, at most one per position.
type lane struct {
	// committed is the position of the last committed batch.
	committed protocol.Position
	// items is sorted by position.
	items  []*Item
	weight int
	budget receiveBudget
	// inheritedAt is the start of the pending commit with which the previous epoch ended, until the lane commits in this one.
	inheritedAt peers.QuorumTime
	// hasNewItems is set until the lane is acknowledged between two statuses.
	hasNewItems bool
	// deliveredAt is when the origin last sent a batch.
	deliveredAt time.Duration
	// arriving holds forwarded batches until their origin's signature is checked. They count only by digest.
	arriving map[protocol.BatchRef]*Item
	// runStart is the first position that arrived after the last timeout without any.
	runStart protocol.Position
	// forwardedBytes is what this replica has relayed beyond its share of the lane's committed payload.
	forwardedBytes int
}

func comparePosition(item *Item, target protocol.Position) int { return item.Position.Compare(target) }

func (l *lane) search(position protocol.Position) (int, bool) {
	return slices.BinarySearchFunc(l.items, position, comparePosition)
}

func (l *lane) find(position protocol.Position) *Item {
	if index, found := l.search(position); found {
		return l.items[index]
	}
	return nil
}

// endsBefore reports whether the lane holds nothing at or after position in its incarnation.
func (l *lane) endsBefore(position protocol.Position) bool {
	index, _ := l.search(position)
	return index == len(l.items) || l.items[index].Position.Incarnation != position.Incarnation
}

// findSuccessor returns an accepted item that may be ordered after previous. It prefers the highest
// incarnation, since a restarted origin abandons the earlier ones.
func (l *lane) findSuccessor(previous protocol.Position, accept func(*Item) bool) *Item {
	for end := len(l.items); end > 0 && l.items[end-1].Position.Incarnation > previous.Incarnation; {
		first, found := l.search(protocol.Position{Incarnation: l.items[end-1].Position.Incarnation, Number: 1})
		if found && accept(l.items[first]) {
			return l.items[first]
		}
		end = first
	}
	if item := l.find(protocol.Position{Incarnation: previous.Incarnation, Number: previous.Number + 1}); item != nil && accept(item) {
		return item
	}
	return nil
}

// listSuccessors iterates over the accepted items that may be ordered one after the other, after start.
func (l *lane) listSuccessors(start protocol.Position, accept func(*Item) bool) iter.Seq[*Item] {
	return func(yield func(*Item) bool) {
		for item := l.findSuccessor(start, accept); item != nil && yield(item); {
			item = l.findSuccessor(item.Position, accept)
		}
	}
}

// insert adds item unless its position is obsolete, taken or too high.
func (l *lane) insert(item *Item) bool {
	index, found := l.search(item.Position)
	if found || item.Position.Compare(l.committed) <= 0 || item.Position.IsTooFarAbove(l.committed) {
		return false
	}
	l.items = slices.Insert(l.items, index, item)
	l.weight += int(item.Weight)
	return true
}

// limitWeight evicts the earliest arrivals outside run, and then the end of run, until the lane weighs less than maxWeight
// by a margin. So a flood cannot displace the batches that are next to be ordered. It evicts no item of exempt.
func (l *lane) limitWeight(maxWeight int, run, exempt []*Item) {
	others := slices.DeleteFunc(slices.Clone(l.items), func(item *Item) bool {
		_, isInRun := slices.BinarySearchFunc(run, item.Position, comparePosition)
		return isInRun || slices.Contains(exempt, item)
	})
	slices.SortFunc(others, func(a, b *Item) int {
		return cmp.Or(cmp.Compare(a.receivedAt, b.receivedAt), a.Position.Compare(b.Position))
	})
	slices.Reverse(run)
	targetWeight, isEvicted := maxWeight-len(l.items)/traversedItemsPerBatch*protocol.EmptyBatchWeight, map[*Item]bool{}
	for _, item := range append(others, run...) {
		if l.weight <= targetWeight {
			break
		}
		l.weight, isEvicted[item] = l.weight-int(item.Weight), true
	}
	l.items = slices.DeleteFunc(l.items, func(item *Item) bool { return isEvicted[item] })
}

// limitIncarnations keeps at most maxIncarnations, because findSuccessor searches each of them. It drops the one
// whose last batch arrived earliest, other than current and the one that is next to be ordered.
func (l *lane) limitIncarnations(current uint64) {
	var stalest []*Item
	count, next := 0, l.findSuccessor(l.committed, func(item *Item) bool { return item.Position.Number > 1 || isVerified(item) })
	for end := len(l.items); end > 0; count++ {
		last := l.items[end-1]
		start, _ := l.search(protocol.Position{Incarnation: last.Position.Incarnation})
		if last.Position.Incarnation != current && l.items[start] != next && (stalest == nil || last.receivedAt < stalest[len(stalest)-1].receivedAt) {
			stalest = l.items[start:end]
		}
		end = start
	}
	if count > maxIncarnations {
		start, _ := l.search(stalest[0].Position)
		l.removeRange(start, start+len(stalest))
	}
}

func (l *lane) remove(item *Item) {
	if index, found := l.search(item.Position); found && l.items[index] == item {
		l.removeRange(index, index+1)
	}
}

func (l *lane) removeRange(start, end int) {
	for _, item := range l.items[start:end] {
		l.weight -= int(item.Weight)
	}
	if start > 0 {
		l.items = slices.Delete(l.items, start, end)
		return
	}
	// Each committed batch is removed from the start, which must not move the rest of a long lane.
	clear(l.items[:end])
	l.items = l.items[end:]
}

// commit drops everything at or below position.
func (l *lane) commit(position protocol.Position) {
	l.committed = position
	count, found := l.search(position)
	if found {
		count++
	}
	l.removeRange(0, count)
}
