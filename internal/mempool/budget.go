package mempool

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// An origin may send allowedLaneCount lane weights ahead of its commits, and one more each second.
	allowedLaneCount = 3
	// maxDebtLaneCount bounds the time for which an origin is left unread.
	maxDebtLaneCount = allowedLaneCount + 2
	// creditFactor is what a committed batch repays, relative to its weight. The surplus covers resends.
	creditFactor = 2
)

// receiveBudget compares what an origin has sent with what its lane has committed. A correct origin
// sends each batch about once, so only batches that are never ordered accumulate debt.
type receiveBudget struct {
	// debt is in lane weights. It is negative while commits are ahead, and moves towards 0 by 1 per second.
	debt      float64
	updatedAt time.Duration
}

// chargeOrigin adds weight, which may be negative, to the debt of origin and returns the debt.
func (p *Pool) chargeOrigin(origin protocol.ReplicaID, weight int) float64 {
	budget, now := &p.lanes[origin].budget, p.Now()
	elapsed := (now - budget.updatedAt).Seconds()
	budget.debt -= max(-elapsed, min(elapsed, budget.debt))
	budget.debt = max(-4*maxDebtLaneCount, min(maxDebtLaneCount, budget.debt+float64(weight)/float64(p.GetLaneWeight())))
	budget.updatedAt = now
	return budget.debt
}

// IsOverBudget reports whether the next batch of origin should be left unread for now.
func (p *Pool) IsOverBudget(origin protocol.ReplicaID) bool {
	return p.chargeOrigin(origin, 0) > allowedLaneCount
}

// hasOverflowed reports whether the lane has evicted a batch within two timeouts. Its origin then
// ignores its quota or this replica is behind, and the leader is to blame for neither.
func (p *Pool) hasOverflowed(l *lane) bool {
	return l.overflowedAt > 0 && p.Now()-l.overflowedAt < 2*p.Timeout
}
