package queryserver

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// fairQueue gives its workers to the members in equal times, by start-time fair queuing. A member with cheap queries
// therefore passes those with expensive ones. It is safe for concurrent use.
type fairQueue struct {
	mutex     sync.Mutex
	idleCount int
	// virtualTime is the latest start of a query that has got a worker.
	virtualTime time.Duration
	// waiters is in ascending order of priority. It is empty unless idleCount is 0.
	waiters []*queueWaiter
}

type queueWaiter struct {
	// priority is start plus the time for which the task may run.
	start, priority time.Duration
	granted         chan struct{}
}

// runTask waits for a worker and calls task. finish is the virtual time up to which the member has used workers. Calls
// with the same finish must not overlap. Shorter tasks pass one for up to its expectedTime.
func (q *fairQueue) runTask(ctx context.Context, finish *time.Duration, expectedTime time.Duration, task func()) error {
	waiter := q.addWaiter(*finish, expectedTime)
	select {
	case <-waiter.granted:
	case <-ctx.Done():
		if !q.removeWaiter(waiter) {
			q.releaseWorker()
		}
		return ctx.Err()
	}
	defer q.releaseWorker()
	startTime := time.Now()
	task()
	*finish = waiter.start + time.Since(startTime)
	return nil
}

func (q *fairQueue) addWaiter(finish, expectedTime time.Duration) *queueWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiter := &queueWaiter{start: max(finish, q.virtualTime), granted: make(chan struct{})}
	waiter.priority = waiter.start + expectedTime
	index := sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].priority > waiter.priority })
	q.waiters = slices.Insert(q.waiters, index, waiter)
	q.grantWorkers()
	return waiter
}

func (q *fairQueue) hasWaiters() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters) > 0
}

// removeWaiter returns false if waiter has got a worker.
func (q *fairQueue) removeWaiter(waiter *queueWaiter) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, waiter)
	if index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
	}
	return index >= 0
}

func (q *fairQueue) releaseWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.idleCount++
	q.grantWorkers()
}

// grantWorkers needs the mutex.
func (q *fairQueue) grantWorkers() {
	for q.idleCount > 0 && len(q.waiters) > 0 {
		next := q.waiters[0]
		q.waiters = q.waiters[1:]
		q.idleCount--
		q.virtualTime = max(q.virtualTime, next.start)
		close(next.granted)
	}
}
