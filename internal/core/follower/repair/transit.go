package repair

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/fetch"
)

const (
	// drainFactor allows for the part of the measured rate that was taken from the live batches.
	drainFactor = 2
	// maxDrainTimeouts bounds, in base timeouts, the wait for batches that are queued at their origins.
	maxDrainTimeouts = 4
)

// transit decides whether a missing batch is still on its way from its origin. A request for it would
// then send it over the link twice.
type transit struct {
	Config
	// pacer wakes the node when a wait ends.
	pacer *environment.Pacer
	// busyAt is when state last occupied the link, and drainTime how long the batches that had queued
	// behind it should take.
	busyAt, drainTime time.Duration
}

func newTransit(config Config) transit {
	return transit{Config: config, pacer: environment.NewPacer(config.Runtime)}
}

func (t *transit) updateDrainTime() {
	if t.Scheduler.GetAwaitedSize(fetch.PriorityState) == 0 {
		return
	}
	queuedSize := t.Chain.SumAwaitedSize(t.GetOrdering().IsQueued)
	t.busyAt = t.Runtime.Now()
	t.drainTime = min(t.Peers.Timing().StatusInterval()+drainFactor*t.Scheduler.GetTransferTime(queuedSize), maxDrainTimeouts*t.Peers.Committee().BaseTimeout)
}

// getAllowance returns how long a batch may trail its proposal. Under heavy load, or behind responses, it
// is probably queued on the link.
func (t *transit) getAllowance() time.Duration {
	timing := t.Peers.Timing()
	responseSize := t.Scheduler.GetAwaitedSize(fetch.PriorityState) + t.Scheduler.GetAwaitedSize(fetch.PriorityBackfill)
	queueTime := min(t.Scheduler.GetTransferTime(responseSize), timing.StatusInterval())
	if timing.IsLoaded() {
		return timing.NetworkTimeout()/5 + 3*timing.BaseRoundTrip() + queueTime
	}
	return timing.TickInterval()/4 + timing.RoundTrip()/2 + queueTime
}

// shouldWait reports whether every missing batch of entry is still expected from its origin.
func (t *transit) shouldWait(entry *chain.Entry) bool {
	now, ordering := t.Runtime.Now(), t.GetOrdering()
	var trailingWait time.Duration
	if entry.ProposedAt > 0 {
		trailingWait = entry.ProposedAt + t.getAllowance() - now
	}
	isDraining := now < t.busyAt+t.drainTime
	for index := range entry.Batches {
		ref := &entry.Block.Batches[index]
		if isExpected := t.Chain.HasBatch(entry, index) || trailingWait > 0 && ordering.MayArrive(ref) || isDraining && ordering.IsQueued(ref); !isExpected {
			return false
		}
	}
	if trailingWait > 0 && t.pacer.IsReady() {
		t.pacer.StartInterval(trailingWait)
		t.pacer.IsReady()
	}
	return true
}
