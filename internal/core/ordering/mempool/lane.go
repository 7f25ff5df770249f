package mempool

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxIncarnations bounds the incarnations held for one lane. A correct origin uses one at a time.
const maxIncarnations = 4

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
	// PreparedView is the last view in which this replica prepared a block that holds the batch.
	PreparedView protocol.View

	verification verification
	receivedAt   time.Duration
	// source vouches for the signatures and is quarantined if they are invalid, if hasSource is set.
	source    protocol.MemberID
	hasSource bool
	// isPinned protects a batch of an overdue lane from eviction at the leader.
	isPinned bool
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
	// deliveredAt is when the origin last sent a batch.
	deliveredAt time.Duration
	// arriving holds forwarded batches until their origin's signature is checked. They count only by digest.
	arriving []*Item
	// runStart is the first position that arrived after the last timeout without any.
	runStart protocol.Position
	// relayedAt is when a batch of the lane last came through a relay, or 0.
	relayedAt time.Duration
	// lateArrivalAt is when a batch last arrived long after a later one.
	lateArrivalAt time.Duration
	// forwardedBytes is what this replica has relayed beyond its share of the lane's committed payload.
	forwardedBytes int
	// overflowedAt is when a batch was last evicted for its weight, or exceeded the rate of light batches.
	overflowedAt time.Duration

	// reports lists the positions reported as overdue to the current leader, oldest first.
	reports []report
	// servedAt is when the lane last completed a fair share of a busy cluster's throughput, and
	// servedWeight what it has committed since.
	servedAt     time.Duration
	servedWeight int
}

type report struct {
	through protocol.Position
	at      time.Duration
}

func (l *lane) search(position protocol.Position) (int, bool) {
	return slices.BinarySearchFunc(l.items, position, func(item *Item, target protocol.Position) int {
		return item.Position.Compare(target)
	})
}

func (l *lane) find(position protocol.Position) *Item {
	if index, found := l.search(position); found {
		return l.items[index]
	}
	return nil
}

// lacksPosition reports whether position is neither committed nor held.
func (l *lane) lacksPosition(position protocol.Position) bool {
	return position.Compare(l.committed) > 0 && l.find(position) == nil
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

// findRunEnd returns the position at which the unbroken run of accepted items after start ends.
func (l *lane) findRunEnd(start protocol.Position, accept func(*Item) bool) protocol.Position {
	for item := l.findSuccessor(start, accept); item != nil; item = l.findSuccessor(start, accept) {
		start = item.Position
	}
	return start
}

// maxLaneResponseWeight ends a LaneResponse.
const maxLaneResponseWeight = 1 << 20

// listCheckedBatches returns the first of the checked batches that follow start without a gap.
func (l *lane) listCheckedBatches(start protocol.Position) (batches []*protocol.Batch) {
	weight := 0
	for item := l.findSuccessor(start, isVerified); item != nil && weight < maxLaneResponseWeight; item = l.findSuccessor(item.Position, isVerified) {
		batches, weight = append(batches, item.Batch), weight+int(item.Weight)
	}
	return batches
}

// insert adds item unless its position is obsolete, taken or too high, then evicts the earliest arrivals above
// maxWeight. A correct origin sends beyond that window only once those batches have committed.
func (l *lane) insert(item *Item, maxWeight int) bool {
	index, found := l.search(item.Position)
	if found || item.Position.Compare(l.committed) <= 0 || item.Position.IsTooFarAbove(l.committed) {
		return false
	}
	l.items = slices.Insert(l.items, index, item)
	l.weight += int(item.Weight)
	l.limitIncarnations(item.Position.Incarnation)
	for l.weight > maxWeight {
		var earliest *Item
		for _, candidate := range l.items {
			if !candidate.isPinned && (earliest == nil || candidate.receivedAt < earliest.receivedAt) {
				earliest = candidate
			}
		}
		if earliest == nil {
			break
		}
		// item proves no commit in another incarnation, whose later batches cannot be ordered without its first.
		evicted := earliest
		for _, later := range l.items {
			if incarnation := later.Position.Incarnation; incarnation == earliest.Position.Incarnation && incarnation != item.Position.Incarnation && !later.isPinned {
				evicted = later
			}
		}
		l.markOverflow(item.receivedAt)
		l.remove(evicted)
	}
	return true
}

// markOverflow withdraws the lane's reports, since replicas now hold different parts of it.
func (l *lane) markOverflow(now time.Duration) { l.overflowedAt, l.reports = now, nil }

// unpinAfter releases the batches above position, where a gap may separate them from the run that can be
// proposed, and returns the weight that stays pinned. Otherwise they could keep the gap from being filled.
func (l *lane) unpinAfter(position protocol.Position) (pinnedWeight int) {
	for _, item := range l.items {
		if item.isPinned = item.isPinned && item.Position.Compare(position) <= 0; item.isPinned {
			pinnedWeight += int(item.Weight)
		}
	}
	return pinnedWeight
}

// limitIncarnations keeps at most maxIncarnations, apart from pinned batches, because findSuccessor
// searches each of them. It drops the one, other than current, whose last batch arrived earliest.
func (l *lane) limitIncarnations(current uint64) {
	var stalest []*Item
	count := 0
	for end := len(l.items); end > 0; count++ {
		last := l.items[end-1]
		start, _ := l.search(protocol.Position{Incarnation: last.Position.Incarnation})
		if last.Position.Incarnation != current && !l.items[start].isPinned && (stalest == nil || last.receivedAt < stalest[len(stalest)-1].receivedAt) {
			stalest = l.items[start:end]
		}
		end = start
	}
	if count > maxIncarnations {
		for _, item := range slices.Backward(slices.Clone(stalest)) {
			l.remove(item)
		}
	}
}

// remove drops item. It withdraws the lane's reports if they may depend on it, because a replica must
// not blame a leader for a batch that it cannot supply.
func (l *lane) remove(item *Item) {
	index, found := l.search(item.Position)
	if !found || l.items[index] != item {
		return
	}
	l.items = slices.Delete(l.items, index, index+1)
	l.weight -= int(item.Weight)
	if item.Position.Compare(l.getReported()) <= 0 {
		l.reports = nil
	}
}

// getReported returns the highest position reported as overdue, or the committed one.
func (l *lane) getReported() protocol.Position {
	if len(l.reports) == 0 {
		return l.committed
	}
	return l.reports[len(l.reports)-1].through
}

// commit drops everything at or below position.
func (l *lane) commit(position protocol.Position) {
	l.committed = position
	count := 0
	for ; count < len(l.items) && l.items[count].Position.Compare(position) <= 0; count++ {
		l.weight -= int(l.items[count].Weight)
	}
	l.items = slices.Delete(l.items, 0, count)
	for len(l.reports) > 0 && l.reports[0].through.Compare(position) <= 0 {
		l.reports = l.reports[1:]
	}
}
