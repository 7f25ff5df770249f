// Package ordering runs one epoch: dissemination, voting, view change and the pacemaker. An instance is
// built from an immutable committee, and is replaced when the epoch ends.
package ordering

import (
	"time"

	"mirova.example/viewsync/internal/core/cadence"
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/consensus"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/mempool"
	"mirova.example/viewsync/internal/core/pacemaker"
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
	// IsPaused reports whether this replica fetches every batch instead of receiving pushes.
	IsPaused func() bool
	// IsFetchingScarceHistory reports whether this replica lacks a fetchable block that fewer than a quorum claim.
	IsFetchingScarceHistory func() bool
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
	availability *mempool.Availability
	origin       *mempool.Origin
	disseminator *mempool.Disseminator
	requests     *mempool.HeaderRequests
	approvals    *approvals

	// selector is nil unless this replica leads the entered view.
	selector *mempool.Selector
	// inventory is that of the last tick, or nil.
	inventory *protocol.Inventory
	// inventorySentAt is indexed by member.
	inventorySentAt []time.Duration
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
	previous.dropOrderedPendingCommits(identity.Committee.Base)
	i.availability.InheritPendingCommits(previous.availability)
	i.pacemaker.InheritTimers(previous.pacemaker)
	return i
}

// dropOrderedPendingCommits drops the pending commits that the blocks through last, the last of the epoch, have met. The
// instance is replaced before it commits them.
func (i *Instance) dropOrderedPendingCommits(last *protocol.Block) {
	path, _, _ := i.config.Chain.GetPath(last.ID())
	for _, entry := range path {
		if entry.Block.Epoch == i.identity.Committee.Epoch {
			i.HandleCommit(entry.Block)
		}
	}
	i.requests.RemoveChange()
}

func newInstance(config Config, identity *protocol.Identity, startEngine func(*consensus.Engine)) *Instance {
	i := &Instance{identity: identity, inventorySentAt: make([]time.Duration, identity.Committee.MemberCount())}
	config.Runtime = config.Runtime.WrapCallbacks(func(callback func()) {
		if !i.isRetired {
			callback()
		}
	})
	config.Verifier = config.Verifier.WithRuntime(config.Runtime)
	runtime, timing := config.Runtime, config.Peers.Timing()
	i.config = config
	i.lanes = mempool.NewLanes(runtime, config.Peers, config.Verifier, config.Tuning)
	i.disseminator = mempool.NewDisseminator(i.lanes)
	i.availability = mempool.NewAvailability(i.lanes)
	schedule := cadence.NewSchedule(runtime, timing, config.Tuning)
	i.origin = mempool.NewOrigin(identity, schedule, i.availability, i.disseminator)
	i.requests = mempool.NewHeaderRequests(config.Peers.QuorumClock(), identity.Committee, config.Verifier)
	i.approvals = newApprovals(runtime, identity, config.Peers, config.Verifier, i.requests)
	config.Chain.SetBatchSource(i)
	i.HandleSnapshot()
	engineConfig := consensus.Config{
		Runtime: runtime, Identity: identity, Tuning: config.Tuning, Peers: config.Peers, Verifier: config.Verifier,
		Chain: config.Chain, Log: config.Log, Votes: config.Votes, Evidence: config.Evidence, Lanes: i.lanes, Requests: i.requests,
		Schedule: schedule, MayVote: config.Startup.MayVote, OnViewEntered: i.enterView,
	}
	i.Engine = consensus.NewEngine(engineConfig)
	startEngine(i.Engine)
	i.pacemaker = pacemaker.New(engineConfig, config.Placement, i.Engine)
	return i
}

func (i *Instance) enterView(view protocol.View) *mempool.Selector {
	leader := i.identity.Committee.Leader(view)
	i.lanes.EnterView(view)
	i.disseminator.EnterView(leader)
	if i.selector = nil; view > 0 && leader == i.identity.Self {
		i.selector = mempool.NewSelector(i.availability)
	}
	return i.selector
}

// AdvanceViews applies the rules of suspicion that need no timer.
func (i *Instance) AdvanceViews() { i.pacemaker.Advance() }

func (i *Instance) getReceiverState() protocol.ReceiverState {
	switch {
	case i.config.IsPaused():
		return protocol.ReceiverPaused
	case i.config.Chain.IsBehind():
		return protocol.ReceiverBehind
	}
	return protocol.ReceiverCurrent
}

// Advance seals, acknowledges, proposes and votes, as far as the current state allows.
func (i *Instance) Advance() {
	if state := i.getReceiverState(); i.lanes.SetState(state) {
		i.inventory = &protocol.Inventory{State: state}
		for _, voter := range i.identity.Committee.ListVoters() {
			i.sendInventory(voter)
		}
	}
	i.origin.Advance()
	if i.selector != nil {
		i.selector.SetLate(i.pacemaker.IsLate())
	} else if i.identity.IsVoter() {
		i.availability.AcknowledgeAwaitedLanes(i.GetLeader())
	}
	if i.maySendApprovals() {
		i.approvals.signApprovals(i.pacemaker.IsLate(), i.config.IsFetchingScarceHistory)
	}
	i.Engine.Advance()
}

// maySendApprovals reports whether this replica may sign or repeat an approval. Either counts it as available in the
// next epoch, but unlike a vote needs no write.
func (i *Instance) maySendApprovals() bool {
	return i.config.Startup.Phase() == safety.PhaseReady && !i.config.Chain.IsBehind() && !i.config.Log.IsHung()
}

// Tick updates the inventory and checks the leader's timeouts.
func (i *Instance) Tick() {
	i.approvals.expireJoinerApprovals()
	i.origin.Tick()
	i.inventory = i.availability.NewInventory()
	i.pacemaker.Tick(i.availability.UpdatePendingCommits().GetEarlier(i.requests.GetOldestPendingCommit()), i.lanes.GetWeight() > 0)
}

func (i *Instance) sendInventory(peer protocol.MemberID) {
	if i.inventory == nil || !i.identity.Committee.IsVoter(peer) || i.config.Peers.GetStatus(peer) == nil {
		return
	}
	if now := i.config.Runtime.Now(); now-i.inventorySentAt[peer] >= i.availability.GetInventoryInterval(i.inventory) {
		i.inventorySentAt[peer] = now
		i.config.Runtime.Send(peer, i.inventory)
	}
}

// ResendStatements sends peer this replica's inventory, overdue requests, SUSPECT and approvals, if it has them.
func (i *Instance) ResendStatements(peer protocol.MemberID) {
	i.sendInventory(peer)
	if peer == i.GetLeader() && i.identity.IsVoter() {
		overdue := i.requests.NewOverdue()
		if len(overdue.Recoveries) > 0 || overdue.Change != nil {
			i.config.Runtime.Send(peer, overdue)
		}
	}
	if suspect := i.pacemaker.GetOwnSuspect(); suspect != nil {
		i.config.Runtime.Send(peer, suspect)
	}
	if i.maySendApprovals() {
		i.approvals.resendApprovals(peer)
	}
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

// GetViewTimeout returns the timeout of the entered view.
func (i *Instance) GetViewTimeout() time.Duration { return i.pacemaker.GetTimeout() }

// ListFailedRelays returns the relays through which batches of this origin have recently missed more than f voters.
func (i *Instance) ListFailedRelays() []protocol.MemberID { return i.disseminator.ListFailedRelays() }
