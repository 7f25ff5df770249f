// Package ordering runs one epoch: dissemination, voting, view change and the pacemaker. An instance is
// built from an immutable committee, and is replaced when the epoch ends.
package ordering

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/core/ordering/pacemaker"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Config lists the parts of the process that an instance uses. They outlive it.
type Config struct {
	Runtime   environment.Runtime
	Tuning    *environment.Tuning
	Peers     *peers.Table
	Verifier  *peers.Verifier
	Chain     *chain.Chain
	Log       *groupcommit.Queue
	Votes     *safety.Record
	Evidence  *safety.Evidence
	Startup   *safety.Startup
	Placement *peers.Placement
}

// Instance is the ordering state of one epoch. That of an observer follows views and proposals and signs
// no vote.
type Instance struct {
	*consensus.Engine

	config    Config
	identity  *protocol.Identity
	isRetired bool

	pacemaker    *pacemaker.Pacemaker
	lanes        *mempool.Lanes
	origin       *mempool.Origin
	disseminator *mempool.Disseminator
	requests     *mempool.HeaderRequests
	approvals    *approvals

	// These belong to the entered view. selector is nil unless this replica leads it.
	selector     *mempool.Selector
	acknowledger *mempool.Acknowledger
	reporter     *mempool.Reporter
	throttling   *mempool.ThrottlingDetector
}

// Resume returns the first instance of a process, with what an earlier one stored in the epoch.
func Resume(config Config, identity *protocol.Identity, recovery *storage.Recovery) (*Instance, error) {
	var err error
	i := newInstance(config, identity, func(engine *consensus.Engine) { err = engine.Resume(recovery) })
	return i, err
}

// Replace retires previous, and returns the instance of a later epoch with its unordered requests.
func Replace(config Config, identity *protocol.Identity, previous *Instance) *Instance {
	previous.isRetired = true
	i := newInstance(config, identity, (*consensus.Engine).Start)
	i.origin.InheritRequests(previous.origin)
	previous.withdrawOrderedReports(identity.Committee.Base)
	i.pacemaker.InheritWait(previous.pacemaker)
	return i
}

// withdrawOrderedReports ends the deadlines that the blocks through last, the last of the epoch, have met. The
// instance is replaced before it commits them.
func (i *Instance) withdrawOrderedReports(last *protocol.Block) {
	path, _, _ := i.config.Chain.GetPath(last.ID())
	for _, entry := range path {
		if entry.Block.Epoch == i.identity.Committee.Epoch {
			i.HandleCommit(entry.Block)
		}
	}
	i.requests.RemoveChange()
}

func newInstance(config Config, identity *protocol.Identity, startEngine func(*consensus.Engine)) *Instance {
	i := &Instance{identity: identity}
	config.Runtime = config.Runtime.WrapCallbacks(func(callback func()) {
		if !i.isRetired {
			callback()
		}
	})
	config.Verifier = config.Verifier.WithRuntime(config.Runtime)
	runtime, timing := config.Runtime, config.Peers.Timing()
	i.config = config
	i.lanes = mempool.NewLanes(runtime, config.Peers, config.Verifier, config.Tuning)
	i.disseminator = mempool.NewDisseminator(runtime, config.Peers, config.Verifier, config.Tuning)
	i.origin = mempool.NewOrigin(runtime, identity, timing, config.Tuning, i.lanes, i.disseminator)
	i.requests = mempool.NewHeaderRequests(runtime, identity.Committee, config.Verifier)
	i.approvals = newApprovals(runtime, identity, config.Verifier, i.requests)
	config.Chain.SetBatchSource(i)
	i.HandleSnapshot()
	engineConfig := consensus.Config{
		Runtime: runtime, Identity: identity, Tuning: config.Tuning, Peers: config.Peers, Verifier: config.Verifier,
		Chain: config.Chain, Log: config.Log, Votes: config.Votes, Evidence: config.Evidence, Lanes: i.lanes, Requests: i.requests,
		MayVote: config.Startup.MayVote, OnViewEntered: i.enterView, OnViewInstalled: func() { i.acknowledger.RepeatAcknowledgments() },
	}
	i.Engine = consensus.NewEngine(engineConfig)
	startEngine(i.Engine)
	i.pacemaker = pacemaker.New(engineConfig, config.Placement, i.Engine, i)
	return i
}

func (i *Instance) enterView(view protocol.View) *mempool.Selector {
	config, leader := &i.config, i.identity.Committee.Leader(view)
	timing := config.Peers.Timing()
	timing.EnterView(view)
	i.lanes.EnterView(view)
	i.acknowledger = mempool.NewAcknowledger(config.Runtime, config.Tuning, i.lanes, leader)
	i.disseminator.EnterView(leader)
	i.reporter = mempool.NewReporter(config.Runtime, timing, i.lanes, i.requests, view)
	i.throttling = mempool.NewThrottlingDetector(config.Runtime, timing, i.lanes)
	if i.selector = nil; view > 0 && leader == i.identity.Self {
		i.selector = mempool.NewSelector(config.Runtime, config.Peers, config.Verifier, config.Tuning, i.lanes)
	}
	return i.selector
}

// AdvanceViews applies the rules of suspicion that need no timer.
func (i *Instance) AdvanceViews() { i.pacemaker.Advance() }

// Advance seals, acknowledges, proposes and votes, as far as the current state allows.
func (i *Instance) Advance() {
	i.lanes.SetBehind(i.config.Chain.IsBehind())
	i.origin.Advance()
	if i.selector == nil && i.GetEnteredView() > 0 && i.identity.IsVoter() {
		i.acknowledger.Advance()
	}
	if i.config.Startup.Phase() == safety.PhaseReady && !i.config.Chain.IsBehind() {
		i.approvals.signApprovals()
	}
	i.Engine.Advance()
}

// Tick reports what is overdue and checks the deadlines.
func (i *Instance) Tick() {
	i.origin.ResendOldestBatch()
	if i.GetEnteredView() > 0 && i.identity.IsVoter() {
		if report := i.reporter.UpdateReport(); report != nil && i.selector != nil {
			i.selector.HandleOverdue(i.identity.Self, report)
		} else if report != nil {
			i.config.Runtime.Send(i.GetLeader(), report)
		}
		i.throttling.Tick(i.config.Peers.IsQuorumVoting() && i.config.Chain.Tip().Sequence >= i.config.Chain.GetCertifiedID().Sequence)
	}
	if i.selector != nil {
		i.selector.Tick()
	}
	i.pacemaker.Tick()
}

// ResendStatements sends peer this replica's SUSPECT and its approvals of changes, if it has them.
func (i *Instance) ResendStatements(peer protocol.MemberID) {
	if suspect := i.pacemaker.GetOwnSuspect(); suspect != nil {
		i.config.Runtime.Send(peer, suspect)
	}
	i.approvals.resendApprovals(peer)
}

// SetCandidates makes this replica approve each of candidates once it has caught up.
func (i *Instance) SetCandidates(candidates []*protocol.Candidate) {
	i.approvals.setCandidates(candidates)
}

// BeginShutdown makes this replica hand over the next view that it leads.
func (i *Instance) BeginShutdown() { i.pacemaker.BeginShutdown() }

// Origin returns this replica's own lane.
func (i *Instance) Origin() *mempool.Origin { return i.origin }

// Lanes returns the unordered batches.
func (i *Instance) Lanes() *mempool.Lanes { return i.lanes }

// ListAwaitedLanes returns the origins for whose batches this replica, as the leader, needs acknowledgments.
func (i *Instance) ListAwaitedLanes() []protocol.MemberID {
	if i.selector == nil {
		return nil
	}
	return i.selector.ListAwaitedLanes()
}

// ListFailedRelays returns the relays through which batches of this origin have recently missed more than f voters.
func (i *Instance) ListFailedRelays() []protocol.MemberID { return i.disseminator.ListFailedRelays() }

// GetOldestReport implements pacemaker.Demand.
func (i *Instance) GetOldestReport() (since time.Duration, found bool) {
	return i.reporter.GetOldestReport()
}

// IsThrottled implements pacemaker.Demand.
func (i *Instance) IsThrottled() bool { return i.throttling.IsThrottled() }

// HasBatches implements pacemaker.Demand.
func (i *Instance) HasBatches() bool { return i.lanes.GetWeight() > 0 }

// HasInheritedRequest implements pacemaker.Demand.
func (i *Instance) HasInheritedRequest() bool { return i.reporter.HasInheritedRequest() }
