package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// An origin may send allowedLaneCount lane weights ahead of its commits, and one more each second.
	allowedLaneCount = 3
	// maxDebtLaneCount bounds the time for which an origin is left unread.
	maxDebtLaneCount = allowedLaneCount + 2
	// creditFactor is what a committed batch repays, relative to its weight. The surplus covers resends.
	creditFactor = 2

	// A correct origin sends one partly filled batch per interval, and any other weighs minFullWeight on
	// average. Each light batch takes lightBatchPercent of an interval to pay for, which leaves a surplus.
	minFullWeight     = targetBatchWeight / 2
	lightBatchPercent = 80
	// savedTimeouts is how far an origin may run ahead of that, for the backlog of a stalled link.
	savedTimeouts = 4
)

// receiveBudget compares what an origin has sent with what its lane has committed. A correct origin
// sends each batch about once, so only batches that are never ordered accumulate debt.
type receiveBudget struct {
	// debt is in lane weights. It is negative while commits are ahead, and moves towards 0 by 1 per second.
	debt      float64
	updatedAt time.Duration
	// paidUntil is when the origin will have paid for its light batches, whether or not they are ordered.
	paidUntil time.Duration
}

// chargeBatch charges origin for the weight of a received batch, and for its fixed cost if it is light.
func (p *Pool) chargeBatch(origin protocol.MemberID, weight int) {
	p.chargeOrigin(origin, weight)
	budget := &p.lanes[origin].budget
	// A replica that lengthens its own interval cannot expect the same of its peers.
	interval := min(p.Tuning.BatchInterval, environment.NewDefaultTuning(len(p.lanes)).BatchInterval)
	cost := interval * lightBatchPercent / 100 * time.Duration(minFullWeight-weight) / minFullWeight
	budget.paidUntil = max(budget.paidUntil, p.Now()) + cost
	if p.hasTooManyLightBatches(origin) {
		p.lanes[origin].markOverflow(p.Now())
	}
}

func (p *Pool) hasTooManyLightBatches(origin protocol.MemberID) bool {
	return p.lanes[origin].budget.paidUntil > p.Now()+savedTimeouts*p.NetworkTimeout
}

// getUnorderedLimit returns the number of its unordered batches from which an origin seals only full
// ones, so that it can resend them all several times within the budget of its peers.
func (p *Pool) getUnorderedLimit() int {
	return int(savedTimeouts * p.NetworkTimeout / 4 / max(p.Tuning.BatchInterval, 1))
}

// chargeOrigin adds weight, which may be negative, to the debt of origin and returns the debt.
func (p *Pool) chargeOrigin(origin protocol.MemberID, weight int) float64 {
	budget, now := &p.lanes[origin].budget, p.Now()
	elapsed := (now - budget.updatedAt).Seconds()
	budget.debt -= max(-elapsed, min(elapsed, budget.debt))
	budget.debt = max(-4*maxDebtLaneCount, min(maxDebtLaneCount, budget.debt+float64(weight)/float64(p.GetLaneWeight())))
	budget.updatedAt = now
	return budget.debt
}

// IsOverBudget reports whether the next batch of origin should be left unread for now.
func (p *Pool) IsOverBudget(origin protocol.MemberID) bool {
	return p.chargeOrigin(origin, 0) > allowedLaneCount || p.hasTooManyLightBatches(origin)
}

// hasOverflowed reports whether the lane has exceeded a limit within two timeouts. Its origin then
// ignores its quota or this replica is behind, and the leader is to blame for neither.
func (p *Pool) hasOverflowed(l *lane) bool {
	return l.overflowedAt > 0 && p.Now()-l.overflowedAt < 2*p.Timeout
}
