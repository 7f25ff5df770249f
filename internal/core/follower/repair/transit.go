package repair

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// fetchPeriodTimeouts is for how many base timeouts queued batches are fetched before waiting is tried again.
const fetchPeriodTimeouts = 4

// transit decides whether a missing batch is still on its way from its origin. A request for it would
// then send it over the link twice.
type transit struct {
	Config
	// pacer wakes the node when a wait ends.
	pacer *environment.Pacer
	// drain is nil unless responses may have displaced live batches. It is not waited for before fetchUntil.
	drain      *drain
	fetchUntil time.Duration
	// isAwaitingDrain is set if the last plan left out a batch because of drain.
	isAwaitingDrain bool

	// pushedBytes counts the origins' batches since the last sample.
	pushedBytes          int
	sampledAt, decidedAt time.Duration
	sampledFetchedBytes  uint64
	sampledDecided       *protocol.Block
}

func newTransit(config Config) transit {
	return transit{Config: config, pacer: environment.NewPacer(config.Runtime), sampledDecided: config.Chain.Tip()}
}

// sampleTraffic returns the traffic since the last sample, or none if the chain jumped.
func (t *transit) sampleTraffic() traffic {
	decided, previous := t.Chain.GetDecidedHeader(), t.sampledDecided
	if decided.Sequence < previous.Sequence {
		decided = previous
	}
	now, fetchedBytes := t.Runtime.Now(), t.Scheduler.GetStatistics().ReceivedBytes
	sample := traffic{
		duration: now - t.sampledAt, fetched: float64(fetchedBytes - t.sampledFetchedBytes), pushed: float64(t.pushedBytes),
		decided: float64(decided.TotalBytes - previous.TotalBytes),
	}
	t.sampledAt, t.sampledFetchedBytes, t.pushedBytes, t.sampledDecided = now, fetchedBytes, 0, decided
	if decided != previous {
		t.decidedAt = now
	}
	if decided.Sequence-previous.Sequence > chain.Window || t.Chain.GetDecidedID().Sequence > decided.Sequence+chain.Window {
		return traffic{}
	}
	return sample
}

func (t *transit) updateDrain() {
	now, baseTimeout, sample := t.Runtime.Now(), t.Peers.Committee().BaseTimeout, t.sampleTraffic()
	isSaturated := t.Scheduler.IsLinkSaturated()
	// Backfill yields the link to a waiting block, and its last request may be to a silent peer.
	isBusy := t.Scheduler.GetAwaitedSize(fetch.PriorityState) > 0 || t.getBulkSize() > 0 && !t.isAwaitingDrain || now < t.fetchUntil
	if t.drain == nil {
		if isBusy {
			t.drain = &drain{startedAt: now}
		} else if isSaturated && t.Scheduler.GetAwaitedSize(fetch.PriorityLive) > 0 {
			t.drain, t.fetchUntil = &drain{startedAt: now}, now+baseTimeout
		}
		return
	}
	d := t.drain
	d.wasSaturated = d.wasSaturated || isSaturated
	if t.Chain.Tip().Sequence >= t.Chain.GetDecidedID().Sequence {
		d.maxDelay = 0
	} else if d.wasSaturated && isBusy {
		d.maxDelay += t.Scheduler.GetTransferTime(int(sample.fetched))
	}
	if isBusy {
		d.busy.add(sample)
		d.idle = traffic{}
		return
	}
	d.idle.add(sample)
	// If nothing commits, the cluster may be waiting for this replica.
	hasFailed := d.isTooSlow() || now-t.decidedAt > baseTimeout/2
	if hasFailed && t.isAwaitingDrain {
		t.Runtime.Mark("queued_batches_fetched")
		t.fetchUntil = now + fetchPeriodTimeouts*baseTimeout
	}
	if hasFailed || d.isComplete() {
		t.drain = nil
	}
}

func (t *transit) getBulkSize() int {
	return t.Scheduler.GetAwaitedSize(fetch.PriorityState) + t.Scheduler.GetAwaitedSize(fetch.PriorityBackfill)
}

func (t *transit) getLeader() protocol.MemberID {
	return t.Peers.Committee().Leader(t.GetOrdering().GetEnteredView())
}

// getAllowance returns how long a batch may trail its proposal. Behind responses, it is probably queued on the link.
func (t *transit) getAllowance() time.Duration {
	return t.Peers.GetBatchLag(t.getLeader()) + min(t.Scheduler.GetTransferTime(t.getBulkSize()), t.Peers.Timing().StatusInterval())
}

// getSendTime returns how much longer a thin uplink may need for the copies of the missing batches of entry. The
// limit is lower while the cluster may be waiting for this replica's vote.
func (t *transit) getSendTime(entry *chain.Entry) time.Duration {
	missingSize, limit := 0, t.Peers.Timing().StatusInterval()
	for index := range entry.Batches {
		if !t.Chain.HasBatch(entry, index) {
			missingSize += int(entry.Block.Batches[index].Size)
		}
	}
	if entry.Block.Sequence <= t.Chain.GetCertifiedID().Sequence {
		limit = t.Peers.Committee().BaseTimeout / 2
	}
	return min(t.Peers.Timing().GetBroadcastTime(missingSize), limit)
}

// reportLateBatches lets the leader await acknowledgments of the lanes that delay entry, without the cost of a fetch.
func (t *transit) reportLateBatches(entry *chain.Entry) {
	if entry.IsReportedLate || entry.Block.Sequence <= t.Chain.GetCertifiedID().Sequence || t.getLeader() == t.Peers.Self() {
		return
	}
	entry.IsReportedLate = true
	for index := range entry.Batches {
		if !t.Chain.HasBatch(entry, index) {
			t.Runtime.Send(t.getLeader(), &protocol.LateBatch{LanePosition: entry.Block.Batches[index].LanePosition})
		}
	}
}

// isQueued reports whether a missing batch was sent since the drain began. An older one may have been sent
// while this replica was away.
func (t *transit) isQueued(entry *chain.Entry, ref *protocol.BatchRef) bool {
	deliveredAt, isPending := t.GetOrdering().GetEarlierDelivery(ref)
	return isPending && max(deliveredAt, entry.ProposedAt) > t.drain.startedAt-drainTolerance && t.Peers.IsReachable(ref.Origin)
}

// shouldWait reports whether every missing batch of entry is still expected from its origin.
func (t *transit) shouldWait(entry *chain.Entry) bool {
	now, ordering := t.Runtime.Now(), t.GetOrdering()
	var trailingWait time.Duration
	if entry.ProposedAt > 0 {
		if trailingWait = entry.ProposedAt + t.getAllowance() - now; trailingWait <= 0 {
			t.reportLateBatches(entry)
			trailingWait += t.getSendTime(entry)
		}
	}
	isDraining := t.drain != nil && now >= t.fetchUntil && now-entry.AddedAt < drainTolerance+t.drain.maxDelay
	needsDrain := false
	for index := range entry.Batches {
		ref := &entry.Block.Batches[index]
		if t.Chain.HasBatch(entry, index) || trailingWait > 0 && ordering.MayArrive(ref) {
			continue
		}
		if needsDrain = true; !isDraining || !t.isQueued(entry, ref) {
			return false
		}
	}
	t.isAwaitingDrain = t.isAwaitingDrain || needsDrain
	if trailingWait > 0 && t.pacer.IsReady() {
		t.pacer.StartInterval(trailingWait)
		t.pacer.IsReady()
	}
	return true
}
