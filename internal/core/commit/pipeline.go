package commit

import (
	"fmt"
	"sync/atomic"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxPendingWeight bounds the committed blocks that wait for execution or for the log.
const maxPendingWeight = 24 << 20

// maxBacklogSize is the unexecuted payload, in bytes, at which a replica that was behind has caught up. Under
// heavy load, chain.Window blocks are seconds of it, which a replica that also votes and serves may never make up.
const maxBacklogSize = 4 << 20

// Config is what a Pipeline is made of.
type Config struct {
	Runtime environment.Runtime
	Chain   *chain.Chain
	Log     *groupcommit.Queue
	Machine *Machine
	// OnCommitted runs on the loop once block is queued for execution, so that RunTask sees the state after it.
	OnCommitted func(block *protocol.Block)
	// OnExecuted runs on the execute queue after each block. isAnswering is the value of IsAnswering when the
	// block committed, and false after Halt.
	OnExecuted func(block *protocol.FullBlock, results protocol.BlockResults, replies []protocol.Reply, isAnswering bool)
	// OnReplies runs on the loop with the replies of each executed block, which it must not change.
	OnReplies func(replies []protocol.Reply)
	// OnState runs on the loop with each new value of Executed.
	OnState func(State)
	// IsAnswering reports whether clients may be answered.
	IsAnswering func() bool
}

type phase uint8

const (
	phaseLoading phase = iota
	phaseCommitting
	phaseInstalling
	phaseReplaying
)

// Pipeline passes committed blocks to the log and the machine.
type Pipeline struct {
	config Config

	executed, stored State
	// installedSequence is that of the last snapshot that replaced the state.
	installedSequence protocol.Sequence
	// certifiedSequence is that of the last certificate that this process has stored.
	certifiedSequence protocol.Sequence
	executingWeight   int
	phase             phase
	isHalted          atomic.Bool

	loadingSnapshot *protocol.Manifest
	// advanceLoad is set while the load waits between two tasks.
	advanceLoad func()
}

// NewPipeline returns a pipeline without a state. Load must be called next.
func NewPipeline(config Config) *Pipeline { return &Pipeline{config: config} }

// Executed returns the state after the last executed block.
func (p *Pipeline) Executed() State { return p.executed }

// Stored returns the last state whose results can be read from the log, or that a snapshot installed.
func (p *Pipeline) Stored() State { return p.stored }

// InstalledSequence returns the sequence of the last installed snapshot, below which the log has a gap, or 0.
func (p *Pipeline) InstalledSequence() protocol.Sequence { return p.installedSequence }

// IsFull reports whether committing waits for execution or for the log.
func (p *Pipeline) IsFull() bool {
	return p.executingWeight+p.config.Log.GetWeight() >= maxPendingWeight
}

// IsPaused reports whether the pipeline commits nothing.
func (p *Pipeline) IsPaused() bool { return p.phase != phaseCommitting || p.isHalted.Load() }

// IsLoading reports whether Load has yet to finish. Until then the tip is the genesis block.
func (p *Pipeline) IsLoading() bool { return p.phase == phaseLoading }

// Halt stops committing and answering for the rest of the process.
func (p *Pipeline) Halt() { p.isHalted.Store(true) }

// Advance commits every block that is ready, as far as the queues have room.
func (p *Pipeline) Advance() {
	if p.advanceLoad != nil {
		p.advanceLoad()
	}
	p.config.Chain.SetBacklog(p.config.Chain.IsBehind() && p.HasBacklog())
	for !p.IsPaused() && !p.IsFull() {
		block, certificate := p.config.Chain.CommitNext()
		if block == nil {
			p.storeTipCertificate()
			return
		}
		if certificate != nil {
			p.certifiedSequence = block.Block.Sequence
		}
		p.config.Log.Write(block.Block.Weight(), func(store *storage.Store) { store.Commit(block, certificate) })
		p.executeBlock(block)
		p.config.OnCommitted(block.Block)
	}
}

// storeTipCertificate stores the certificate of a tip that came from a snapshot. Nothing else in the log would prove
// the backfilled blocks until the next commit.
func (p *Pipeline) storeTipCertificate() {
	certificate, tip := p.config.Chain.Certified(), p.config.Chain.Tip()
	if tip.Sequence > p.certifiedSequence && certificate != nil && certificate.Block.Hash == tip.Hash {
		p.certifiedSequence = tip.Sequence
		p.config.Log.Write(0, func(store *storage.Store) { store.AppendCertificate(tip.Sequence, certificate) })
	}
}

// HasBacklog reports whether more than maxBacklogSize bytes are decided and not yet executed.
func (p *Pipeline) HasBacklog() bool {
	blocks := p.config.Chain
	return blocks.GetDecidedHeader().TotalBytes-blocks.Tip().TotalBytes+uint64(p.executingWeight) > maxBacklogSize
}

// RunTask runs work on the execute queue, after the blocks that have committed so far, then done on the loop.
func (p *Pipeline) RunTask(work func(*Machine), done func()) {
	p.config.Runtime.Submit(environment.QueueExecute, func() { work(p.config.Machine) }, done)
}

// getQueueWeight is positive even for an empty block.
func getQueueWeight(block *protocol.Block) int { return block.Weight() + 1024 }

func (p *Pipeline) executeBlock(block *protocol.FullBlock) {
	weight := getQueueWeight(block.Block)
	p.executingWeight += weight
	isAnswering := p.config.IsAnswering()
	committedAt := p.config.Runtime.Now()
	var results protocol.BlockResults
	var replies []protocol.Reply
	var state State
	var err error
	p.RunTask(func(machine *Machine) {
		if results, replies, err = machine.ApplyBlock(block); err == nil {
			p.config.OnExecuted(block, results, replies, isAnswering && !p.isHalted.Load())
			state = machine.GetState()
		}
	}, func() {
		if err != nil {
			p.config.Runtime.Fail(fmt.Errorf("execute a committed block: %w", err))
			return
		}
		p.executingWeight -= weight
		p.config.Runtime.RecordStage(environment.StageExecution, committedAt)
		p.config.OnReplies(replies)
		p.config.Log.Write(len(results.Data), func(store *storage.Store) { store.AppendResults(state.Sequence, results) })
		p.setExecuted(state)
	})
}

func (p *Pipeline) setExecuted(state State) {
	p.executed = state
	p.config.Log.AfterFlush(func() { p.stored = state })
	p.config.OnState(state)
}

// InstallSnapshot replaces the state and the tip with manifest, which is above the tip, then calls done.
// After an error no state is loaded, and the pipeline stays paused.
func (p *Pipeline) InstallSnapshot(manifest *protocol.Manifest, reader execution.ChunkReader, done func(error)) {
	p.phase = phaseInstalling
	var state State
	var err error
	p.RunTask(func(machine *Machine) {
		if err = machine.Restore(manifest, reader); err == nil {
			state = machine.GetState()
		}
	}, func() {
		if err == nil {
			p.installedSequence = state.Sequence
			p.resumeAt(manifest, state)
		}
		done(err)
	})
}

func (p *Pipeline) resumeAt(tip *protocol.Manifest, state State) {
	p.phase = phaseCommitting
	p.config.Chain.InstallSnapshot(tip)
	p.config.Chain.SetBacklog(p.HasBacklog())
	p.setExecuted(state)
}
