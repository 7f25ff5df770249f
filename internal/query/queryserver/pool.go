package queryserver

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/protocol"
)

// Budgets of the other members' queries, which keep them from slowing ordering. A query costs the
// bytes that it reads plus queryCost. The replica's own member has no budget.
const (
	memberBytesPerSecond = 32 << 20
	memberBurstBytes     = 32 << 20
	queryCost            = 32 << 10
	logWorkerCount       = 2
	archiveWorkerCount   = 4
)

// workerPool runs the other members' queries of one Source. Each member holds at most one worker.
type workerPool struct {
	source  Source
	workers *semaphore.Weighted
	members [protocol.MaxReplicas]memberShare
}

type memberShare struct {
	budget  *rate.Limiter
	running *semaphore.Weighted
}

func newWorkerPool(source Source, workerCount int64) *workerPool {
	pool := &workerPool{source: source, workers: semaphore.NewWeighted(workerCount)}
	for member := range pool.members {
		pool.members[member] = memberShare{rate.NewLimiter(memberBytesPerSecond, memberBurstBytes), semaphore.NewWeighted(1)}
	}
	return pool
}

// runQuery waits for the member's budget and for a worker, and then calls answer.
func (p *workerPool) runQuery(ctx context.Context, member protocol.MemberID, answer func(*scanner) ([]byte, error)) ([]byte, error) {
	share := p.members[member]
	if err := share.budget.WaitN(ctx, queryCost); err != nil {
		return nil, err
	}
	for _, limit := range []*semaphore.Weighted{share.running, p.workers} {
		if err := limit.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer limit.Release(1)
	}
	scan := &scanner{source: p.source}
	response, err := answer(scan)
	// The debt delays the member's next query, even on another connection.
	share.budget.ReserveN(time.Now(), min(scan.bytesRead, memberBurstBytes))
	return response, err
}
