// Package pacemaker decides when to suspect a view, and forms timeout certificates. It is deterministic
// and performs no I/O.
package pacemaker

import (
	"cmp"
	"slices"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/consensus"
	"mirova.example/viewsync/internal/core/environment"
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
	placement *peers.Placement

	// suspects holds each voter's highest SUSPECT until it expires. renewedAt is when its last copy arrived or, for
	// this replica's, when a reason last held.
	suspects  *protocol.Collector[*protocol.Suspect]
	renewedAt []peers.QuorumTime
	ownReason reason
	// lastLeftView is the highest view that this replica had left in the previous epoch.
	lastLeftView  protocol.View
	hasChanged    bool
	isHandoverDue bool

	// view was entered at enteredAt, possibly in an earlier epoch, and observed describes it at judgedAt.
	view                protocol.View
	enteredAt, judgedAt peers.QuorumTime
	observed            observation
	pending             sample
	extension           extension
	// createdAt is the start of the epoch.
	createdAt peers.QuorumTime
}

// New returns the pacemaker of engine, which was built from config and has entered a view.
func New(config consensus.Config, placement *peers.Placement, engine *consensus.Engine) *Pacemaker {
	clock := config.Peers.QuorumClock()
	return &Pacemaker{
		runtime: config.Runtime, identity: config.Identity, committee: config.Identity.Committee, tuning: config.Tuning,
		peers: config.Peers, clock: clock, verifier: config.Verifier, chain: config.Chain, engine: engine, placement: placement,
		suspects: protocol.NewCollector[*protocol.Suspect](config.Identity.Committee), view: engine.GetEnteredView(),
		enteredAt: clock.Now(), judgedAt: clock.Now(), createdAt: clock.Now(),
		renewedAt: make([]peers.QuorumTime, config.Identity.Committee.MemberCount()),
	}
}

// HandleSuspect keeps a peer's highest SUSPECT.
func (p *Pacemaker) HandleSuspect(from protocol.MemberID, suspect *protocol.Suspect) {
	if !p.verifier.IsSignedBySender(from, suspect) || suspect.View < p.engine.GetEnteredView() {
		return
	}
	if p.renewedAt[from] = p.clock.Now(); !p.hasSuspected(from, suspect.View) {
		// Raising a SUSPECT that already covers the entered view matters only once f+1 replicas suspect it.
		p.hasChanged = p.hasChanged || !p.hasSuspected(from, p.view) || p.hasSuspected(p.identity.Self, p.view)
		p.suspects.Put(suspect)
	}
}

func (p *Pacemaker) hasSuspected(replica protocol.MemberID, view protocol.View) bool {
	return p.suspects.Get(replica) != nil && p.suspects.Get(replica).View >= view
}

func (p *Pacemaker) suspectView(view protocol.View, cause reason) {
	if p.renewedAt[p.identity.Self] = p.clock.Now(); p.hasSuspected(p.identity.Self, view) || !p.identity.IsVoter() {
		return
	}
	p.runtime.Mark("suspect_" + string(cause))
	p.runtime.Logger.Info("suspecting view", "view", view, "leader", p.committee.Leader(view), "reason", cause,
		"timeout", p.observed.Timeout, "age", p.observed.Age, "leader_wait", p.observed.LeaderWait, "score", p.observed.Score,
		"silence", p.observed.Silence, "urgent", p.observed.IsUrgent, "queue_allowance", p.observed.QueueAllowance,
		"clock_speed", p.peers.Timing().GetClockSpeed())
	p.suspects.Put(p.identity.NewSuspect(view))
	p.hasChanged, p.ownReason = true, cause
	p.runtime.Broadcast(p.suspects.Get(p.identity.Self))
}

// GetOwnSuspect returns this replica's SUSPECT unless it is obsolete.
func (p *Pacemaker) GetOwnSuspect() *protocol.Suspect {
	if p.hasSuspected(p.identity.Self, p.engine.GetEnteredView()) {
		return p.suspects.Get(p.identity.Self)
	}
	return nil
}

// BeginShutdown makes this replica hand over the next view that it leads. It does so once, because
// replicas that all stop together would otherwise pass leadership around until they exit.
func (p *Pacemaker) BeginShutdown() { p.isHandoverDue = true }

// Advance applies the rules that need no timer.
func (p *Pacemaker) Advance() {
	if view := p.engine.GetEnteredView(); view != p.view {
		p.enterView(view)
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
	if p.hasChanged {
		p.countSuspects()
	}
}

// countSuspects joins the (f+1)-th highest SUSPECT and certifies the quorum-th highest.
func (p *Pacemaker) countSuspects() {
	var current []*protocol.Suspect
	for p.hasChanged {
		p.hasChanged = false
		current = p.suspects.Select(p.committee.WeakQuorum(), func(suspect *protocol.Suspect) bool { return suspect.View >= p.view })
		if current == nil {
			return
		}
		slices.SortStableFunc(current, func(a, b *protocol.Suspect) int { return cmp.Compare(b.View, a.View) })
		// This replica's own SUSPECT and those of f faulty voters must not renew each other.
		if p.engine.MayVote() && (len(current) > p.committee.WeakQuorum() || !p.hasSuspected(p.identity.Self, p.view)) {
			p.suspectView(current[p.committee.MaxFaulty()].View, reasonJoined)
		}
	}
	if len(current) < p.committee.Quorum() {
		return
	}
	current = current[:p.committee.Quorum()]
	certificate := &protocol.TimeoutCertificate{View: current[len(current)-1].View}
	slices.SortFunc(current, func(a, b *protocol.Suspect) int { return cmp.Compare(a.Signer, b.Signer) })
	for _, suspect := range current {
		certificate.Suspects = append(certificate.Suspects, *suspect)
	}
	peers.VerifySelection(p.verifier, p.suspects, current, func(areValid bool) {
		if p.hasChanged = true; areValid {
			p.engine.LeaveView(certificate)
		}
	})
}

// skipUnreachableLeaders suspects, at once, up to f consecutive views whose leaders are unreachable.
// An entered view that is not installed was entered by a timeout certificate or an epoch proof.
func (p *Pacemaker) skipUnreachableLeaders() {
	if p.view == 0 || p.engine.IsViewInstalled() || !p.engine.MayVote() || !p.peers.IsQuorumReachable() {
		return
	}
	count := 0
	for ; count < p.committee.MaxFaulty(); count++ {
		leader := p.committee.Leader(p.view + protocol.View(count))
		peer := p.peers.GetPeer(leader)
		isSilent := !p.tuning.FreezeViewTimers && p.peers.GetWait(peer.HeardAt) > p.GetTimeout()*turnPercent/100
		if leader == p.identity.Self || !peer.IsDown && !isSilent {
			break
		}
	}
	if count > 0 {
		p.suspectView(p.view+protocol.View(count-1), reasonUnresponsive)
	}
}
