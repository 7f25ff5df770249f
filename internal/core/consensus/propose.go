package consensus

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// The weight in flight is what the cluster commits within the target latency, within these limits. The lower
// one holds every pending commit.
const (
	minInFlightWeight = protocol.MaxBlockWeight
	maxInFlightWeight = maxUncommittedWeight / 2
)

// checkpointTimeouts is the period, in base timeouts, below which a busy leader defers checkpoints.
const checkpointTimeouts = 10

func (e *Engine) getInFlightLimit() int {
	percent := int(100 * e.timing.GetTargetLatency() / e.timing.NetworkTimeout())
	return min(max(e.timing.GetRecentWeight()*percent/100, minInFlightWeight), maxInFlightWeight)
}

// proposeBlock proposes the first block of a view at once, with no batch that could delay it, and later ones when
// there is work and the pipeline and the block interval allow.
func (e *Engine) proposeBlock() {
	parent := e.view.lastProposed
	if parent == nil || parent.Sequence < e.chain.GetDecidedID().Sequence {
		return
	}
	isFirst := parent.View < e.votes.EnteredView() || parent.Hash == e.committee.Base.Hash
	if e.committee.GetClosing(parent) != (protocol.Hash{}) {
		if isFirst {
			e.sendProposal(e.committee.NewChild(parent, protocol.BlockContent{View: e.votes.EnteredView()}))
		}
		return
	}
	if !isFirst && (parent.Sequence-e.chain.Tip().Sequence >= protocol.Sequence(e.tuning.PipelineDepth) || !e.blockPacer.IsReady()) {
		return
	}
	path, isLinked, _ := e.chain.GetPath(parent.ID())
	if isLinked && !e.view.selector.IsSelecting() {
		lanes, err := e.chain.GetLanesAfter(path)
		if err != nil {
			e.runtime.Fail(fmt.Errorf("the anchor of view %d is invalid: %w", e.votes.EnteredView(), err))
			return
		}
		e.view.selector.StartSelecting(lanes)
	}
	if isFirst {
		content, _ := e.selectContent(parent, 0)
		e.sendProposal(e.committee.NewChild(parent, content))
		return
	}
	weightLimit := e.getInFlightLimit()
	freeWeight := weightLimit
	for _, entry := range path {
		freeWeight -= entry.Block.Weight()
	}
	if freeWeight < weightLimit/8 {
		return
	}
	blockWeight := min(weightLimit/min(3, e.tuning.PipelineDepth), protocol.MaxBlockWeight-protocol.MaxBatchWeight)
	content, isNeeded := e.selectContent(parent, min(freeWeight, blockWeight))
	if !isNeeded {
		return
	}
	block := e.scheduleCheckpoint(e.committee.NewChild(parent, content))
	if block.Weight() < blockWeight {
		e.startInterval(block)
	}
	e.sendProposal(block)
}

// selectContent returns the content of the child of parent, and whether anything waits for that block.
// Batches need a recent time. After an idle period that takes an empty block first, whose certificate the
// next readings name.
func (e *Engine) selectContent(parent *protocol.Block, targetWeight int) (content protocol.BlockContent, isNeeded bool) {
	content = protocol.BlockContent{View: e.votes.EnteredView(), RecoveryRequests: e.requests.SelectRecoveries(parent), Change: e.requests.GetChange()}
	isNeeded = len(content.RecoveryRequests) > 0 || content.Change != nil
	if e.committee.Version == protocol.Version1 || targetWeight <= 0 || !e.view.selector.HasReadyBatch() {
		return content, isNeeded
	}
	content.ClockReadings = e.clock.TakeReadings(parent)
	if content.ClockReadings == nil && !e.clock.HasRecentTime(parent) {
		return content, isNeeded || !e.clock.IsRecent(parent.ID().Rank())
	}
	content.Batches = e.view.selector.SelectBatches(targetWeight)
	return content, true
}

func (e *Engine) sendProposal(block *protocol.Block) {
	proposal := e.identity.NewProposal(block)
	e.runtime.Broadcast(proposal)
	e.addProposal(proposal)
	e.view.lastProposed = block
	e.clock.RecordPrepare(block.ID().Rank())
}

// scheduleCheckpoint defers the checkpoint that block calls for if the cluster is loaded and the last one
// is recent. Near the peak, the byte interval alone would nearly double the disk traffic.
func (e *Engine) scheduleCheckpoint(block *protocol.Block) *protocol.Block {
	if e.committee.IsCheckpoint(block) && e.timing.IsLoaded() && e.runtime.Now() < e.nextCheckpointAt {
		e.runtime.Mark("checkpoint_deferred")
		block.DefersCheckpoint = true
		block.Seal()
	}
	if e.committee.IsCheckpoint(block) {
		e.nextCheckpointAt = e.runtime.Now() + checkpointTimeouts*e.committee.BaseTimeout
	}
	return block
}
