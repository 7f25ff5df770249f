package pacemaker

import "mirova.example/viewsync/internal/core/peers"

// successorTimeouts is for how many base timeouts a leader that gave up its view shows that leading may degrade its successor.
const successorTimeouts = 600

// checkOwnHealth hands over the view of a leader that is isolated or degraded. A leader applies no other timeout to
// itself, because its SUSPECT ends its view, which one replica's deadline must not do.
func (p *Pacemaker) checkOwnHealth() {
	quorumHeardAt := max(p.peers.GetQuorumHeardAt(), p.engine.GetEnteredAt())
	isIsolated := p.observed.exceedsLimit(p.scaleDuration(p.runtime.Now()-quorumHeardAt), deadlinePercent)
	isDegraded := p.peers.GetDegradedDuration() > p.committee.BaseTimeout && !p.mayBeDegradedByLeading()
	if isIsolated || isDegraded {
		p.suspectView(p.view, reasonHandover)
	}
}

// mayBeDegradedByLeading reports whether the leader's own work may explain its degradation, which would then recur at every
// successor. That needs evidence that other leaders have done no better. See journal/bugs/r1304-saturated-cores.md.
func (p *Pacemaker) mayBeDegradedByLeading() bool {
	viewAge := p.runtime.Now() - p.engine.GetEnteredAt()
	hasEvidence := p.getViewDoublings() > 0 || p.hasPredecessorGivenUp && viewAge < successorTimeouts*p.committee.BaseTimeout
	// Saturated cores delay log writes too, and a lossy or thin link does not.
	mayCoresBeSaturated := p.peers.IsDegradedByWrites() && p.peers.Timing().OwnWriteDelay() < peers.StallThreshold
	return hasEvidence && mayCoresBeSaturated && p.peers.GetDegradedDuration() < viewAge
}
