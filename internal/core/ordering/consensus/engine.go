package consensus

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// votes is the part of the safety state that changes with every vote.
type votes struct {
	// Entered is the lowest view in which this replica may still vote.
	Entered protocol.View
	// LastPrepared is the last block for which it signed PREPARE.
	LastPrepared protocol.BlockID
	// IsLost is set from the discovery that votes were forgotten until a recovery block commits.
	IsLost  bool
	Counter protocol.Counter
}

// Code implements protocol.Codable.
func (v *votes) Code(c *protocol.Codec) {
	protocol.Uint64(c, &v.Entered)
	v.LastPrepared.Code(c)
	c.Bool(&v.IsLost)
	v.Counter.Code(c)
}

// Engine is one replica's part in ordering and view change.
type Engine struct {
	*environment.Context
	Chain *Chain
	pool  *mempool.Pool
	log   *groupcommit.Queue

	votes          votes
	durableCounter protocol.Counter
	// isEnabled is set once this process may sign votes, claims and proposals.
	isEnabled bool

	// newView is the NEW-VIEW of the installed view; nil in view 0.
	newView            *protocol.NewView
	timeoutCertificate *protocol.TimeoutCertificate
	// highestCertificate is the highest verified certificate of either phase, or nil. highest is the
	// highest one whose header is known too.
	highestCertificate *protocol.Certificate
	highest            protocol.CertifiedBlock

	view viewState
	// firstLeadableView excludes the views that an earlier process may have started.
	firstLeadableView protocol.View
	// viewChanges holds each replica's latest VIEW-CHANGE for a view that this replica leads.
	viewChanges []*protocol.ViewChange
	evidence    evidenceList
	blockPacer  *environment.Pacer
	// blockLatency is the time from a proposal to its commit certificate.
	blockLatency environment.Latency
	// nextCheckpointAt is the time until which this replica, as a leader, may defer checkpoints.
	nextCheckpointAt time.Duration
}

// viewState is the volatile state of the entered view.
type viewState struct {
	enteredAt time.Duration
	// isDurable is set once the log holds the promise not to vote in earlier views.
	isDurable bool
	proposals map[protocol.Sequence]*Entry
	tallies   map[tallyKey]*tally
	// lastPrepare and lastCommit are the last votes sent, and lastCommitted the last block for which a
	// COMMIT was queued.
	lastPrepare   *protocol.Vote
	lastCommit    *protocol.Vote
	lastCommitted protocol.Sequence
	// stalledAt is the decided sequence at the last retransmission check.
	stalledAt protocol.Sequence
	// viewChange is this replica's own, once sent.
	viewChange *protocol.ViewChange
	// hasNewClaims is set when viewChanges changed since the last attempt to build a NEW-VIEW.
	hasNewClaims      bool
	isBuildingNewView bool
	// lastProposed is the parent of the next proposal; nil unless this process started the view.
	lastProposed *protocol.Block
	// isLeaderFaulty is set by an invalid or equivocating proposal.
	isLeaderFaulty bool
}

// NewEngine restores the safety state from recovery.
func NewEngine(chain *Chain, log *groupcommit.Queue, recovery *storage.Recovery) (*Engine, error) {
	e := &Engine{
		Context: chain.Context, Chain: chain, pool: chain.pool, log: log,
		viewChanges: make([]*protocol.ViewChange, chain.Committee.MemberCount()), blockPacer: chain.NewPacer(),
	}
	newView, timeoutCertificate := &protocol.NewView{}, &protocol.TimeoutCertificate{}
	_, votesErr := groupcommit.LoadRegister(recovery, groupcommit.RegisterVotes, &e.votes)
	_, highestErr := groupcommit.LoadRegister(recovery, groupcommit.RegisterHighest, &e.highest)
	_, evidenceErr := groupcommit.LoadRegister(recovery, groupcommit.RegisterEvidence, &e.evidence)
	hasNewView, newViewErr := groupcommit.LoadRegister(recovery, groupcommit.RegisterNewView, newView)
	hasTimeout, timeoutErr := groupcommit.LoadRegister(recovery, groupcommit.RegisterTimeoutCertificate, timeoutCertificate)
	if err := errors.Join(votesErr, highestErr, evidenceErr, newViewErr, timeoutErr); err != nil {
		return nil, err
	}
	for _, block := range recovery.Uncommitted {
		chain.AddStoredBlock(block)
	}
	e.addCertifiedBlock(e.highest)
	if hasNewView {
		e.newView, e.votes.Entered = newView, max(e.votes.Entered, newView.View)
		e.addCertifiedBlock(newView.Anchor)
	}
	if hasTimeout {
		e.timeoutCertificate, e.votes.Entered = timeoutCertificate, max(e.votes.Entered, timeoutCertificate.View+1)
	}
	e.durableCounter = e.votes.Counter
	e.firstLeadableView = e.votes.Entered + 1
	if !recovery.Intact {
		e.MarkVotesLost("the disk is empty or its safety log is damaged")
	}
	e.enterView(e.votes.Entered)
	return e, nil
}

// persistVotes queues the vote state and calls onDurable, if this replica is then still in the same
// view and may still vote.
func (e *Engine) persistVotes(onDurable func()) {
	if e.isEnabled {
		e.votes.Counter.Index++
	}
	state := e.votes
	e.log.SetRegister(groupcommit.RegisterVotes, &state)
	e.log.AfterSync(func() {
		e.durableCounter = state.Counter
		if e.votes.Entered == state.Entered {
			e.view.isDurable = true
			if onDurable != nil && e.isEnabled {
				onDurable()
			}
		}
	})
}

// Enable lets the engine vote. The caller has confirmed that no votes were lost.
func (e *Engine) Enable() {
	e.isEnabled = true
	if e.votes.Entered > 0 && !e.IsViewInstalled() {
		// A claim follows. The counter must advance for it, or a rollback would forget it undetected.
		e.persistVotes(nil)
	}
}

// IsEnabled reports whether the engine may vote.
func (e *Engine) IsEnabled() bool { return e.isEnabled }

// HasLostVotes reports whether this replica must commit a recovery block before it votes.
func (e *Engine) HasLostVotes() bool { return e.votes.IsLost }

// MarkVotesLost stops all voting until CompleteRecovery, across restarts.
func (e *Engine) MarkVotesLost(reason string) {
	if e.votes.IsLost {
		return
	}
	e.Mark("votes_lost")
	e.Logger.Warn("not voting until a recovery block commits without this replica", "reason", reason)
	e.votes.IsLost, e.isEnabled = true, false
	e.persistVotes(nil)
}

// CompleteRecovery resumes voting after the recovery block at sequence has committed. It reports false
// until the highest certificate includes that block, since an earlier claim would be void.
func (e *Engine) CompleteRecovery(sequence protocol.Sequence) bool {
	if e.Committee.GetHeader(e.highest).GetRecovery(e.Self).Sequence < sequence {
		return false
	}
	e.Mark("recovery_completed")
	e.Logger.Info("recovery block committed", "sequence", sequence)
	e.votes.IsLost, e.isEnabled = false, true
	e.votes.Counter = protocol.Counter{Recovery: sequence}
	e.firstLeadableView = e.votes.Entered + 1
	e.persistHighest()
	e.persistVotes(nil)
	return true
}

func (e *Engine) persistHighest() {
	highest := e.highest
	e.log.SetRegister(groupcommit.RegisterHighest, &highest)
}

// GetDurableCounter returns the counter that this replica may sign.
func (e *Engine) GetDurableCounter() protocol.Counter { return e.durableCounter }

// GetCounter returns the counter in memory, which is never below one that this disk has signed.
func (e *Engine) GetCounter() protocol.Counter { return e.votes.Counter }

// GetEnteredView returns the lowest view in which this replica may still vote.
func (e *Engine) GetEnteredView() protocol.View { return e.votes.Entered }

// GetEnteredAt returns when this process entered the view.
func (e *Engine) GetEnteredAt() time.Duration { return e.view.enteredAt }

// GetInstalledView returns the view of the newest verified NEW-VIEW.
func (e *Engine) GetInstalledView() protocol.View {
	if e.newView == nil {
		return 0
	}
	return e.newView.View
}

// IsViewInstalled reports whether the entered view has a verified NEW-VIEW.
func (e *Engine) IsViewInstalled() bool { return e.newView != nil && e.newView.View == e.votes.Entered }

// IsLeader reports whether this replica is the leader of the entered view.
func (e *Engine) IsLeader() bool { return e.votes.Entered > 0 && e.GetLeader() == e.Self }

// GetLeader returns the leader of the entered view.
func (e *Engine) GetLeader() protocol.MemberID { return e.Committee.Leader(e.votes.Entered) }

// CanLead reports whether this process may start and lead the entered view.
func (e *Engine) CanLead() bool { return e.isEnabled && e.votes.Entered >= e.firstLeadableView }

// IsLeaderFaulty reports whether the leader of the entered view signed something invalid.
func (e *Engine) IsLeaderFaulty() bool { return e.view.isLeaderFaulty }

// GetProgress returns the newest certificates that the engine holds.
func (e *Engine) GetProgress() protocol.Progress {
	return protocol.Progress{
		InstalledView: e.GetInstalledView(), EnteredView: e.votes.Entered,
		Highest: e.getHighestCertifiedID(), Certified: e.Chain.GetCertifiedID().Sequence,
	}
}

// SendCertificates sends peer each certificate that is newer than its progress.
func (e *Engine) SendCertificates(peer protocol.MemberID, progress protocol.Progress) {
	if e.GetInstalledView() > progress.InstalledView {
		e.Send(peer, e.newView)
	}
	if certificate := e.timeoutCertificate; certificate != nil && certificate.View >= max(progress.EnteredView, e.GetInstalledView()) {
		e.Send(peer, certificate)
	}
	if e.Chain.GetCertifiedID().Sequence > progress.Certified {
		e.Send(peer, e.Chain.Certified)
	}
	if e.getHighestCertifiedID().Compare(progress.Highest) > 0 && e.highestCertificate != e.Chain.Certified {
		e.Send(peer, e.highestCertificate)
	}
}

// Advance takes every step that the current state allows.
func (e *Engine) Advance() {
	e.adoptHighest()
	if !e.isEnabled {
		return
	}
	if !e.IsViewInstalled() {
		e.sendViewChange()
		e.buildNewView()
		return
	}
	e.proposeBlock()
	for e.prepareNextBlock() {
	}
	e.voteToCommit()
}

// Retransmit resends what this replica has outstanding, if nothing has committed since the last call.
func (e *Engine) Retransmit() {
	decided := e.Chain.GetDecidedID().Sequence
	isStalled := decided == e.view.stalledAt
	e.view.stalledAt = decided
	if !isStalled || !e.isEnabled {
		return
	}
	if !e.IsViewInstalled() {
		e.view.viewChange = nil
		return
	}
	for sequence := e.getWindowStart() + 1; e.view.lastProposed != nil && sequence <= e.view.lastProposed.Sequence; sequence++ {
		if entry := e.view.proposals[sequence]; entry != nil && e.Now()-entry.ProposedAt >= e.Committee.StatusInterval/2+2*e.RoundTrip {
			e.Mark("proposal_resent")
			e.Broadcast(entry.proposal)
		}
	}
	for _, vote := range []*protocol.Vote{e.view.lastPrepare, e.view.lastCommit} {
		if vote != nil && vote.Block.Sequence > decided {
			e.routeVote(vote)
		}
	}
	if last := e.votes.LastPrepared; e.view.lastPrepare == nil && e.view.isDurable && last.View == e.votes.Entered && last.Sequence > decided {
		// The vote was cast by an earlier process, or is still being written.
		e.persistVotes(func() { e.sendVote(protocol.PhasePrepare, last) })
	}
}
