package statesync

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/backfill"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxPendingWeight bounds the committed blocks that wait for execution or for the log.
const maxPendingWeight = 24 << 20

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
	// results can be read from the log or that a snapshot covered.
	Executed ExecutedState
	Stored   ExecutedState

	executingWeight int
	// isPaused is set while the executor's state is being replaced.
	isPaused bool
	// installedSequence is that of the last installed snapshot.
	installedSequence protocol.Sequence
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
		block, certificate := p.chain.CommitNext()
		if block == nil {
			return
		}
		p.log.Write(block.Block.Weight(), func(store *storage.Store) { store.Commit(block, certificate) })
		p.executeBlock(block)
	}
}

func (p *Pipeline) executeBlock(block *protocol.FullBlock) {
	// The constant bounds the number of empty blocks in the queue.
	weight := block.Block.Weight() + 1024
	p.executingWeight += weight
	manifest := p.checkpoints.beginCheckpoint(block.Block, p.chain.Lanes())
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
		p.log.Write(len(results.Data), func(store *storage.Store) { store.AppendResults(state.Sequence, results) })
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

// GetPosition returns how far the log extends.
func (p *Pipeline) GetPosition() backfill.Position {
	return backfill.Position{
		Top:               backfill.Anchor{Sequence: p.Stored.Sequence, BlockHash: p.Stored.BlockHash, ResultChain: p.Stored.ResultChain},
		InstalledSequence: p.installedSequence, IsCatchingUp: p.isPaused || p.chain.IsBehind(),
	}
}
