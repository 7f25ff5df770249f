// Package groupcommit groups the node's log writes, so that one fsync serves every vote that waits.
package groupcommit

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/storage"
)

// maxWriteMemory bounds how long a finished write can lengthen deadlines.
const maxWriteMemory = 500 * time.Millisecond

// flushWeight is the queued weight at which a write starts although nobody waits for it.
const flushWeight = 1 << 20

// probeInterval is the time without a sync after which the disk is tested, so that an idle replica
// knows whether it could vote.
const probeInterval = time.Second

// Queue orders writes and keeps at most one group of them in progress.
type Queue struct {
	environment environment.Environment
	store       *storage.Store

	next        group
	isWriting   bool
	isFlushDue  bool
	totalWeight int
	// startedAt is when the current group started. slowest is the duration of the slowest recent group,
	// which ended at slowestAt.
	startedAt time.Duration
	slowest   time.Duration
	slowestAt time.Duration
	// syncDuration is the duration of the latest group with a sync, which ended at syncedAt.
	syncDuration time.Duration
	syncedAt     time.Duration
}

type group struct {
	writes    []func(*storage.Store)
	callbacks []func()
	weight    int
	needsSync bool
	isProbe   bool
}

// New returns a queue that writes to store.
func New(environment environment.Environment, store *storage.Store) *Queue {
	return &Queue{environment: environment, store: store, syncedAt: environment.Now()}
}

// Write queues write, which runs off the loop. weight counts towards GetWeight until it has run.
func (q *Queue) Write(weight int, write func(*storage.Store)) {
	q.next.writes = append(q.next.writes, write)
	q.next.weight += weight
	q.totalWeight += weight
}

// AfterSync calls callback once everything queued so far is durable.
func (q *Queue) AfterSync(callback func()) {
	q.next.needsSync = true
	q.AfterFlush(callback)
}

// AfterFlush calls callback once everything queued so far is readable. It starts no write by itself.
func (q *Queue) AfterFlush(callback func()) { q.next.callbacks = append(q.next.callbacks, callback) }

// GetWeight returns the weight that is queued or being written.
func (q *Queue) GetWeight() int { return q.totalWeight }

// GetWriteDelay returns the duration of the slowest recent write, including the one in progress. A slow
// write is forgotten gradually, within its own duration or maxWriteMemory. It is at least GetStall.
func (q *Queue) GetWriteDelay() time.Duration {
	now := q.environment.Now()
	delay := max(q.slowest-time.Duration(float64(now-q.slowestAt)*max(1, float64(q.slowest)/float64(maxWriteMemory))), q.GetStall())
	if q.isWriting {
		return max(delay, now-q.startedAt)
	}
	return delay
}

// GetStall returns the duration of the current write or of the latest sync if that is too long for votes
// to arrive, and otherwise 0.
func (q *Queue) GetStall() time.Duration {
	stall := q.syncDuration
	if q.isWriting {
		stall = max(stall, q.environment.Now()-q.startedAt)
	}
	if stall < peers.StallThreshold {
		return 0
	}
	return stall
}

// IsHung reports whether the current write has stalled, or the latest sync took longer than peers wait for one. A disk
// that is only slow is not hung between its writes.
func (q *Queue) IsHung() bool {
	return q.syncDuration > peers.MaxWriteDelay || q.isWriting && q.environment.Now()-q.startedAt >= peers.StallThreshold
}

// Tick bounds how long a write waits when no vote needs it, and how long the disk goes untested.
func (q *Queue) Tick() {
	q.next.isProbe = !q.isWriting && (q.GetStall() > 0 || q.environment.Now()-q.syncedAt >= probeInterval)
	q.isFlushDue = q.next.isProbe || len(q.next.writes)+len(q.next.callbacks) > 0
}

// Advance starts the next group if it is due.
func (q *Queue) Advance() {
	if q.isWriting || !q.next.needsSync && !q.isFlushDue && q.next.weight < flushWeight {
		return
	}
	current := q.next
	q.next, q.isWriting, q.isFlushDue = group{}, true, false
	q.startedAt = q.environment.Now()
	var err error
	q.environment.Submit(environment.QueueLog, func() { err = current.run(q.store) }, func() {
		if err != nil {
			q.environment.Fail(fmt.Errorf("write the log: %w", err))
			return
		}
		q.isWriting = false
		if current.needsSync || current.isProbe {
			q.syncedAt = q.environment.Now()
			q.syncDuration = q.syncedAt - q.startedAt
		}
		if now := q.environment.Now(); now-q.startedAt >= q.GetWriteDelay() {
			q.slowest, q.slowestAt = min(now-q.startedAt, peers.MaxWriteDelay), now
		}
		q.totalWeight -= current.weight
		for _, callback := range current.callbacks {
			callback()
		}
	})
}

func (g *group) run(store *storage.Store) error {
	for _, write := range g.writes {
		write(store)
	}
	if g.needsSync {
		return store.Sync()
	}
	if g.isProbe {
		return store.ProbeDisk()
	}
	return store.Flush()
}
