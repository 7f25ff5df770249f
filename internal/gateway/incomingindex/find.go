package incomingindex

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// maxDetachedLookups bounds the goroutines that a stalled disk or download holds after their calls have ended.
const maxDetachedLookups = 64

var errReadUnfinished = errors.New("a read or download of the index of incoming payments has not finished")

// Match is what a selector names.
type Match struct {
	// Payment is nil if no payment matches.
	Payment *payment.SettledPayment
	// IsAmbiguous means that several payments match, or that too many share each identifier of the selector.
	IsAmbiguous bool
}

// Merge adds other, which is the match among other payments.
func (m *Match) Merge(other Match) {
	m.IsAmbiguous = m.IsAmbiguous || other.IsAmbiguous || m.Payment != nil && other.Payment != nil
	m.Payment = cmp.Or(m.Payment, other.Payment)
}

// GetCursor returns the last block that the index covers.
func (x *Index) GetCursor() protocol.Sequence {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.cursor
}

// IsComplete reports whether the index is that of a former member, and covers its last block.
func (x *Index) IsComplete() bool { return x.retirement != 0 && x.GetCursor() >= x.retirement }

// WaitUntilCovered returns once the index holds the member's payments up to block last, which must exist.
func (x *Index) WaitUntilCovered(ctx context.Context, last protocol.Sequence) error {
	_, err := x.waitForBlock(ctx, cmp.Or(x.retirement, last))
	return err
}

// visitRecords is visitValues for the keys of settled payments, whose envelopes it opens.
func (x *Index) visitRecords(ctx context.Context, keys []string, last protocol.Sequence, visit func(index int, settled *payment.SettledPayment) (isLast bool)) error {
	var openError atomic.Pointer[error]
	err := x.visitValues(ctx, keys, last, func(index int, value []byte) (isLast bool) {
		settled, _, _ := decodeRecord(value) // The store has decoded it with listKeys.
		if err := settled.OpenEnvelope(x.Opener); err != nil {
			openError.Store(&err)
			return true
		}
		return visit(index, settled)
	})
	if failure := openError.Load(); failure != nil {
		return *failure
	}
	return err
}

// visitValues waits as WaitUntilCovered does, and then calls readValues.
func (x *Index) visitValues(ctx context.Context, keys []string, last protocol.Sequence, visit func(index int, value []byte) (isLast bool)) error {
	store, err := x.waitForBlock(ctx, cmp.Or(x.retirement, last))
	if err != nil {
		return err
	}
	return x.readValues(ctx, store, keys, visit)
}

// readValues calls visit with the encoded records of each key in store, until that reports isLast. Calls for different keys are concurrent.
func (x *Index) readValues(ctx context.Context, store *recordstore.Store, keys []string, visit func(index int, value []byte) (isLast bool)) error {
	if x.lookupSlots.Acquire(ctx, 1) != nil {
		return errReadUnfinished
	}
	// A read cannot be cancelled, so it may outlive this call. visitMutex keeps it from calling visit then.
	var visitMutex sync.RWMutex
	result := make(chan error, 1)
	readRecords := func() error {
		_, err := store.FindSelected(keys, func(index int, value []byte) (isSelected, isLast bool) {
			visitMutex.RLock()
			defer visitMutex.RUnlock()
			return false, ctx.Err() != nil || visit(index, value)
		})
		if errors.Is(err, outgoingindex.ErrUnusable) {
			wait.Notify(x.demands)
		}
		return err
	}
	go func() {
		defer x.lookupSlots.Release(1)
		result <- recovery.Call(ctx, readRecords)
	}()
	select {
	case err := <-result:
		return cmp.Or(err, ctx.Err())
	case <-ctx.Done():
		visitMutex.Lock()
		defer visitMutex.Unlock()
		return errReadUnfinished
	}
}

// FindPayments returns the match of each selector among the payments that executed from cutoff on. It first waits
// as WaitUntilCovered does.
func (x *Index) FindPayments(ctx context.Context, selectors []*payment.Selector, cutoff payment.Date, last protocol.Sequence) ([]Match, error) {
	type search struct {
		index int
		// keys are tried in order, until one has few enough records.
		keys        []string
		recordCount int
	}
	matches, searches := make([]Match, len(selectors)), make([]search, len(selectors))
	for index, selector := range selectors {
		if searches[index] = (search{index: index, keys: selector.ListIdentifiers()}); selector.Sequence != 0 {
			searches[index].keys = []string{outgoingindex.GetPositionKey(selector.Sequence, selector.Index)}
		}
	}
	for len(searches) > 0 {
		// Searches with the same key share one read of its records.
		var keys []string
		byKey := map[string][]*search{}
		for offset, current := range searches {
			key := current.keys[0]
			searches[offset], matches[current.index] = search{index: current.index, keys: current.keys[1:]}, Match{}
			if byKey[key] = append(byKey[key], &searches[offset]); len(byKey[key]) == 1 {
				keys = append(keys, key)
			}
		}
		if err := x.visitRecords(ctx, keys, last, func(offset int, settled *payment.SettledPayment) bool {
			isLast := true
			for _, current := range byKey[keys[offset]] {
				current.recordCount++
				found := Match{IsAmbiguous: current.recordCount > MaxPaymentsPerIdentifier}
				if settled.Day >= cutoff && selectors[current.index].Matches(settled) {
					found.Payment = new(*settled) // SubtractReturns modifies each match.
				}
				matches[current.index].Merge(found)
				isLast = found.IsAmbiguous
			}
			return isLast
		}); err != nil {
			return nil, err
		}
		searches = slices.DeleteFunc(searches, func(current search) bool {
			return current.recordCount <= MaxPaymentsPerIdentifier || len(current.keys) == 0
		})
	}
	return matches, nil
}

// SubtractReturns lowers the amount of each of originals by what the former member of the index returned of it.
func (x *Index) SubtractReturns(ctx context.Context, originals []*payment.SettledPayment) error {
	var keys []string
	byKey := map[string][]*payment.SettledPayment{}
	for _, original := range originals {
		key := getReturnsKey(original.Sequence, original.Index)
		if byKey[key] = append(byKey[key], original); len(byKey[key]) == 1 {
			keys = append(keys, key)
		}
	}
	sums := make([]int64, len(keys))
	err := x.visitRecords(ctx, keys, x.retirement, func(index int, returned *payment.SettledPayment) bool {
		// A member that signs without a gateway can link any transfer to any position. The ledger has checked that the
		// named member owns the creditor. Accounts are not compared, because either envelope may hide its IBANs.
		original := byKey[keys[index]][0]
		namesPayer := returned.Transfer.HasCreditorMember && returned.Transfer.CreditorMember == original.Member
		if namesPayer || returned.CreditorMember == original.Member {
			sums[index] += min(returned.Transfer.Amount, original.Transfer.Amount-sums[index])
		}
		return false
	})
	for index, key := range keys {
		for _, original := range byKey[key] {
			original.Transfer.Amount -= sums[index]
		}
	}
	return err
}
