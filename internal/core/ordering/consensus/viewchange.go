package consensus

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
)

// enterView stops voting below view.
func (e *Engine) enterView(view protocol.View) {
	e.votes.Entered = view
	e.view = viewState{
		enteredAt: e.Now(), hasNewClaims: true,
		proposals: map[protocol.Sequence]*Entry{}, tallies: map[tallyKey]*tally{},
	}
	e.pool.EnterView(view)
	e.persistVotes(nil)
}

// HandleTimeoutCertificate verifies and applies a certificate that ends the entered view.
func (e *Engine) HandleTimeoutCertificate(from protocol.MemberID, certificate *protocol.TimeoutCertificate) {
	if certificate.View >= e.votes.Entered {
		e.Verify(from, func() error { return e.Committee.VerifyTimeoutCertificate(certificate) }, func() { e.LeaveView(certificate) })
	}
}

// LeaveView applies a verified timeout certificate.
func (e *Engine) LeaveView(certificate *protocol.TimeoutCertificate) {
	if certificate.View < e.votes.Entered {
		return
	}
	e.Mark("view_left")
	e.Logger.Info("a quorum suspects the view", "view", certificate.View, "next_leader", e.Committee.Leader(certificate.View+1))
	e.timeoutCertificate = certificate
	e.log.SetRegister(groupcommit.RegisterTimeoutCertificate, certificate)
	e.persistHighest()
	e.enterView(certificate.View + 1)
}

// sendViewChange claims the highest certificate in memory, which includes any that is still queued
// for writing. Retransmit clears view.viewChange to have it sent again.
func (e *Engine) sendViewChange() {
	if e.view.viewChange != nil || !e.view.isDurable || e.votes.Entered == 0 {
		return
	}
	e.view.viewChange = e.NewViewChange(e.votes.Entered, e.highest)
	if e.IsLeader() {
		e.HandleViewChange(e.Self, e.view.viewChange)
	} else {
		e.Send(e.GetLeader(), e.view.viewChange)
	}
}

// HandleViewChange keeps a peer's latest claim for a view that this replica leads. Signatures are
// checked only when a quorum has claimed the entered view.
func (e *Engine) HandleViewChange(from protocol.MemberID, message *protocol.ViewChange) {
	claim := &message.Claim
	if claim.Signer != from {
		e.Quarantine(from, fmt.Errorf("VIEW-CHANGE is signed by replica %d", claim.Signer))
		return
	}
	if claim.View >= e.votes.Entered && e.Committee.Leader(claim.View) == e.Self && claim.Highest.View < claim.View {
		e.viewChanges[from] = message
		e.view.hasNewClaims = e.view.hasNewClaims || claim.View == e.votes.Entered
	}
}

// buildNewView starts the entered view once a quorum's claims and the highest certificate are valid.
// A claim that fails is dropped, and the rest are tried again.
func (e *Engine) buildNewView() {
	if !e.view.hasNewClaims || e.view.isBuildingNewView || !e.view.isDurable || !e.IsLeader() || !e.CanLead() {
		return
	}
	e.view.hasNewClaims = false
	view := e.votes.Entered
	var highest *protocol.ViewChange
	var claims []*protocol.Claim
	for _, message := range e.viewChanges {
		if message == nil || message.Claim.View != view || e.IsQuarantined(message.Claim.Signer) {
			continue
		}
		claims = append(claims, &message.Claim)
		if highest == nil || message.Claim.Highest.Compare(highest.Claim.Highest) > 0 {
			highest = message
		}
	}
	if len(claims) < e.Committee.Quorum() {
		return
	}
	e.view.isBuildingNewView = true
	// retryWithout ends this attempt and allows the next one.
	retryWithout := func(dropped ...*protocol.Claim) {
		for _, claim := range dropped {
			if message := e.viewChanges[claim.Signer]; message != nil && &message.Claim == claim {
				e.viewChanges[claim.Signer] = nil
			}
		}
		if e.votes.Entered == view {
			e.view.isBuildingNewView = false
			e.view.hasNewClaims = e.view.hasNewClaims || len(dropped) > 0
		}
	}
	var err error
	e.Submit(environment.QueueVerify, func() { err = e.Committee.VerifyCertifiedBlock(&highest.Highest) }, func() {
		if err != nil {
			e.Mark("claim_without_certificate")
			e.Quarantine(highest.Claim.Signer, err)
			retryWithout(&highest.Claim)
			return
		}
		claims = slices.DeleteFunc(claims, func(claim *protocol.Claim) bool { return claim.IsVoidedBy(e.Committee.GetHeader(highest.Highest)) })
		if len(claims) < e.Committee.Quorum() {
			e.Mark("claim_voided")
			retryWithout()
			return
		}
		claims = claims[:e.Committee.Quorum()]
		environment.VerifySet(e.Context, claims, func(invalid []*protocol.Claim) {
			if retryWithout(invalid...); len(invalid) == 0 && e.votes.Entered == view && e.CanLead() {
				e.startView(claims, highest.Highest)
			}
		})
	})
}

func (e *Engine) startView(claims []*protocol.Claim, anchor protocol.CertifiedBlock) {
	values := make([]protocol.Claim, len(claims))
	for index, claim := range claims {
		values[index] = *claim
	}
	newView := e.NewNewView(e.votes.Entered, values, anchor)
	e.Broadcast(newView)
	e.installView(newView)
	e.view.lastProposed = e.Committee.GetHeader(anchor)
}

// HandleNewView verifies and installs a NEW-VIEW from any peer.
func (e *Engine) HandleNewView(from protocol.MemberID, newView *protocol.NewView) {
	if newView.View > e.GetInstalledView() {
		e.Verify(from, func() error { return e.Committee.VerifyNewView(newView) }, func() { e.installView(newView) })
	}
}

// installView is the only function that changes the installed view. newView is verified. A view below
// the entered one is installed too, but this replica does not vote in it.
func (e *Engine) installView(newView *protocol.NewView) {
	if newView.View <= e.GetInstalledView() {
		return
	}
	e.Mark("view_installed")
	e.Logger.Info("view installed", "view", newView.View, "leader", newView.Signer, "anchor", newView.Anchor.ID().Sequence)
	e.newView = newView
	e.log.SetRegister(groupcommit.RegisterNewView, newView)
	if newView.View > e.votes.Entered {
		e.Mark("view_discovered")
		e.firstLeadableView = newView.View + 1
		e.enterView(newView.View)
	}
	e.pool.RepeatAcknowledgments()
	e.addCertifiedBlock(newView.Anchor)
}
