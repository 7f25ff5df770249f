package dispatch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// maxConcurrentSums leaves most of the outbox's readers to the lookups of payments.
	maxConcurrentSums = 2
	// The sums of the latest maxRetainedSums payments with at least minRetainedReturns returns are not read again.
	maxRetainedSums    = 16384
	minRetainedReturns = 16
)

var errSumsUnread = errors.New("the gateway is reading the earlier returns of the originals")

// returnedPayment is the original of one or more returns.
type returnedPayment struct {
	key string
	// holderCount is guarded by the mutex of the table.
	holderCount int
	// loaded is closed once settledAmount has been read. From then on, only the dispatcher uses the fields below.
	loaded                        chan struct{}
	settledAmount, inFlightAmount int64
}

// returnTable holds the returnedPayment of every return that a term has accepted and not resolved. So the outbox has
// all returns of a payment that is not in the table. It is safe for concurrent use.
type returnTable struct {
	readers *semaphore.Weighted

	mutex    sync.Mutex
	payments map[string]*returnedPayment
	// retained is a holder of each of its elements, the oldest first.
	retained []*returnedPayment
}

func newReturnTable() *returnTable {
	return &returnTable{readers: semaphore.NewWeighted(maxConcurrentSums), payments: map[string]*returnedPayment{}}
}

// acquirePayment keeps the payment with key in the table until releasePayment.
func (t *returnTable) acquirePayment(key string) *returnedPayment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.payments[key] == nil {
		t.payments[key] = &returnedPayment{key: key, loaded: make(chan struct{})}
	}
	t.payments[key].holderCount++
	return t.payments[key]
}

func (t *returnTable) releasePayment(held *returnedPayment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseLocked(held)
}

func (t *returnTable) releaseLocked(held *returnedPayment) {
	held.holderCount--
	if held.holderCount == 0 {
		delete(t.payments, held.key)
	}
}

// setSum takes the first sum that is read for held, because no return of it is signed before that.
func (t *returnTable) setSum(held *returnedPayment, amount int64, returnCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wait.IsClosed(held.loaded) {
		return
	}
	held.settledAmount = amount
	close(held.loaded)
	if returnCount < minRetainedReturns {
		return
	}
	held.holderCount++
	t.retained = append(t.retained, held)
	if len(t.retained) > maxRetainedSums {
		t.releaseLocked(t.retained[0])
		t.retained = t.retained[1:]
	}
}

// acquireOriginals returns the distinct originals of the returns among rows. The caller must release each.
func (t *returnTable) acquireOriginals(rows []Row) []*returnedPayment {
	var originals map[string]*returnedPayment
	for index := range rows {
		if terms := rows[index].returnTerms; terms != nil && originals[terms.originalKey] == nil {
			if originals == nil {
				originals = map[string]*returnedPayment{}
			}
			originals[terms.originalKey] = t.acquirePayment(terms.originalKey)
		}
	}
	return slices.Collect(maps.Values(originals))
}

func listUnloaded(originals []*returnedPayment) []*returnedPayment {
	return slices.DeleteFunc(slices.Clone(originals), func(original *returnedPayment) bool { return wait.IsClosed(original.loaded) })
}

// loadSums returns once each of originals has its sum. The read outlasts ctx, so that a retry finds it done.
func (t *Term) loadSums(ctx context.Context, originals []*returnedPayment) error {
	table := t.queue.returns
	if len(listUnloaded(originals)) == 0 {
		return nil
	}
	if table.readers.Acquire(ctx, 1) != nil {
		return errSumsUnread
	}
	originals = listUnloaded(originals)
	keys, result := make([]string, len(originals)), make(chan error, 1)
	for index, original := range originals {
		keys[index] = table.acquirePayment(original.key).key
	}
	go t.runTask(func() {
		defer table.readers.Release(1)
		sums, err := t.config.Outbox.SumReturns(t.lifetime, keys)
		err = t.handleReadError(err)
		for index, original := range originals {
			if err == nil {
				table.setSum(original, sums[index].Amount, sums[index].RecordCount)
			}
			table.releasePayment(original)
		}
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-t.lifetime.Done():
		return ErrTermEnded
	case <-ctx.Done():
		return errSumsUnread
	}
}
