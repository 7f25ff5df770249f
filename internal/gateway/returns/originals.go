package returns

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

const (
	// maxDirectBlocks is the number of blocks that a request reads from history rather than wait for the index.
	maxDirectBlocks = 256
	// blocksPerWorker is the number of blocks that one request reads at once.
	blocksPerWorker = 4
	// blockTimeout bounds the time for which an unavailable block holds a worker.
	blockTimeout = 10 * time.Second
)

// foundOriginal is what a return names.
type foundOriginal struct {
	incomingindex.Match
	// isExpired means that the time limit for returns has passed for the named position.
	isExpired bool
}

// findOriginals returns, for each selector, the payment into an account that the member now owns. Its amount is
// what former owners have not returned.
func (e *execution) findOriginals(ctx context.Context, selectors []*payment.Selector, view *ledgerView) ([]foundOriginal, error) {
	var positions []api.Position
	var withoutPosition []*payment.Selector
	originals, isRead := make([]foundOriginal, len(selectors)), make([]bool, len(selectors))
	for index, selector := range selectors {
		position := api.Position{Sequence: protocol.Sequence(selector.Sequence), Index: selector.Index}
		if selector.Sequence == 0 {
			withoutPosition = append(withoutPosition, selector)
		} else if summary, isCached := e.positions.findSummary(position); isCached && !e.ownsAccountsOf(summary.creditorMember, view) {
			originals[index].isExpired = view.hasExpired(summary.day)
		} else if position.Sequence <= view.sequence {
			positions, isRead[index] = append(positions, position), true
		}
	}
	matches, err := e.searchIndexes(ctx, withoutPosition, view)
	if err != nil {
		return nil, err
	}
	atPositions, err := e.readOriginals(ctx, positions, view.cutoff)
	if err != nil {
		return nil, err
	}
	var inherited []*payment.SettledPayment
	for index, selector := range selectors {
		original := &originals[index]
		if selector.Sequence == 0 {
			original.Match, matches = matches[0], matches[1:]
		} else if isRead[index] {
			*original, atPositions = atPositions[0], atPositions[1:]
		}
		switch settled := original.Payment; {
		case settled == nil || !selector.Matches(settled) || !e.ownsAccountsOf(settled.CreditorMember, view):
			original.Payment = nil
		case settled.CreditorMember == int(e.Member):
		case settled.Day == 0:
			original.isExpired = true // The former owner's returns of it may be older than the index.
		default:
			inherited = append(inherited, settled)
		}
	}
	if len(inherited) > 0 {
		err = e.queryIndexes(ctx, view.predecessors, view.sequence, func(index *incomingindex.Index) error { return index.SubtractReturns(ctx, inherited) })
	}
	if err != nil {
		return nil, err
	}
	return originals, nil
}

func (e *execution) ownsAccountsOf(member int, view *ledgerView) bool {
	return member == int(e.Member) || view.hasPredecessor(member)
}

func (v *ledgerView) hasPredecessor(member int) bool {
	return slices.ContainsFunc(v.predecessors, func(index *incomingindex.Index) bool { return int(index.Identity.Member) == member })
}

// waitForIndexes returns once each of indexes covers block last.
func (e *execution) waitForIndexes(ctx context.Context, indexes []*incomingindex.Index, last protocol.Sequence) error {
	if !e.limits.indexWaits.TryAcquire(e.weight) {
		return api.NewOverloadedError(fmt.Errorf("too many requests are waiting for the index of incoming payments, which has reached block %d of %d", e.Incoming.GetCursor(), last))
	}
	defer e.limits.indexWaits.Release(e.weight)
	for _, index := range indexes {
		if err := index.WaitUntilCovered(ctx, last); err != nil {
			return err
		}
	}
	return nil
}

// queryIndexes calls query with each of indexes, once all cover block last.
func (e *execution) queryIndexes(ctx context.Context, indexes []*incomingindex.Index, last protocol.Sequence, query func(*incomingindex.Index) error) error {
	err := e.waitForIndexes(ctx, indexes, last)
	for ; err == nil && len(indexes) > 0; indexes = indexes[1:] {
		err = e.limits.indexWorkers.RunTask(ctx, func() error { return query(indexes[0]) })
	}
	return err
}

func (e *execution) searchIndexes(ctx context.Context, selectors []*payment.Selector, view *ledgerView) ([]incomingindex.Match, error) {
	if len(selectors) == 0 {
		return nil, nil
	}
	merged := make([]incomingindex.Match, len(selectors))
	return merged, e.queryIndexes(ctx, append([]*incomingindex.Index{e.Incoming}, view.predecessors...), view.sequence, func(index *incomingindex.Index) error {
		matches, err := index.FindPayments(ctx, selectors, view.cutoff, view.sequence)
		for offset, match := range matches {
			merged[offset].Merge(match)
		}
		return err
	})
}

// readOriginals returns the settled payment at each position, whose block must exist. It reads only the blocks that
// no index answers for, and none of a business day before cutoff.
func (e *execution) readOriginals(ctx context.Context, positions []api.Position, cutoff payment.Date) ([]foundOriginal, error) {
	originals := make([]foundOriginal, len(positions))
	if err := e.findIndexedOriginals(ctx, positions, cutoff, originals); err != nil {
		return nil, err
	}
	if err := e.findInheritedOriginals(ctx, positions, cutoff, originals); err != nil {
		return nil, err
	}
	indexesByBlock := map[protocol.Sequence][]int{}
	for index, position := range positions {
		if originals[index].Payment == nil {
			indexesByBlock[position.Sequence] = append(indexesByBlock[position.Sequence], index)
		}
	}
	if len(indexesByBlock) == 0 {
		return originals, nil
	}
	if err := e.limits.historyWorkers.RunTask(ctx, func() error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(blocksPerWorker)
		// In the random order of a map, expired soon spans most of the expired blocks.
		var expired sequenceRange
		for sequence, indexes := range indexesByBlock {
			group.Go(func() error {
				return recovery.Call(ctx, func() error {
					return e.readBlockOriginals(ctx, sequence, cutoff, &expired, indexes, positions, originals)
				})
			})
		}
		return group.Wait()
	}); err != nil {
		return nil, err
	}
	return originals, nil
}

// findIndexedOriginals sets the element of originals for each position that the index holds.
func (e *execution) findIndexedOriginals(ctx context.Context, positions []api.Position, cutoff payment.Date, originals []foundOriginal) error {
	cursor := e.Incoming.GetCursor()
	last, uncovered := cursor, map[protocol.Sequence]bool{}
	for _, position := range positions {
		if position.Sequence > cursor {
			last, uncovered[position.Sequence] = max(last, position.Sequence), true
		}
	}
	if len(uncovered) > maxDirectBlocks {
		if err := e.waitForIndexes(ctx, []*incomingindex.Index{e.Incoming}, last); err != nil {
			return err
		}
		cursor = last
	}
	if !slices.ContainsFunc(positions, func(position api.Position) bool { return position.Sequence <= cursor }) {
		return nil
	}
	return e.searchPositions(ctx, e.Incoming, cursor, positions, cutoff, originals)
}

// findInheritedOriginals is findIndexedOriginals for the indexes of predecessors. It skips an incomplete one, which
// must not delay the return of a payment that the member received itself.
func (e *execution) findInheritedOriginals(ctx context.Context, positions []api.Position, cutoff payment.Date, originals []foundOriginal) error {
	for _, index := range e.Predecessors.ListIndexes() {
		if index.IsComplete() && slices.ContainsFunc(originals, func(original foundOriginal) bool { return original.Payment == nil }) {
			if err := e.searchPositions(ctx, index, index.GetCursor(), positions, cutoff, originals); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchPositions merges into originals what source, which covers block last, holds at positions.
func (e *execution) searchPositions(
	ctx context.Context, source *incomingindex.Index, last protocol.Sequence, positions []api.Position, cutoff payment.Date, originals []foundOriginal,
) error {
	selectors := make([]*payment.Selector, len(positions))
	for index, position := range positions {
		selectors[index] = &payment.Selector{Sequence: uint64(position.Sequence), Index: position.Index}
	}
	return e.limits.indexWorkers.RunTask(ctx, func() error {
		matches, err := source.FindPayments(ctx, selectors, cutoff, last)
		for index, match := range matches {
			originals[index].Merge(match)
		}
		return err
	})
}

// sequenceRange is the smallest interval that contains the added blocks. It is safe for concurrent use.
type sequenceRange struct {
	mutex       sync.Mutex
	first, last protocol.Sequence
}

func (r *sequenceRange) addSequence(sequence protocol.Sequence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.first, r.last = min(cmp.Or(r.first, sequence), sequence), max(r.last, sequence)
}

func (r *sequenceRange) containsSequence(sequence protocol.Sequence) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.first != 0 && r.first <= sequence && sequence <= r.last
}

// findUnexpiredDay returns the business day of block sequence, unless that is before cutoff. Days never decrease, so a
// block between two expired ones needs no query.
func (e *execution) findUnexpiredDay(ctx context.Context, sequence protocol.Sequence, cutoff payment.Date, expired *sequenceRange) (_ payment.Date, isExpired bool, _ error) {
	if !expired.containsSequence(sequence) {
		found, err := dayreport.FindDay(ctx, e.Reader, sequence)
		if err != nil || found.Partition == 0 || found.Partition >= cutoff {
			return found.Partition, false, err
		}
		expired.addSequence(sequence)
	}
	return 0, true, nil
}

// readBlockOriginals sets the elements of originals at indexes, whose positions are in block sequence.
func (e *execution) readBlockOriginals(
	ctx context.Context, sequence protocol.Sequence, cutoff payment.Date, expired *sequenceRange, indexes []int, positions []api.Position, originals []foundOriginal,
) error {
	// After the failure of another block, a query would only occupy a replica.
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	day, isExpired, err := e.findUnexpiredDay(ctx, sequence, cutoff, expired)
	if err != nil || isExpired {
		for _, index := range indexes {
			originals[index].isExpired = true
		}
		return err
	}
	entries, _, err := e.Reader.ReadEntries(ctx, sequence, sequence)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		summary := positionSummary{day: day, creditorMember: payment.NoMember}
		if entry := query.FindEntry(entries, positions[index].Index); entry != nil {
			api.ResolveDecision(entry)
			if settled := incomingindex.DecodeSettled(entry, day); settled != nil && settled.Transfer.Purpose == payment.PurposePayment {
				if err := settled.OpenEnvelope(e.Incoming.Opener); err != nil {
					return err
				}
				originals[index].Payment, summary.creditorMember = settled, settled.CreditorMember
			}
		}
		e.positions.addSummary(positions[index], summary)
	}
	return nil
}
