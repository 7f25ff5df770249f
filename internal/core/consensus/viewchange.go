package consensus

import (
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// enterView stops voting below view.
func (e *Engine) enterView(view protocol.View) {
	e.votes.EnterView(view)
	e.view = viewState{
		enteredAt: e.runtime.Now(), hasNewClaims: true,
		proposals: map[protocol.Sequence]*proposedBlock{}, tallies: map[tallyKey]*tally{},
	}
	e.clock.RecordPrepare(e.getViewRank())
	e.view.selector = e.onViewEntered(view)
	e.persistVotes(nil)
}

// HandleTimeoutCertificate verifies and applies a certificate that ends the entered view.
func (e *Engine) HandleTimeoutCertificate(from protocol.MemberID, certificate *protocol.TimeoutCertificate) {
	if certificate.View >= e.votes.EnteredView() {
		e.verifier.Verify(from, func() error { return e.committee.VerifyTimeoutCertificate(certificate) }, func() { e.LeaveView(certificate) })
	}
}

// LeaveView applies a verified timeout certificate.
func (e *Engine) LeaveView(certificate *protocol.TimeoutCertificate) {
	if certificate.View < e.votes.EnteredView() {
		return
	}
	e.runtime.Mark("view_left")
	e.runtime.Logger.Info("a quorum suspects the view", "view", certificate.View, "next_leader", e.committee.Leader(certificate.View+1))
	e.timeoutCertificate = certificate
	e.log.SetEpochRegister(groupcommit.RegisterTimeoutCertificate, e.committee.Epoch, certificate)
	e.persistHighest()
	e.enterView(certificate.View + 1)
}

// sendViewChange claims the highest certificate in memory, which includes any that is still queued
// for writing. Retransmit clears view.viewChange to have it sent again.
func (e *Engine) sendViewChange() {
	if e.view.viewChange != nil || !e.view.isDurable || e.votes.EnteredView() == 0 {
		return
	}
	e.view.viewChange = e.identity.NewViewChange(e.votes.EnteredView(), e.highest)
	e.broadcastViewChange()
	e.HandleViewChange(e.identity.Self, e.view.viewChange)
	if !e.IsLeader() {
		e.runtime.Send(e.GetLeader(), e.view.viewChange)
	}
}

// HandleViewChange keeps a peer's latest claim. Signatures are checked only when a quorum has claimed the entered view.
func (e *Engine) HandleViewChange(from protocol.MemberID, message *protocol.ViewChange) {
	claim := &message.Claim
	if e.verifier.IsSignedBySender(from, claim) && claim.View >= e.votes.EnteredView() && claim.Highest.View < claim.View {
		e.viewChanges[from] = message
		e.claims.Put(claim)
		e.view.hasNewClaims = e.view.hasNewClaims || claim.View == e.votes.EnteredView()
	}
}

// mayStartView reports whether this replica may send the NEW-VIEW of view now. That holds at most once for a view.
func (e *Engine) mayStartView(view protocol.View) bool {
	isAwaitingNewView := view == e.votes.EnteredView() && !e.IsViewInstalled()
	return isAwaitingNewView && e.view.isDurable && e.IsLeader() && e.CanLead()
}

// buildNewView builds the NEW-VIEW of the entered view, or a follower's draft of it, once a quorum's claims and the
// highest certificate are valid. A claim that fails is dropped, and the rest are tried again.
func (e *Engine) buildNewView() {
	view := e.votes.EnteredView()
	isNeeded := e.mayStartView(view) || e.needsDraft(view)
	if !isNeeded || !e.view.hasNewClaims || e.view.isBuildingNewView {
		return
	}
	e.view.hasNewClaims = false
	quorum := e.committee.Quorum()
	claims := e.claims.Select(quorum, func(claim *protocol.Claim) bool { return claim.View == view && !e.verifier.IsQuarantined(claim.Signer) })
	if claims == nil {
		return
	}
	highest := e.viewChanges[slices.MaxFunc(claims, func(a, b *protocol.Claim) int { return a.Highest.Compare(b.Highest) }).Signer]
	e.view.isBuildingNewView = true
	endAttempt := func(shouldRetry bool) {
		if e.votes.EnteredView() == view {
			e.view.isBuildingNewView = false
		}
		// The claims of a later view could not be selected during this attempt.
		e.view.hasNewClaims = e.view.hasNewClaims || shouldRetry || e.votes.EnteredView() != view
	}
	var err error
	e.runtime.Submit(environment.QueueVerify, func() { err = e.committee.VerifyCertifiedBlock(&highest.Highest) }, func() {
		if err != nil {
			e.runtime.Mark("claim_without_certificate")
			e.verifier.Quarantine(highest.Claim.Signer, err)
			e.claims.Remove(&highest.Claim)
			endAttempt(true)
			return
		}
		claims = slices.DeleteFunc(claims, func(claim *protocol.Claim) bool { return claim.IsVoidedBy(e.committee.GetHeader(highest.Highest)) })
		if len(claims) < quorum {
			e.runtime.Mark("claim_voided")
			endAttempt(false)
			return
		}
		peers.VerifySelection(e.verifier, e.claims, claims[:quorum], func(areValid bool) {
			endAttempt(!areValid)
			if areValid {
				e.completeNewView(view, claims[:quorum], highest.Highest)
			}
		})
	})
}

// completeNewView takes a verified quorum of claims for view, and their anchor.
func (e *Engine) completeNewView(view protocol.View, claims []*protocol.Claim, anchor protocol.CertifiedBlock) {
	values := make([]protocol.Claim, len(claims))
	for index, claim := range claims {
		values[index] = *claim
	}
	switch {
	case e.mayStartView(view):
		e.startView(e.identity.NewNewView(view, values, anchor))
	case e.needsDraft(view):
		e.view.slowQuorum.draft = e.identity.NewNewView(view, values, anchor)
	}
}

func (e *Engine) startView(newView *protocol.NewView) {
	e.runtime.Broadcast(newView)
	e.installView(newView)
	e.view.lastProposed = e.committee.GetHeader(newView.Anchor)
}

// HandleNewView verifies and installs a NEW-VIEW from any peer. The view's leader also takes a follower's draft.
func (e *Engine) HandleNewView(from protocol.MemberID, newView *protocol.NewView) {
	isDraft := newView.Signer == from && e.committee.Leader(newView.View) == e.identity.Self
	switch {
	case isDraft:
		e.handleDraft(from, newView)
	case newView.View > e.GetInstalledView():
		e.verifier.Verify(from, func() error { return e.committee.VerifyNewView(newView) }, func() { e.installView(newView) })
	}
}

// installView is the only function that changes the installed view. newView is verified. A view below
// the entered one is installed too, but this replica does not vote in it.
func (e *Engine) installView(newView *protocol.NewView) {
	if newView.View <= e.GetInstalledView() {
		return
	}
	e.runtime.Mark("view_installed")
	e.runtime.Logger.Info("view installed", "view", newView.View, "leader", newView.Signer, "anchor", newView.Anchor.ID().Sequence)
	e.newView = newView
	e.log.SetEpochRegister(groupcommit.RegisterNewView, e.committee.Epoch, newView)
	if newView.View > e.votes.EnteredView() {
		e.runtime.Mark("view_discovered")
		e.firstLeadableView = newView.View + 1
		e.enterView(newView.View)
	}
	e.addCertifiedBlock(newView.Anchor)
}

// HandlePeerConnected repeats what the start of a view waits for. A new replica key ends its connections at
// the very moment at which the epoch's first view starts.
func (e *Engine) HandlePeerConnected(peer protocol.MemberID) {
	switch {
	case !e.IsViewInstalled() && peer == e.GetLeader():
		e.view.viewChange = nil
	case e.IsViewInstalled() && e.IsLeader() && e.runtime.Now()-e.view.enteredAt < e.timing.StatusInterval():
		e.runtime.Send(peer, e.newView)
	}
}
