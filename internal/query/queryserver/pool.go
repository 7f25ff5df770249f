package queryserver

import (
	"context"
	"sync"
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

// participantBytesPerSecond replaces memberBytesPerSecond and memberBurstBytes for a participant.
const participantBytesPerSecond = 8 << 20

// workerPool runs the other members' queries of one Source. Each member holds at most one worker. The participants
// have workers of their own, so that any number of them delays no member with a replica.
type workerPool struct {
	source                      Source
	workers, participantWorkers *fairQueue

	mutex  sync.Mutex
	shares map[protocol.MemberID]*memberShare
}

type memberShare struct {
	budget  *rate.Limiter
	running *semaphore.Weighted
	workers *fairQueue
	// finish is that of fairQueue.runTask. The holder of running owns it.
	finish time.Duration
}

func newWorkerPool(source Source, workerCount int) *workerPool {
	return &workerPool{
		source: source, workers: &fairQueue{idleCount: workerCount}, participantWorkers: &fairQueue{idleCount: workerCount},
		shares: map[protocol.MemberID]*memberShare{},
	}
}

func (p *workerPool) getShare(member protocol.MemberID, isParticipant bool) *memberShare {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.shares[member] != nil:
	case isParticipant:
		p.shares[member] = &memberShare{budget: rate.NewLimiter(participantBytesPerSecond, participantBytesPerSecond), running: semaphore.NewWeighted(1), workers: p.participantWorkers}
	default:
		p.shares[member] = &memberShare{budget: rate.NewLimiter(memberBytesPerSecond, memberBurstBytes), running: semaphore.NewWeighted(1), workers: p.workers}
	}
	return p.shares[member]
}

// runQuery waits for the budget of share and for a worker, calls answer, and charges what that has read with scan.
func (share *memberShare) runQuery(ctx context.Context, scan *scanner, answer func() ([]byte, error)) ([]byte, error) {
	if err := share.budget.WaitN(ctx, queryCost); err != nil {
		return nil, err
	}
	if err := share.running.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer share.running.Release(1)
	var response []byte
	var answerErr error
	// A preempted query starts again, because a suspended one would keep the blocks that it has read in memory.
	for attempt := 0; attempt == 0 || scan.slice.isExceeded; attempt++ {
		response = nil
		scan.slice = timeSlice{}
		expectedTime := maxPageTime
		if attempt < len(sliceLengths) {
			scan.slice = timeSlice{length: sliceLengths[attempt], workers: share.workers}
			expectedTime = sliceLengths[attempt]
		}
		if err := share.workers.runTask(ctx, &share.finish, expectedTime, func() { response, answerErr = answer() }); err != nil {
			return nil, err
		}
	}
	// The debt delays the member's next query, even on another connection.
	share.budget.ReserveN(time.Now(), min(scan.bytesRead, share.budget.Burst()))
	return response, answerErr
}
