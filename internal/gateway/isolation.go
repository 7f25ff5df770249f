package gateway

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
)

// Limits of the calls that wait for an index or for history. docs/api.md lists them.
const (
	// returnBudget bounds the total body size of the calls with returns. Half of it may wait for an index.
	returnBudget = 2 * maxBatchBodySize
	// Calls with returns, and calls for receipts, may each hold one in connectionShare of the connections.
	connectionShare = 4

	indexWorkerCount   = 4
	historyWorkerCount = 2
	receiptWorkerCount = 8
)

// returnLimits bounds calls with returns, so that they hold nothing that a payment needs.
type returnLimits struct {
	// minWeight is the least that a call takes of calls and of indexWaits.
	minWeight                    int64
	calls, indexWaits            *semaphore.Weighted
	indexWorkers, historyWorkers *workerPool
}

func newReturnLimits(connectionLimit int) *returnLimits {
	return &returnLimits{
		minWeight: min(returnBudget*connectionShare/int64(connectionLimit), maxBatchBodySize),
		calls:     semaphore.NewWeighted(returnBudget), indexWaits: semaphore.NewWeighted(returnBudget / 2),
		indexWorkers:   newWorkerPool(indexWorkerCount, "searching the index of incoming payments"),
		historyWorkers: newWorkerPool(historyWorkerCount, "reading originals from history"),
	}
}

// workerPool runs a bounded number of tasks, in order of arrival.
type workerPool struct {
	workers   *semaphore.Weighted
	errorBusy error
}

func newWorkerPool(workerCount int, activity string) *workerPool {
	return &workerPool{semaphore.NewWeighted(int64(workerCount)), newOverloadedError(fmt.Errorf("%d calls are %s", workerCount, activity))}
}

// runTask waits for a worker during half of the time that ctx has left. A task that began later would, under
// overload, mostly time out and waste the worker.
func (p *workerPool) runTask(ctx context.Context, task func() error) error {
	deadline, _ := ctx.Deadline() // serveRoute has set it.
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	if p.workers.Acquire(ctx, 1) != nil {
		return p.errorBusy
	}
	defer p.workers.Release(1)
	return task()
}
