package pacemaker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/protocol"
)

// writesPerCommit counts the log writes that a batch waits for: two for its block and two for the
// blocks before it.
const writesPerCommit = 4

const reasonOverdue = "request_overdue"

// roundTripsPerCommit counts the round trips from a batch to its commit certificate.
const roundTripsPerCommit = 4

// Suspicion decides when to sign SUSPECT and forms timeout certificates.
type Suspicion struct {
	*environment.Context
	engine  *consensus.Engine
	pool    *mempool.Pool
	peers   *Peers
	timeout timeoutPolicy

	// suspects holds each replica's highest SUSPECT. Signatures are checked only for a certificate.
	suspects      []*protocol.Suspect
	hasChanged    bool
	isVerifying   bool
	isHandoverDue bool

	// view is the entered view that the fields below describe.
	view      protocol.View
	hasFailed bool
	expiry    *expiry
}

// expiry is a deadline that expired while this replica may have been behind.
type expiry struct {
	waitingSince time.Duration
	certified    protocol.Sequence
}

// NewSuspicion returns the suspicion state of a starting replica.
func NewSuspicion(engine *consensus.Engine, pool *mempool.Pool, peers *Peers) *Suspicion {
	return &Suspicion{
		Context: engine.Context, engine: engine, pool: pool, peers: peers,
		timeout:  timeoutPolicy{Context: engine.Context},
		suspects: make([]*protocol.Suspect, engine.Committee.MemberCount()), view: engine.GetEnteredView(),
	}
}

// HandleSuspect keeps a peer's highest SUSPECT.
func (s *Suspicion) HandleSuspect(from protocol.MemberID, suspect *protocol.Suspect) {
	if suspect.Signer != from {
		s.Quarantine(from, fmt.Errorf("SUSPECT is signed by replica %d", suspect.Signer))
		return
	}
	if suspect.View >= s.engine.GetEnteredView() && !s.hasSuspected(from, suspect.View) {
		// Raising a SUSPECT that already covers the entered view matters only once f+1 replicas suspect it.
		s.hasChanged = s.hasChanged || !s.hasSuspected(from, s.view) || s.hasSuspected(s.Self, s.view)
		s.suspects[from] = suspect
	}
}

func (s *Suspicion) hasSuspected(replica protocol.MemberID, view protocol.View) bool {
	return s.suspects[replica] != nil && s.suspects[replica].View >= view
}

func (s *Suspicion) suspectView(view protocol.View, reason string) {
	if s.hasSuspected(s.Self, view) {
		return
	}
	s.Mark("suspect_" + reason)
	s.Logger.Info("suspecting view", "view", view, "leader", s.Committee.Leader(view), "reason", reason,
		"write_delay", s.WriteDelay, "recent_weight", s.pool.GetRecentWeight())
	s.suspects[s.Self], s.hasChanged = s.NewSuspect(view), true
	s.Broadcast(s.suspects[s.Self])
}

// GetOwnSuspect returns this replica's SUSPECT unless it is obsolete.
func (s *Suspicion) GetOwnSuspect() *protocol.Suspect {
	if s.hasSuspected(s.Self, s.engine.GetEnteredView()) {
		return s.suspects[s.Self]
	}
	return nil
}

// BeginShutdown makes this replica hand over the next view that it leads. It does so once, because
// replicas that all stop together would otherwise pass leadership around until they exit.
func (s *Suspicion) BeginShutdown() { s.isHandoverDue = true }

// Advance applies the rules that need no timer.
func (s *Suspicion) Advance() {
	if view := s.engine.GetEnteredView(); view != s.view {
		s.view, s.hasFailed, s.expiry, s.hasChanged = view, false, nil, true
		s.skipUnreachableLeaders()
	}
	leader := s.Committee.Leader(s.view)
	switch {
	case s.engine.IsLeader():
		if s.isHandoverDue || !s.engine.CanLead() || s.engine.Chain.IsBehind() {
			s.isHandoverDue = false
			s.suspectView(s.view, "handover")
		}
	case !s.engine.IsEnabled():
	case s.view == 0:
		s.suspectView(s.view, "genesis")
	case s.hasSuspected(leader, s.view):
		s.suspectView(s.view, "leader_handed_over")
	case s.engine.IsLeaderFaulty():
		s.suspectView(s.view, "leader_faulty")
	case s.peers.List[leader].IsDown && s.peers.HearsQuorum():
		s.suspectView(s.view, "leader_down")
	}
	if s.hasChanged && !s.isVerifying {
		s.countSuspects()
	}
}

// countSuspects joins the (f+1)-th highest SUSPECT and certifies the quorum-th highest.
func (s *Suspicion) countSuspects() {
	var current []*protocol.Suspect
	for s.hasChanged {
		s.hasChanged, current = false, current[:0]
		for _, suspect := range s.suspects {
			if suspect != nil && suspect.View >= s.view {
				current = append(current, suspect)
			}
		}
		if len(current) < s.Committee.WeakQuorum() {
			return
		}
		slices.SortStableFunc(current, func(a, b *protocol.Suspect) int { return cmp.Compare(b.View, a.View) })
		if s.engine.IsEnabled() {
			s.suspectView(current[s.Committee.MaxFaulty()].View, "joined")
		}
	}
	if len(current) < s.Committee.Quorum() {
		return
	}
	current = current[:s.Committee.Quorum()]
	certificate := &protocol.TimeoutCertificate{View: current[len(current)-1].View}
	slices.SortFunc(current, func(a, b *protocol.Suspect) int { return cmp.Compare(a.Signer, b.Signer) })
	for _, suspect := range current {
		certificate.Suspects = append(certificate.Suspects, *suspect)
	}
	s.isVerifying = true
	environment.VerifySet(s.Context, current, func(invalid []*protocol.Suspect) {
		s.isVerifying, s.hasChanged = false, true
		for _, suspect := range invalid {
			s.suspects[suspect.Signer] = nil
		}
		if len(invalid) == 0 {
			s.engine.LeaveView(certificate)
		}
	})
}

// skipUnreachableLeaders suspects, at once, up to f consecutive views whose leaders are unreachable.
// An entered view that is not installed was entered by a timeout certificate.
func (s *Suspicion) skipUnreachableLeaders() {
	if s.view == 0 || s.engine.IsViewInstalled() || !s.engine.IsEnabled() || !s.peers.HearsQuorum() {
		return
	}
	count := 0
	for ; count < s.Committee.MaxFaulty(); count++ {
		leader := s.Committee.Leader(s.view + protocol.View(count))
		peer := &s.peers.List[leader]
		isSilent := !s.Tuning.FreezeViewTimers && s.peers.getWait(peer.HeardAt) > s.Timeout*3/5
		if leader == s.Self || !peer.IsDown && !isSilent {
			break
		}
	}
	if count > 0 {
		s.suspectView(s.view+protocol.View(count-1), "leader_unreachable")
	}
}

// Tick checks the deadlines.
func (s *Suspicion) Tick() {
	s.Advance()
	s.hasChanged = true
	s.skipUnreachableLeaders()
	waitingSince, reason := s.getOldestWait()
	// A leader is not blamed for the time that a quorum's disks or links would have needed.
	wait := s.peers.getWait(waitingSince) - writesPerCommit*s.WriteDelay - roundTripsPerCommit*s.peers.surge
	s.timeout.update(wait)
	if reason == reasonOverdue && s.pool.IsBusy() {
		// A flood lengthens every queue, and a view change would only add to the backlog.
		wait -= s.Timeout
	}
	if s.Tuning.FreezeViewTimers || !s.engine.IsEnabled() || s.view == 0 {
		return
	}
	if !s.peers.HearsQuorum() {
		if s.engine.IsLeader() && s.Now()-max(s.peers.quorumHeardAt, s.engine.GetEnteredAt()) > s.Timeout {
			s.suspectView(s.view, "leader_lost_quorum")
		}
		return
	}
	if leader := s.Committee.Leader(s.view); leader != s.Self &&
		s.peers.getWait(max(s.peers.List[leader].HeardAt, s.engine.GetEnteredAt())) > s.Timeout {
		s.suspectView(s.view, "leader_silent")
	}
	if s.pool.IsThrottled() && !s.engine.IsLeader() {
		s.suspectView(s.view, "leader_throttles")
	}
	if s.expiry != nil && (waitingSince > s.expiry.waitingSince || wait <= s.Timeout) {
		s.expiry = nil
	}
	if s.expiry == nil && wait > s.Timeout {
		s.expiry = &expiry{waitingSince: waitingSince, certified: s.engine.Chain.GetCertifiedID().Sequence}
	}
	viewAge := s.peers.getWait(s.engine.GetEnteredAt())
	if s.expiry != nil && s.engine.Chain.Tip.Sequence >= s.expiry.certified {
		// A leader's SUSPECT ends its view, which one replica's deadline must not do.
		if !s.engine.IsLeader() {
			s.suspectView(s.view, reason)
		}
		if !s.hasFailed && viewAge <= timeoutsUntilSuccess*s.Timeout {
			s.timeout.recordFailedView()
		}
		s.hasFailed = true
	}
	if !s.hasFailed && viewAge > timeoutsUntilSuccess*s.Timeout {
		s.timeout.failedViewCount = 0
	}
}

// getOldestWait returns since when the leader has owed progress, which is now if it owes none.
func (s *Suspicion) getOldestWait() (since time.Duration, reason string) {
	if s.engine.Chain.GetDecidedID().View < s.view {
		return s.engine.GetEnteredAt(), "view_not_started"
	}
	if since, found := s.pool.GetOldestReport(); found {
		return since, reasonOverdue
	}
	return s.Now(), ""
}
