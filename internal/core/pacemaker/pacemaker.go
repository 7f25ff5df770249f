// Package pacemaker decides when to suspect a view, and forms timeout certificates. It is deterministic and performs
// no I/O. docs/internals/timing.md explains its rules, and the scripts in testdata show each by an example.
package pacemaker

import (
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/consensus"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/mempool"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// Pacemaker is one epoch's suspicion state.
type Pacemaker struct {
	runtime   environment.Runtime
	identity  *protocol.Identity
	committee *protocol.Committee
	tuning    *environment.Tuning
	peers     *peers.Table
	clock     *peers.QuorumClock
	verifier  *peers.Verifier
	chain     *chain.Chain
	engine    *consensus.Engine
	lanes     *mempool.Lanes
	placement *peers.Placement

	// suspects holds each voter's highest SUSPECT until it expires. renewedAt is when its last copy arrived or, for
	// this replica's, when a reason last held.
	suspects  *protocol.Collector[*protocol.Suspect]
	renewedAt []peers.QuorumTime
	ownReason reason
	// isRecountDue is set when suspects or view has changed since the last count.
	isRecountDue bool
	// lastLeftView is the highest view that this replica had left in the previous epoch.
	lastLeftView  protocol.View
	isHandoverDue bool
	// hasPredecessorGivenUp is set if the leader of the previous view suspected that view itself.
	hasPredecessorGivenUp bool

	// view follows the engine's entered view at each Advance. It was entered at enteredAt, possibly in an earlier epoch.
	view           protocol.View
	enteredAt      peers.QuorumTime
	epochStartedAt peers.QuorumTime
	// observed describes view at observedAt, which trails the clock while this replica lacks certified blocks.
	// observedAt moves to nextSample once the blocks of that sample have committed.
	observed   observation
	observedAt peers.QuorumTime
	nextSample sample

	// backoff applies to the views that are multiples of extensionPeriod.
	backoff         backoff
	extensionPeriod protocol.View
	recoveries      recoveries
}

// New returns the pacemaker of engine, which was built from config and has entered a view.
func New(config consensus.Config, placement *peers.Placement, engine *consensus.Engine) *Pacemaker {
	committee := config.Identity.Committee
	clock := config.Peers.QuorumClock()
	return &Pacemaker{
		runtime:         config.Runtime,
		identity:        config.Identity,
		committee:       committee,
		tuning:          config.Tuning,
		peers:           config.Peers,
		clock:           clock,
		verifier:        config.Verifier,
		chain:           config.Chain,
		engine:          engine,
		lanes:           config.Lanes,
		placement:       placement,
		suspects:        protocol.NewCollector[*protocol.Suspect](committee),
		renewedAt:       make([]peers.QuorumTime, committee.MemberCount()),
		view:            engine.GetEnteredView(),
		enteredAt:       clock.Now(),
		epochStartedAt:  clock.Now(),
		observedAt:      clock.Now(),
		extensionPeriod: computeExtensionPeriod(committee),
		recoveries:      newRecoveries(),
	}
}

// InheritTimers continues the pacemaker of the previous epoch. An epoch starts in the view that proposed it, so this
// replica suspects again every view that it had left.
func (p *Pacemaker) InheritTimers(previous *Pacemaker) {
	p.backoff = previous.backoff
	p.recoveries = previous.recoveries
	// The engines share one vote record, so previous.engine already reports the view of the new epoch.
	hasLeftView := previous.view > p.view
	hasSameLeader := previous.view == p.view && previous.committee.Leader(p.view) == p.committee.Leader(p.view)
	switch {
	case hasLeftView && p.engine.MayVote():
		p.lastLeftView = previous.view - 1
		p.suspectView(p.lastLeftView, reasonJoined)
	case hasSameLeader:
		p.enteredAt = previous.enteredAt
		p.observed.Score = previous.observed.Score
	}
}

// BeginShutdown makes this replica hand over the next view that it leads. It does so once, because
// replicas that all stop together would otherwise pass leadership around until they exit.
func (p *Pacemaker) BeginShutdown() { p.isHandoverDue = true }

// IsLate reports whether a pending commit was late at the last tick, through the fault of any leader.
func (p *Pacemaker) IsLate() bool { return p.observed.exceedsLimit(p.observed.Age, latePercent) }

// Advance applies the rules that need no timer.
func (p *Pacemaker) Advance() {
	if p.engine.GetEnteredView() != p.view {
		p.enterView(p.engine.GetEnteredView())
	}
	leader := p.committee.Leader(p.view)
	switch {
	case p.engine.IsLeader():
		if p.isHandoverDue || !p.engine.CanLead() || p.chain.IsBehind() {
			p.isHandoverDue = false
			p.suspectView(p.view, reasonHandover)
		}
	case !p.engine.MayVote():
	case p.view == 0 || p.hasSuspected(leader, p.view):
		p.suspectView(p.view, reasonHandover)
	case p.engine.IsLeaderFaulty():
		p.suspectView(p.view, reasonFaulty)
	case p.peers.IsDownDuringContact(leader):
		p.suspectView(p.view, reasonUnresponsive)
	}
	if p.isRecountDue {
		p.countSuspects()
	}
}

// enterView counts the view that ends as failed if its leader was near a limit, since most voters join a SUSPECT
// before their own limit is reached.
func (p *Pacemaker) enterView(view protocol.View) {
	o := &p.observed
	hasFailed := o.exceedsLimit(o.LeaderWait, firstProposalPercent/2) || o.exceedsLimit(o.Score, scorePercent/2)
	if hasFailed {
		hasDoubled := p.backoff.recordFailedView(p.committee.MaxFaulty())
		if hasDoubled {
			p.runtime.Mark("timeout_doubled")
		}
		p.recordAbsences()
	}
	p.hasPredecessorGivenUp = p.view > 0 && p.hasSuspected(p.committee.Leader(p.view), p.view)
	p.view = view
	p.enteredAt = p.clock.Now()
	p.isRecountDue = true
	o.LeaderWait = 0
	o.Score = 0
	p.skipUnreachableLeaders()
}

// Tick applies the rules that depend on time. pendingSince is the start of the oldest pending commit, or 0.
// hasBatches says whether this replica holds unordered batches.
func (p *Pacemaker) Tick(pendingSince peers.QuorumTime, hasBatches bool) {
	p.Advance()
	p.isRecountDue = true
	p.skipUnreachableLeaders()
	p.updateRecoveries()
	p.updateObservation(pendingSince, hasBatches)
	p.applySlowQuorumPolicy()
	if p.engine.HasStaleProposal() {
		p.suspectView(p.view, reasonHandover)
	}
	if p.tuning.FreezeViewTimers || !p.engine.MayVote() || p.view == 0 {
		return
	}
	p.dropExpiredSuspects()
	p.checkPlacement()
	if p.engine.IsLeader() {
		p.checkOwnHealth()
		return
	}
	cause := checkLeaderTimeout(p.observed)
	if cause != "" && p.peers.IsQuorumReachable() {
		p.suspectView(p.view, cause)
	}
}

// checkPlacement suspects every view before the next one of a better placed leader. The leader only joins, because
// the others would respond to its SUSPECT by ending just this view.
func (p *Pacemaker) checkPlacement() {
	if !p.engine.IsViewInstalled() || !p.peers.IsQuorumReachable() {
		return
	}
	p.placement.Tick(p.view)
	candidate, found := p.placement.FindBetterLeader(p.view)
	if !found || p.engine.IsLeader() {
		return
	}
	view := p.view
	for p.committee.Leader(view+1) != candidate {
		view++
	}
	p.suspectView(view, reasonMisplaced)
}

// skipUnreachableLeaders suspects, at once, up to f consecutive views whose leaders are unreachable.
// An entered view that is not installed was entered by a timeout certificate or an epoch proof.
func (p *Pacemaker) skipUnreachableLeaders() {
	isChangingView := p.view > 0 && !p.engine.IsViewInstalled()
	if !isChangingView || !p.engine.MayVote() || !p.peers.IsQuorumReachable() {
		return
	}
	next := p.view
	for next < p.view+protocol.View(p.committee.MaxFaulty()) && p.isUnreachable(p.committee.Leader(next)) {
		next++
	}
	if next > p.view {
		p.suspectView(next-1, reasonUnresponsive)
	}
}

func (p *Pacemaker) isUnreachable(voter protocol.MemberID) bool {
	if voter == p.identity.Self {
		return false
	}
	peer := p.peers.GetPeer(voter)
	isSilent := p.scaleDuration(p.peers.GetWait(peer.HeardAt)) > p.getLeaderTimeout()*heartbeatPercent/100
	return peer.IsDown || isSilent && !p.tuning.FreezeViewTimers
}
