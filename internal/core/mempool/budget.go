package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// An origin may send allowedLaneCount of its lane weights ahead of its commits, and one more each second.
	allowedLaneCount = 3
	// The tokens stay within these numbers of lane weights. The lower bounds the time for which an origin is
	// left unread. The upper leaves room for batches that are read after their commits.
	minTokenLaneCount = -2
	maxTokenLaneCount = 23
	// refundFactor is what a committed batch refunds, relative to its weight. The surplus covers resends.
	refundFactor = 2
	// A correct origin sends one partly filled batch per interval, and any other weighs getMinFullWeight on
	// average. Each light batch costs lightBatchPercent of an interval, which leaves a surplus.
	lightBatchPercent = 80
	// burstTimeouts is how far an origin may run ahead of that, for the backlog of a stalled link.
	burstTimeouts = 4
	// minForwardingBurst is the weight of the single payments that a correct origin gives one relay at a time.
	minForwardingBurst = 4 * protocol.MaxBatchWeight
)

// receiveBudget compares what an origin has sent with what its lane has committed. A correct origin
// sends each batch about once, so only batches that are never ordered use up weight tokens.
type receiveBudget struct {
	weight tokenbucket.Bucket
	// lightBatches counts seconds, whether or not the batches are ordered.
	lightBatches tokenbucket.Bucket
	// forwarders holds the weight that each peer may forward of the lane; nil until one does. These buckets
	// refill with time plus orderedTime, which counts a second for each lane weight that is ordered.
	forwarders  []tokenbucket.Bucket
	orderedTime time.Duration
}

func (l *Lanes) getLightBatchLimit() tokenbucket.Limit {
	return tokenbucket.Limit{Rate: 1, Burst: burstTimeouts * l.timing.NetworkTimeout().Seconds()}
}

// chargeBatch charges origin for the weight of a received batch, and for its fixed cost if it is light.
func (l *Lanes) chargeBatch(origin protocol.MemberID, weight int) {
	l.chargeWeight(origin, weight)
	lane, now, limit := &l.lanes[origin], l.runtime.Now(), l.getLightBatchLimit()
	// A replica that lengthens its own interval cannot expect the same of its peers.
	interval := min(l.tuning.BatchInterval, environment.NewDefaultTuning(l.committee.VoterCount()).BatchInterval)
	minFullWeight := getMinFullWeight(l.committee)
	cost := interval * lightBatchPercent / 100 * time.Duration(minFullWeight-weight) / time.Duration(minFullWeight-protocol.EmptyBatchWeight)
	tokens := min(lane.budget.lightBatches.GetTokens(now, limit)-cost.Seconds(), limit.Burst)
	lane.budget.lightBatches.SetTokens(now, limit, tokens)
}

// chargeWeight takes weight, which may be negative, from the tokens of origin and returns the rest.
func (l *Lanes) chargeWeight(origin protocol.MemberID, weight int) float64 {
	bucket, now, laneWeight := &l.lanes[origin].budget.weight, l.runtime.Now(), float64(l.timing.GetLaneWeight())
	limit := tokenbucket.Limit{Rate: laneWeight, Burst: float64(allowedLaneCount * l.peers.GetOriginLaneWeight(origin))}
	tokens := max(minTokenLaneCount*laneWeight, min(maxTokenLaneCount*laneWeight, bucket.GetTokens(now, limit)-float64(weight)))
	bucket.SetTokens(now, limit, tokens)
	return tokens
}

// chargeForwarder reports whether sender may forward batch of another origin. It may forward its share of what
// the origin may send. The excess is dropped, not left unread, because a faulty origin can cause it.
func (l *Lanes) chargeForwarder(sender protocol.MemberID, batch *protocol.Batch) bool {
	budget, rate := &l.lanes[batch.Origin].budget, float64(relayShareFactor*getRelayShare(l.committee, uint32(l.timing.GetLaneWeight())))
	budget.forwarders = peers.ExtendList(budget.forwarders, l.committee)
	limit := tokenbucket.Limit{Rate: rate, Burst: max(rate, minForwardingBurst)}
	isAllowed := budget.forwarders[sender].TryTake(l.runtime.Now()+budget.orderedTime, limit, float64(batch.Weight))
	if !isAllowed {
		l.runtime.Mark("forwarded_batch_dropped")
	}
	return isAllowed
}

// refundWeight returns factor times the weight of an ordered batch to its origin and its forwarders.
func (l *Lanes) refundWeight(ref *protocol.BatchRef, factor int) {
	weight := factor * int(ref.Weight)
	l.chargeWeight(ref.Origin, -weight)
	l.lanes[ref.Origin].budget.orderedTime += time.Duration(weight) * time.Second / time.Duration(l.timing.GetLaneWeight())
}

// RefundBatch returns the weight of a batch that is in a block but cannot commit here yet, so that a replica
// keeps reading a busy origin while it catches up.
func (l *Lanes) RefundBatch(ref *protocol.BatchRef) {
	if l.committee.IsVoter(ref.Origin) {
		l.refundWeight(ref, 1)
	}
}

// IsOverBudget reports whether the next batch of origin should be left unread for now.
func (l *Lanes) IsOverBudget(origin protocol.MemberID) bool {
	return l.committee.IsVoter(origin) &&
		(l.chargeWeight(origin, 0) < 0 || l.lanes[origin].budget.lightBatches.GetTokens(l.runtime.Now(), l.getLightBatchLimit()) < 0)
}
