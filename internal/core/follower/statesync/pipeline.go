package statesync

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxPendingWeight bounds the committed blocks that wait for execution or for the log.
const maxPendingWeight = 24 << 20

// skippedDistance is the distance from the decided block beyond which a replay may skip storing.
const skippedDistance = 2 * chain.Window

// ExecutedState describes the replicated state after one block.
type ExecutedState struct {
	Sequence         protocol.Sequence
	BlockHash        protocol.Hash
	ResultChain      protocol.Hash
	InstructionCount uint64
}

// GetExecutedState describes executor, whose last executed block is block.
func GetExecutedState(block *protocol.Block, executor *execution.Executor) ExecutedState {
	return ExecutedState{
		Sequence: block.Sequence, BlockHash: block.Hash,
		ResultChain: executor.ResultChain(), InstructionCount: executor.InstructionCount(),
	}
}

// Pipeline passes committed blocks to the log and the executor.
type Pipeline struct {
	runtime     environment.Runtime
	peers       *peers.Table
	timing      *peers.Timing
	chain       *chain.Chain
	log         *groupcommit.Queue
	executor    *execution.Executor
	checkpoints *Checkpoints

	// OnExecuted runs on the execute queue after each block. isAnswering is the value of IsAnswering
	// when the block committed.
	OnExecuted func(block *protocol.FullBlock, results protocol.BlockResults, replies []protocol.Reply, isAnswering bool)
	// IsAnswering reports whether clients may be answered.
	IsAnswering func() bool
	// Executed is the state after the last executed block, and Stored that after the last one whose
	// results can be read from the log or were skipped.
	Executed ExecutedState
	Stored   ExecutedState

	executingWeight int
	// isPaused is set while the executor's state is being replaced.
	isPaused bool
	// gapCount is the number of gaps that snapshots and replays have left in the log, the last of
	// which ends at skippedSequence.
	gapCount        int
	skippedSequence protocol.Sequence
	// missingSequence is at or above every block of a replay that backfill has yet to store.
	missingSequence protocol.Sequence
}

// NewPipeline returns a pipeline whose executor has executed the tip of chain.
func NewPipeline(blocks *chain.Chain, log *groupcommit.Queue, executor *execution.Executor, checkpoints *Checkpoints) *Pipeline {
	state := GetExecutedState(blocks.Tip(), executor)
	return &Pipeline{
		runtime: checkpoints.runtime, peers: checkpoints.peers, timing: checkpoints.timing,
		chain: blocks, log: log, executor: executor, checkpoints: checkpoints, Executed: state, Stored: state,
	}
}

func (p *Pipeline) isFull() bool { return p.executingWeight+p.log.GetWeight() >= maxPendingWeight }

// Advance commits every block that is ready, as far as the queues have room.
func (p *Pipeline) Advance() {
	for !p.isPaused && !p.isFull() {
		entry := p.chain.GetDecidedEntry(p.chain.Tip().Sequence + 1)
		block, certificate := p.chain.CommitNext()
		if block == nil {
			return
		}
		// The log would drop its copy of a prepared block that is not marked as committed.
		isSkipped := !entry.IsStored && p.skipStoring(block.Block)
		if !isSkipped {
			p.log.Write(block.Block.Weight(), func(store *storage.Store) { store.Commit(block, certificate) })
		}
		p.executeBlock(block, isSkipped)
	}
}

// skipStoring reports whether block is left for backfill to store, so that a rejoiner's first vote does
// not wait for its disk. Only a long replay starts a gap, but any extends one.
func (p *Pipeline) skipStoring(block *protocol.Block) bool {
	decided := p.chain.GetDecidedID()
	if decided.Sequence-block.Sequence <= skippedDistance {
		return false
	}
	if p.gapCount == 0 || block.Sequence != p.skippedSequence+1 {
		if header := p.chain.GetHeader(decided.Hash); header == nil || header.TotalBytes-block.TotalBytes < p.peers.Committee().CheckpointBytes/4 {
			return false
		}
		p.gapCount++
	}
	p.runtime.Mark("replayed_without_storing")
	p.skippedSequence, p.missingSequence = block.Sequence, block.Sequence
	return true
}

func (p *Pipeline) executeBlock(block *protocol.FullBlock, isSkipped bool) {
	// The constant bounds the number of empty blocks in the queue.
	weight := block.Block.Weight() + 1024
	p.executingWeight += weight
	var manifest *protocol.Manifest
	// A replica that installs a snapshot drops its copies of earlier blocks, so the signers must hold all
	// that no earlier certificate covers. A snapshot on disk is signed at the next start, so none is taken.
	if p.missingSequence <= p.checkpoints.getCertifiedSequence() {
		manifest = p.checkpoints.beginCheckpoint(block.Block, p.chain.Lanes())
	}
	isAnswering := p.IsAnswering()
	var results protocol.BlockResults
	var state ExecutedState
	var capture *execution.Capture
	p.runtime.Submit(environment.QueueExecute, func() {
		var replies []protocol.Reply
		results, replies = p.executor.Execute(block)
		p.OnExecuted(block, results, replies, isAnswering)
		state = GetExecutedState(block.Block, p.executor)
		if manifest != nil {
			capture = p.executor.Capture()
		}
	}, func() {
		p.executingWeight -= weight
		if !isSkipped {
			p.log.Write(len(results.Data), func(store *storage.Store) { store.AppendResults(state.Sequence, results) })
		}
		p.setExecuted(state)
		if manifest != nil {
			p.checkpoints.saveCheckpoint(manifest, capture)
		}
	})
}

func (p *Pipeline) setExecuted(state ExecutedState) {
	p.Executed = state
	p.log.AfterFlush(func() { p.Stored = state })
}
