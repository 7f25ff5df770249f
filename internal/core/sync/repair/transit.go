package repair

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// slowStartRoundTrips is for how long a connection that is new, or resumes after a pause, may deliver late on an idle link.
const slowStartRoundTrips = 6

// transit decides whether a missing batch is still on its way from its origin. A request for it would
// then send it over the link twice.
type transit struct {
	Config
	// pacer wakes the node when a wait ends.
	pacer *environment.Pacer
	// timelyAt is the last tick at which the batches of committed blocks were arriving in time.
	timelyAt         time.Duration
	isLate, isPaused bool
	// deliveredAt holds, by origin, the AddedAt of the newest committed block for which a push of that origin has arrived.
	deliveredAt []time.Duration
}

func newTransit(config Config) transit {
	return transit{Config: config, pacer: environment.NewPacer(config.Runtime), timelyAt: config.Runtime.Now()}
}

// isDeliveryLate reports whether batches are missing from the newest status interval of committed blocks that have
// had time to get them. Older blocks may have been proposed while this replica was away.
func (t *transit) isDeliveryLate() bool {
	timing, decided := t.Peers.Timing(), t.Chain.GetDecidedID().Sequence
	var newestAt time.Duration
	for sequence := decided; sequence > t.Chain.Tip().Sequence && decided-sequence < 2*chain.Window; sequence-- {
		entry := t.Chain.GetDecidedEntry(sequence)
		if entry == nil || t.getDeliveryWait(entry) < timing.StatusInterval()+timing.Distance() {
			continue
		}
		if newestAt = max(newestAt, entry.AddedAt); newestAt-entry.AddedAt < timing.StatusInterval() && slices.Contains(entry.Batches, nil) {
			return true
		}
	}
	return false
}

// recordDeliveries updates deliveredAt from the blocks that wait for earlier ones.
func (t *transit) recordDeliveries() {
	t.deliveredAt = peers.ExtendList(t.deliveredAt, t.Peers.Committee())
	decided := t.Chain.GetDecidedID().Sequence
	for sequence := decided; sequence > t.Chain.Tip().Sequence && decided-sequence < 4*chain.Window; sequence-- {
		entry := t.Chain.GetDecidedEntry(sequence)
		if entry == nil || entry.ProposedAt == 0 || entry.IsRequested {
			continue
		}
		for _, batch := range entry.Batches {
			if batch != nil && int(batch.Origin) < len(t.deliveredAt) {
				t.deliveredAt[batch.Origin] = max(t.deliveredAt[batch.Origin], entry.AddedAt)
			}
		}
	}
}

// isOvertaken reports whether origin's pushes for blocks well after entry have arrived. Its missing batch is then in no
// queue: it was sent during a pause or lost with a connection. A smaller lead may be that over a relay.
func (t *transit) isOvertaken(entry *chain.Entry, origin protocol.MemberID) bool {
	if int(origin) >= len(t.deliveredAt) {
		return false
	}
	timing, lead := t.Peers.Timing(), t.deliveredAt[origin]-entry.AddedAt
	return lead > timing.StatusInterval()+timing.Distance()+timing.GetQueueAllowance(t.Runtime.Now()-entry.AddedAt)
}

// getDeliveryWait makes no allowance for a link that a replay fills. The pushes would pile up at a busy origin, and be
// fetched again when the replay reaches them.
func (t *transit) getDeliveryWait(entry *chain.Entry) time.Duration {
	if t.Chain.IsBehind() {
		return t.Runtime.Now() - entry.AddedAt
	}
	return t.Peers.Timing().GetPayloadWait(entry.AddedAt)
}

func (t *transit) isTransferring() bool { return t.Chain.Floor() > t.Chain.Tip().Sequence }

// isBehindOnFullLink holds from a lag of one timeout, and then until the lag is that of a single fetch. A queued push is not
// late, but the replay reaches its batch first. The copies would then take the spare capacity of the link for ever.
// It never begins while this replica can vote, or all voters of a cluster with full links would pause together.
// It leaves out distant links, on which slow start and loss look like a full link, and fetches never get within that lag.
func (t *transit) isBehindOnFullLink() bool {
	timing, timeout, lag := t.Peers.Timing(), t.Peers.Committee().BaseTimeout, t.Chain.GetDeliveryLag()
	if timing.Distance() >= timing.StatusInterval() {
		return false
	}
	fetchTime := max(timing.StatusInterval(), timing.Distance()+timing.StatusInterval()/2)
	return lag > fetchTime && (t.isPaused || lag > timeout && t.Chain.IsBehind() && timing.GetQueueAllowance(timeout) > timeout/2)
}

// tick pauses the pushes once delivery has been late for a timeout and a slow start. Pushes and fetches then compete for the link,
// and would deliver each batch twice. A transfer keeps them unless its link is full, or it would end as far behind as it took.
func (t *transit) tick() {
	t.recordDeliveries()
	if t.isLate = t.isDeliveryLate(); !t.isLate || t.isTransferring() {
		t.timelyAt = t.Runtime.Now()
	}
	maxLateTime := t.Peers.Committee().BaseTimeout + slowStartRoundTrips*t.Peers.Timing().Distance()
	isPaused := t.Runtime.Now()-t.timelyAt > maxLateTime || t.isBehindOnFullLink()
	if isPaused && !t.isPaused {
		t.Runtime.Mark("pushes_paused")
	}
	t.isPaused = isPaused
}

// shouldWait reports whether every missing batch of entry is still expected from its origin. It reports those
// that are late or not expected, once.
func (t *transit) shouldWait(entry *chain.Entry) bool {
	if t.isPaused || entry.ProposedAt == 0 {
		return false
	}
	var missing []*protocol.BatchRef
	ordering, timing, missingSize, isExpected := t.GetOrdering(), t.Peers.Timing(), 0, true
	for index := range entry.Batches {
		if ref := &entry.Block.Batches[index]; !t.Chain.HasBatch(entry, index) {
			missing, missingSize = append(missing, ref), missingSize+int(ref.Size)
			isExpected = isExpected && ordering.MayArrive(ref) && !t.isOvertaken(entry, ref.Origin)
		}
	}
	if t.isTransferring() {
		return isExpected // No block can execute yet.
	}
	// The cluster may be waiting for this replica's vote until the block is committed.
	maxSendTime := timing.StatusInterval() / 2
	if entry.Block.Sequence <= t.Chain.GetCertifiedID().Sequence {
		maxSendTime = 2 * timing.StatusInterval()
	}
	proposalLag := t.Peers.GetProposalLag(t.Peers.Committee().Leader(entry.Block.View))
	wait := entry.ProposedAt + proposalLag - t.Runtime.Now()
	if wait <= 0 || !isExpected {
		if !entry.IsReportedLate && !t.Chain.IsBehind() {
			ordering.ReportLateBatches(missing)
		}
		entry.IsReportedLate = true
		wait = proposalLag + min(timing.GetBroadcastTime(missingSize), maxSendTime) - timing.GetPayloadWait(entry.ProposedAt)
	}
	if wait <= 0 || !isExpected {
		return false
	}
	if t.pacer.IsReady() {
		t.pacer.StartInterval(wait)
		t.pacer.IsReady()
	}
	return true
}
