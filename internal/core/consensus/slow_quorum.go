package consensus

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A follower that sends its votes only to the leader cannot tell a slow quorum from a leader that withholds the
// certificate. In a view that allows for a slow quorum, voters therefore send their votes and claims to each other, and
// relay what the leader may have withheld. A statement that still finds no quorum shows that the quorum is slow.
// See journal/view-timeout-backoff.md.

// SlowQuorumPolicy is the pacemaker's decision for the entered view. Each view begins with the zero value.
type SlowQuorumPolicy struct {
	// HasBackoff is set if this replica extends any views, which need not include the entered one.
	HasBackoff bool
	// IsAllowed is set if this replica waits for a voter whose votes take seconds.
	IsAllowed bool
	// ObservesQuorum is set if the pacemaker uses GetQuorumWait. This replica then relays proposals and claims.
	ObservesQuorum bool
	// BroadcastsStatements is set if any voter may be waiting. This replica then sends its votes and claim to all.
	BroadcastsStatements bool
}

// slowQuorumState is the part of viewState that serves a SlowQuorumPolicy.
type slowQuorumState struct {
	policy SlowQuorumPolicy
	// draft is a NEW-VIEW that this follower has built from verified claims, or nil. It lacks only the leader's signature.
	draft *protocol.NewView
	// nextClaimAt and nextDraftAt limit the rate of the claim's broadcast and of the draft, which are large.
	nextClaimAt, nextDraftAt time.Duration
}

// SetSlowQuorumPolicy is called at each tick.
func (e *Engine) SetSlowQuorumPolicy(policy SlowQuorumPolicy) {
	e.view.slowQuorum.policy = policy
	// A leader would otherwise propose one empty block after the other, each certified too late to be the basis of a reading.
	e.clock.allowsSlowPrepares = policy.IsAllowed
	e.updateEarlyStaleLeaders(policy)
	switch {
	case !policy.ObservesQuorum:
	case e.IsViewInstalled():
		e.relayProposals()
	default:
		e.sendDraft()
	}
}

// GetQuorumWait returns for how long this replica's claim, or its votes for the lowest uncommitted block, have lacked
// a quorum. It returns 0 if the next step is the leader's, which includes the handover for a stale proposal.
func (e *Engine) GetQuorumWait() time.Duration {
	if !e.IsViewInstalled() {
		if e.view.slowQuorum.draft != nil {
			return 0
		}
		return e.runtime.Now() - e.view.enteredAt
	}
	entry := e.view.proposals[e.getWindowStart()+1]
	if entry == nil || entry.preparedAt == 0 || e.hasStaleProposalUpTo(e.votes.LastPrepared().Sequence) {
		return 0
	}
	return e.runtime.Now() - entry.preparedAt
}

// relayProposals broadcasts the proposals that this replica has prepared and no quorum has, because the leader may have
// sent them to only some voters.
func (e *Engine) relayProposals() {
	now := e.runtime.Now()
	for sequence := e.getWindowStart() + 1; ; sequence++ {
		entry := e.view.proposals[sequence]
		if entry == nil || entry.preparedAt == 0 {
			return
		}
		isDue := now >= max(entry.preparedAt+e.timing.StatusInterval(), entry.nextRelayAt)
		if isDue && !e.IsLeader() && e.advancesState(protocol.PhasePrepare, entry.Block.ID()) {
			e.runtime.Mark("proposal_relayed")
			e.runtime.Broadcast(entry.proposal, e.GetLeader())
			entry.nextRelayAt = now + e.timing.NetworkTimeout()
		}
	}
}

// broadcastViewChange sends this replica's VIEW-CHANGE to the followers, if the policy calls for that.
func (e *Engine) broadcastViewChange() {
	state := &e.view.slowQuorum
	if state.policy.BroadcastsStatements && e.runtime.Now() >= state.nextClaimAt {
		state.nextClaimAt = e.runtime.Now() + e.timing.NetworkTimeout()
		e.runtime.Broadcast(e.view.viewChange, e.GetLeader())
	}
}

// needsDraft reports whether this replica is a follower that has yet to build its draft for view.
func (e *Engine) needsDraft(view protocol.View) bool {
	state := &e.view.slowQuorum
	isFollower := view == e.votes.EnteredView() && !e.IsLeader() && e.mayVote()
	return isFollower && state.policy.ObservesQuorum && state.draft == nil
}

// sendDraft gives the leader the quorum of claims that ended this replica's wait, because a faulty voter may have sent
// its claim only to followers. The leader's own claim shows that it is ready for a draft: release v0.4.0, which would
// quarantine the sender, broadcasts no claim.
func (e *Engine) sendDraft() {
	state := &e.view.slowQuorum
	leaderClaim := e.claims.Get(e.GetLeader())
	isLeaderReady := leaderClaim != nil && leaderClaim.View == e.votes.EnteredView()
	if state.draft != nil && isLeaderReady && e.runtime.Now() >= state.nextDraftAt {
		state.nextDraftAt = e.runtime.Now() + e.timing.NetworkTimeout()
		e.runtime.Send(e.GetLeader(), state.draft)
	}
}

// handleDraft starts the entered view from the claims and the anchor of a follower's draft, if they are valid.
func (e *Engine) handleDraft(from protocol.MemberID, draft *protocol.NewView) {
	if !e.mayStartView(draft.View) {
		return
	}
	// The signature leaves this process only after the verification.
	newView := e.identity.NewNewView(draft.View, draft.Claims, draft.Anchor)
	e.verifier.Verify(from, func() error { return e.committee.VerifyNewView(newView) }, func() {
		if e.mayStartView(newView.View) {
			e.runtime.Mark("view_started_from_draft")
			e.startView(newView)
		}
	})
}
