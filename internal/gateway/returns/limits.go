package returns

import (
	"fmt"

	"golang.org/x/sync/semaphore"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/workerpool"
)

// Limits of the requests that wait for an index or for history. docs/internals/client.md lists them.
const (
	// returnBudget bounds the total body size of the requests with returns. Half of it, which fits the largest batch,
	// may wait for an index.
	returnBudget = 32 << 20

	indexWorkerCount   = 4
	historyWorkerCount = 2
)

// limits bounds requests with returns, so that they hold nothing that a payment needs.
type limits struct {
	// minWeight is the least that a request takes of requests and of indexWaits.
	minWeight                    int64
	requests, indexWaits         *semaphore.Weighted
	indexWorkers, historyWorkers *workerpool.Pool
}

func newLimits(maxRequests int) *limits {
	return &limits{
		minWeight:  returnBudget / int64(max(maxRequests, 2)),
		requests:   semaphore.NewWeighted(returnBudget),
		indexWaits: semaphore.NewWeighted(returnBudget / 2),
		indexWorkers: workerpool.New(indexWorkerCount,
			api.NewOverloadedError(fmt.Errorf("%d requests are searching the index of incoming payments", indexWorkerCount))),
		historyWorkers: workerpool.New(historyWorkerCount,
			api.NewOverloadedError(fmt.Errorf("%d requests are reading originals from history", historyWorkerCount))),
	}
}
