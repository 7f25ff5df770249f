// Package consensus orders the blocks of one epoch and changes views. It is deterministic and performs no I/O.
package consensus

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/cadence"
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/mempool"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Config lists what an Engine uses.
type Config struct {
	Runtime  environment.Runtime
	Identity *protocol.Identity
	Tuning   *environment.Tuning
	Peers    *peers.Table
	Verifier *peers.Verifier
	Chain    *chain.Chain
	Log      *groupcommit.Queue
	Votes    *safety.Record
	Evidence *safety.Evidence
	Lanes    *mempool.Lanes
	Requests *mempool.HeaderRequests
	Schedule *cadence.Schedule
	// MayVote reports whether this process may sign votes, claims and proposals.
	MayVote func() bool
	// OnViewEntered is called for each view that is entered, and returns its selector if this replica leads it.
	OnViewEntered func(view protocol.View) *mempool.Selector
}

// Engine is one replica's part in ordering and view change.
type Engine struct {
	runtime       environment.Runtime
	identity      *protocol.Identity
	committee     *protocol.Committee
	tuning        *environment.Tuning
	peers         *peers.Table
	timing        *peers.Timing
	verifier      *peers.Verifier
	chain         *chain.Chain
	log           *groupcommit.Queue
	votes         *safety.Record
	evidence      *safety.Evidence
	lanes         *mempool.Lanes
	requests      *mempool.HeaderRequests
	schedule      *cadence.Schedule
	mayVote       func() bool
	onViewEntered func(view protocol.View) *mempool.Selector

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
	// viewChanges holds each replica's latest VIEW-CHANGE, and claims those of their claims that have not proved invalid.
	viewChanges   []*protocol.ViewChange
	claims        *protocol.Collector[*protocol.Claim]
	clock         *blockClock
	blockPacer    *environment.Pacer
	blockInterval *cadence.Interval
	// neededCertificateAt is when a certificate from a peer last advanced the state.
	neededCertificateAt time.Duration
	// sentToPausedAt is when this replica, as the leader, last sent a commit certificate to the paused replicas too.
	sentToPausedAt time.Duration
	// nextCheckpointAt is the time until which this replica, as a leader, may defer checkpoints.
	nextCheckpointAt time.Duration
	// earlyStaleLeaders holds the leaders whose proposal became stale before a slow voter could have prepared it.
	earlyStaleLeaders map[protocol.MemberID]bool
}

// viewState is the volatile state of the entered view.
type viewState struct {
	enteredAt time.Duration
	// isDurable is set once the log holds the promise not to vote in earlier views.
	isDurable bool
	// isCounted is set once a write of that promise has advanced the counter.
	isCounted bool
	proposals map[protocol.Sequence]*proposedBlock
	tallies   map[tallyKey]*tally
	// lastPrepare and lastCommit are the last votes sent, and lastCommitted the last block for which a
	// COMMIT was queued.
	lastPrepare   *protocol.Vote
	lastCommit    *protocol.Vote
	lastCommitted protocol.Sequence
	// stalledAt is the decided sequence at the last retransmission check, which was at checkedAt.
	stalledAt protocol.Sequence
	checkedAt time.Duration
	// viewChange is this replica's own, once sent.
	viewChange *protocol.ViewChange
	// hasNewClaims is set when viewChanges changed since the last attempt to build a NEW-VIEW.
	hasNewClaims      bool
	isBuildingNewView bool
	// lastProposed is the parent of the next proposal; nil unless this process started the view.
	lastProposed *protocol.Block
	selector     *mempool.Selector
	relay        certificateRelay
	slowQuorum   slowQuorumState
	// isLeaderFaulty is set by an invalid or equivocating proposal.
	isLeaderFaulty bool
	// hasEquivocationProof is set once this replica has broadcast two proposals for one sequence. An invalid proposal
	// does not set it, because the other voters may not have received that one.
	hasEquivocationProof bool
}

// NewEngine returns the engine of an epoch. Start or Resume must be called next.
func NewEngine(config Config) *Engine {
	committee := config.Identity.Committee
	return &Engine{
		runtime: config.Runtime, identity: config.Identity, committee: committee, tuning: config.Tuning, timing: config.Peers.Timing(),
		peers: config.Peers, verifier: config.Verifier, chain: config.Chain, log: config.Log, votes: config.Votes, evidence: config.Evidence,
		lanes: config.Lanes, requests: config.Requests, schedule: config.Schedule,
		mayVote: config.MayVote, onViewEntered: config.OnViewEntered,
		viewChanges: make([]*protocol.ViewChange, committee.MemberCount()), claims: protocol.NewCollector[*protocol.Claim](committee),
		clock: newBlockClock(config), blockPacer: environment.NewPacer(config.Runtime),
		blockInterval: cadence.NewInterval(config.Peers.Timing(), config.Tuning), earlyStaleLeaders: map[protocol.MemberID]bool{},
	}
}

// Start enters the first view of an epoch that began during this process.
func (e *Engine) Start() { e.enterView(e.votes.EnteredView()) }

// Resume restores the certificates that an earlier process stored in this epoch, and enters its view.
func (e *Engine) Resume(recovery *storage.Recovery) error {
	epoch := e.committee.Epoch
	highest, highestErr := groupcommit.LoadEpochRegister[protocol.CertifiedBlock](recovery, groupcommit.RegisterHighest, epoch)
	newView, newViewErr := groupcommit.LoadEpochRegister[protocol.NewView](recovery, groupcommit.RegisterNewView, epoch)
	timeout, timeoutErr := groupcommit.LoadEpochRegister[protocol.TimeoutCertificate](recovery, groupcommit.RegisterTimeoutCertificate, epoch)
	if err := errors.Join(highestErr, newViewErr, timeoutErr); err != nil {
		return err
	}
	if highest != nil {
		e.addCertifiedBlock(*highest)
	}
	e.newView = newView
	if newView != nil {
		e.votes.EnterView(newView.View)
		e.addCertifiedBlock(newView.Anchor)
	}
	e.timeoutCertificate = timeout
	if timeout != nil {
		e.votes.EnterView(timeout.View + 1)
	}
	e.firstLeadableView = e.votes.EnteredView() + 1
	// This process cannot date what an earlier one took part in.
	e.clock.expired = e.getViewRank().Max(e.votes.LastPrepared().Rank())
	e.Start()
	return nil
}

// persistVotes queues the vote state and calls onDurable, if this replica is then still in the same
// view and may still vote.
func (e *Engine) persistVotes(onDurable func()) {
	e.view.isCounted = e.view.isCounted || e.mayVote()
	e.votes.Persist(e.mayVote(), func() {
		e.view.isDurable = true
		if onDurable != nil && e.mayVote() {
			onDurable()
		}
	})
}

// MayVote reports whether the engine may vote.
func (e *Engine) MayVote() bool { return e.mayVote() }

// CompleteRecovery implements safety.Ordering. It reports false until the highest certificate includes the
// recovery block at sequence, since an earlier claim would be void. A block of an earlier view than the tip's may be
// an abandoned one with the same nonce, which this replica must not go on to commit.
func (e *Engine) CompleteRecovery(sequence protocol.Sequence) bool {
	if highest := e.committee.GetHeader(e.highest); highest.View < e.chain.Tip().View || highest.GetRecovery(e.identity.Self).Sequence < sequence {
		return false
	}
	e.firstLeadableView = e.votes.EnteredView() + 1
	e.persistHighest()
	return true
}

func (e *Engine) persistHighest() {
	highest := e.highest
	e.log.SetEpochRegister(groupcommit.RegisterHighest, e.committee.Epoch, &highest)
}

// GetEnteredView returns the lowest view in which this replica may still vote.
func (e *Engine) GetEnteredView() protocol.View { return e.votes.EnteredView() }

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
func (e *Engine) IsViewInstalled() bool {
	return e.newView != nil && e.newView.View == e.votes.EnteredView()
}

// IsLeader reports whether this replica is the leader of the entered view.
func (e *Engine) IsLeader() bool {
	return e.votes.EnteredView() > 0 && e.GetLeader() == e.identity.Self
}

// GetLeader returns the leader of the entered view.
func (e *Engine) GetLeader() protocol.MemberID { return e.committee.Leader(e.votes.EnteredView()) }

// CanLead reports whether this process may start and lead the entered view.
func (e *Engine) CanLead() bool { return e.mayVote() && e.votes.EnteredView() >= e.firstLeadableView }

// HasProposal reports whether the leader of the entered view is known to have proposed a block in it.
func (e *Engine) HasProposal() bool {
	return len(e.view.proposals) > 0 || e.getHighestCertifiedID().View >= e.votes.EnteredView()
}

// IsLeaderFaulty reports whether the leader of the entered view signed something invalid.
func (e *Engine) IsLeaderFaulty() bool { return e.view.isLeaderFaulty }

// GetProgress returns the newest certificates that the engine holds.
func (e *Engine) GetProgress() protocol.Progress {
	return protocol.Progress{
		Epoch: e.committee.Epoch, InstalledView: e.GetInstalledView(), EnteredView: e.votes.EnteredView(),
		Highest: e.getHighestCertifiedID(), Certified: e.chain.GetCertifiedID().Sequence,
	}
}

// SendCertificates sends peer each certificate that is newer than its progress.
func (e *Engine) SendCertificates(peer protocol.MemberID, progress protocol.Progress) {
	if e.GetInstalledView() > progress.InstalledView {
		e.runtime.Send(peer, e.newView)
	}
	if certificate := e.timeoutCertificate; certificate != nil && certificate.View >= max(progress.EnteredView, e.GetInstalledView()) {
		e.runtime.Send(peer, certificate)
	}
	if e.chain.Certified() != nil && e.chain.GetCertifiedID().Sequence > progress.Certified {
		e.runtime.Send(peer, e.chain.Certified())
	}
	if e.getHighestCertifiedID().Compare(progress.Highest) > 0 && e.highestCertificate != e.chain.Certified() {
		e.runtime.Send(peer, e.highestCertificate)
	}
}

// Advance takes every step that the current state allows.
func (e *Engine) Advance() {
	e.adoptHighest()
	if !e.mayVote() {
		return
	}
	if !e.IsViewInstalled() {
		if !e.view.isCounted && e.votes.EnteredView() > 0 {
			// A claim follows. The counter must advance for it, or a rollback would forget it undetected.
			e.persistVotes(nil)
		}
		e.sendViewChange()
		e.buildNewView()
		return
	}
	e.sendClockReading()
	e.checkRelays()
	e.proposeBlock()
	hasQueuedPrepare := false
	for e.prepareNextBlock() {
		hasQueuedPrepare = true
	}
	e.voteToCommit(hasQueuedPrepare)
}

// Retransmit resends what this replica has outstanding, if nothing has committed since the last check. Checks are
// at least two round trips apart, so that copies do not queue on a full link.
func (e *Engine) Retransmit() {
	now, timeout := e.runtime.Now(), e.timing.StatusInterval()/2+2*e.timing.RoundTrip()
	if now-e.view.checkedAt < timeout {
		return
	}
	e.view.checkedAt = now
	decided := e.chain.GetDecidedID().Sequence
	isStalled := decided == e.view.stalledAt
	e.view.stalledAt = decided
	if !isStalled || !e.mayVote() {
		return
	}
	if !e.IsViewInstalled() {
		e.view.viewChange = nil
		return
	}
	for sequence := e.getWindowStart() + 1; e.view.lastProposed != nil && sequence <= e.view.lastProposed.Sequence; sequence++ {
		if entry := e.view.proposals[sequence]; entry != nil && now-entry.ProposedAt >= timeout {
			e.runtime.Mark("proposal_resent")
			e.runtime.Broadcast(entry.proposal)
		}
	}
	for _, vote := range []*protocol.Vote{e.view.lastPrepare, e.view.lastCommit} {
		if vote != nil && vote.Block.Sequence > decided {
			e.routeVote(vote)
		}
	}
	if last := e.votes.LastPrepared(); e.view.lastPrepare == nil && e.view.isDurable && last.View == e.votes.EnteredView() && last.Sequence > decided {
		// The vote was cast by an earlier process, or is still being written.
		e.persistVotes(func() { e.sendVote(protocol.PhasePrepare, last) })
	}
}
