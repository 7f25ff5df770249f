package consensus

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// The weight in flight is what committed in the last two fifths of a timeout plus four base round
// trips, within these limits, so that a full pipeline stays inside the timeout on any hardware.
const (
	minInFlightWeight = 1 << 20
	maxInFlightWeight = maxUncommittedWeight / 2
)

// loadedPacingFactor lengthens the block interval of a loaded cluster. Its requests then wait mostly for
// signature checks and execution, which the latency of blocks leaves out; see journal/pacing.md.
const loadedPacingFactor = 3

// checkpointTimeouts is the period, in base timeouts, below which a busy leader defers checkpoints.
const checkpointTimeouts = 10

func (e *Engine) getInFlightLimit() int {
	percent := 40 + int(400*e.BaseRoundTrip/e.Timeout)
	return min(max(e.pool.GetRecentWeight()*percent/100, minInFlightWeight*e.GetWindowFactor()), maxInFlightWeight)
}

// proposeBlock proposes the first block of a view at once, even if empty, and later ones when there is
// work and the pipeline and the block interval allow.
func (e *Engine) proposeBlock() {
	parent := e.view.lastProposed
	if parent == nil || parent.Sequence < e.Chain.GetDecidedID().Sequence {
		return
	}
	isFirst := parent.View < e.votes.Entered
	if !isFirst && (parent.Sequence-e.Chain.Tip.Sequence >= protocol.Sequence(e.Tuning.PipelineDepth) || !e.blockPacer.IsReady()) {
		return
	}
	path, isLinked, _ := e.Chain.GetPath(parent.ID())
	if isLinked && !e.pool.IsSelecting() {
		lanes, err := e.Chain.GetLanesAfter(path)
		if err != nil {
			e.Fail(fmt.Errorf("the anchor of view %d is invalid: %w", e.votes.Entered, err))
			return
		}
		e.pool.StartSelecting(lanes)
	}
	weightLimit := e.getInFlightLimit()
	freeWeight := weightLimit
	for _, entry := range path {
		freeWeight -= entry.Block.Weight()
	}
	if !isFirst && freeWeight < weightLimit/8 {
		return
	}
	blockWeight := min(weightLimit/min(3, e.Tuning.PipelineDepth), protocol.MaxBlockWeight-protocol.MaxBatchWeight)
	items := e.pool.SelectBatches(min(freeWeight, blockWeight))
	recoveries := e.pool.SelectRecoveries(parent)
	if !isFirst && len(items)+len(recoveries) == 0 {
		return
	}
	refs := make([]protocol.BatchRef, len(items))
	for index, item := range items {
		refs[index] = item.BatchRef
	}
	proposal := e.NewProposal(e.scheduleCheckpoint(e.Committee.NewChild(parent, protocol.BlockContent{View: e.votes.Entered, Batches: refs, RecoveryRequests: recoveries})))
	e.Broadcast(proposal)
	copy(e.addProposal(proposal).Items, items)
	e.view.lastProposed = proposal.Block
	if proposal.Block.Weight() < blockWeight {
		percent := e.Tuning.PacingPercent
		if e.pool.IsLoaded() {
			percent *= loadedPacingFactor
		}
		e.blockPacer.StartInterval(e.GetPacedInterval(e.Tuning.BlockInterval, &e.blockLatency, 2, percent))
	}
}

// scheduleCheckpoint defers the checkpoint that block calls for if the cluster is busy and the last one
// is recent. Near the peak, the byte interval alone would nearly double the disk traffic. A peer that is
// far behind cannot replay such a long interval, so it gets fresh checkpoints.
func (e *Engine) scheduleCheckpoint(block *protocol.Block) *protocol.Block {
	if e.Committee.IsCheckpoint(block) && e.pool.IsBusy() && !e.pool.IsPeerFarBehind() && e.Now() < e.nextCheckpointAt {
		e.Mark("checkpoint_deferred")
		block.DefersCheckpoint = true
		block.Seal()
	}
	if e.Committee.IsCheckpoint(block) {
		e.nextCheckpointAt = e.Now() + checkpointTimeouts*e.Committee.BaseTimeout
	}
	return block
}
