package consensus

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/mempool"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxUncommittedWeight bounds the batches that a leader can make a replica hold above its tip.
const maxUncommittedWeight = 64 << 20

// proposedBlock is a proposal of the entered view.
type proposedBlock struct {
	*chain.Entry
	proposal *protocol.Proposal
	// items is nil until every batch is held.
	items []*mempool.Item
	// preparedAt is when this process queued its PREPARE, or 0. It relays the proposal no sooner than nextRelayAt.
	preparedAt, nextRelayAt time.Duration
	arrivedAt               peers.NetworkTime
}

// getWindowStart returns the sequence above which proposals and votes of the entered view matter.
func (e *Engine) getWindowStart() protocol.Sequence {
	start := e.chain.GetDecidedID().Sequence
	if e.IsViewInstalled() {
		return max(start, e.newView.Anchor.ID().Sequence)
	}
	return start
}

// isInWindow reports whether a proposal or vote for id is worth keeping.
func (e *Engine) isInWindow(id protocol.BlockID) bool {
	return id.View == e.votes.EnteredView() && id.View > 0 && id.Sequence > e.chain.GetDecidedID().Sequence &&
		id.Sequence <= e.getWindowStart()+chain.Window && !e.chain.IsBeyondHorizon(id.Sequence)
}

// HandleProposal verifies and keeps the first proposal for each sequence of the entered view.
func (e *Engine) HandleProposal(from protocol.MemberID, proposal *protocol.Proposal) {
	id := proposal.Block.ID()
	isNew := func() bool {
		if first := e.view.proposals[id.Sequence]; first != nil && id.View == e.votes.EnteredView() {
			return first.Block.Hash != id.Hash && !e.view.hasEquivocationProof
		}
		return e.isInWindow(id)
	}
	if !isNew() {
		return
	}
	e.verifier.Verify(from, func() error { return e.committee.VerifyProposal(proposal) }, func() {
		if !isNew() {
			return
		}
		if first := e.view.proposals[id.Sequence]; first != nil {
			e.recordProposalEquivocation(first.proposal, proposal)
			return
		}
		e.addProposal(proposal)
	})
}

func (e *Engine) addProposal(proposal *protocol.Proposal) {
	entry := e.chain.AddHeader(proposal.Block)
	entry.ProposedAt = e.runtime.Now()
	e.view.proposals[proposal.Block.Sequence] = &proposedBlock{Entry: entry, proposal: proposal, arrivedAt: e.peers.QuorumClock().GetNetworkTime()}
}

// getPrepareParent returns the block that the next PREPARE must extend. Within a view that is the last
// prepared block, unless a committed one has caught up with it, so a replica prepares one chain.
func (e *Engine) getPrepareParent() protocol.BlockID {
	parent := e.committee.GetHeader(e.newView.Anchor).ID()
	if e.votes.LastPrepared().View == e.votes.EnteredView() {
		parent = e.votes.LastPrepared()
	}
	if decided := e.chain.GetDecidedID(); decided.Sequence >= parent.Sequence {
		return decided
	}
	return parent
}

// GetPrepareTarget returns the block whose ancestors and batches this replica needs for its next
// PREPARE, or for the first one of the view.
func (e *Engine) GetPrepareTarget() (protocol.BlockID, bool) {
	if !e.IsViewInstalled() || !e.mayVote() || e.chain.IsBehind() {
		return protocol.BlockID{}, false
	}
	target, weight := e.getPrepareParent(), 0
	for entry := e.view.proposals[target.Sequence+1]; entry != nil && entry.Block.Parent == target.Hash; entry = e.view.proposals[target.Sequence+1] {
		weight += entry.Block.Weight()
		if weight > maxUncommittedWeight {
			// Fetching every proposed batch would let a faulty leader fill this replica's memory.
			break
		}
		target = entry.Block.ID()
	}
	return target, target.Sequence > e.chain.Tip().Sequence && target != e.votes.LastPrepared()
}

// prepareNextBlock votes for the next proposal if it is valid and complete, and reports whether it did.
func (e *Engine) prepareNextBlock() bool {
	parent := e.getPrepareParent()
	entry := e.view.proposals[parent.Sequence+1]
	if entry == nil || entry.Block.Parent != parent.Hash || e.view.isLeaderFaulty || e.chain.IsBehind() ||
		parent.View > e.votes.EnteredView() || !e.chain.IsComplete(entry.Entry) {
		return false
	}
	if e.clock.IsTimeStale(entry.Block) {
		// This replica may have been paused, so it leaves the suspicion to its deadlines.
		return false
	}
	if entry.items == nil {
		entry.items = e.lanes.ListItems(entry.Batches)
	}
	isChecked := true
	for _, item := range entry.items {
		isChecked = e.lanes.IsChecked(item) && isChecked
	}
	if !isChecked {
		return false
	}
	id := entry.Block.ID()
	path, isLinked, _ := e.chain.GetPath(id)
	if !isLinked || !e.isPathReady(path) {
		return false
	}
	lanes, err := e.chain.GetLanesAfter(path[:len(path)-1])
	if err == nil {
		err = errors.Join(lanes.AdvanceProposed(entry.Block), e.committee.ValidateChild(e.chain.GetHeader(parent.Hash), entry.Block))
	}
	if err != nil {
		e.runtime.Mark("invalid_proposal")
		e.runtime.Logger.Warn("the leader proposed an invalid block", "view", id.View, "cause", err)
		e.view.isLeaderFaulty = true
		return false
	}
	for _, ancestor := range path {
		e.storeBlock(ancestor)
	}
	// The leader may commit the change and tell nobody, so it stays pending even if this replica lacks the approvals.
	if change := entry.Block.Change; change != nil {
		e.requests.AddChange(change)
	}
	e.lanes.RecordPreparedBlock(entry.Block, lanes, entry.arrivedAt)
	e.clock.RecordPrepare(id.Rank())
	e.votes.RecordPrepare(id)
	entry.preparedAt = e.runtime.Now()
	e.runtime.RecordStage(environment.StagePrepare, entry.ProposedAt)
	e.schedule.RecordPrepareQueued()
	e.persistVotes(func() {
		e.sendVote(protocol.PhasePrepare, id)
		e.schedule.RecordPrepareSent(entry.ProposedAt)
	})
	if t := e.view.tallies[tallyKey{phase: protocol.PhasePrepare, sequence: id.Sequence}]; t != nil {
		e.certifyTally(t, protocol.PhasePrepare, id)
	}
	return true
}

// isPathReady reports whether every batch of path is held and the last block fits the weight limit.
func (e *Engine) isPathReady(path []*chain.Entry) bool {
	weight := 0
	for _, entry := range path {
		if !e.chain.IsComplete(entry) {
			return false
		}
		weight += entry.Block.Weight()
	}
	return weight <= maxUncommittedWeight || len(path[len(path)-1].Batches) == 0
}

func (e *Engine) storeBlock(entry *chain.Entry) {
	if !entry.IsStored {
		entry.IsStored = true
		block := entry.GetFullBlock()
		e.log.Write(entry.Block.Weight(), func(store *storage.Store) { store.AppendBlock(block) })
	}
}
