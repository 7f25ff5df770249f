// Package querytest executes requests in blocks without consensus, as history for tests.
package querytest

import (
	"context"
	"errors"
	"sync"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
)

// ErrMissing is the error of a block that a View does not hold.
var ErrMissing = errors.New("block is not stored")

// Chain is one history. It is safe for concurrent use.
type Chain struct {
	origin   *protocol.Identity
	mutex    sync.Mutex
	executor *execution.Executor
	// blocks is indexed by sequence.
	blocks        []protocol.ExecutedBlock
	clockReadings []protocol.ClockReading
}

// NewChain returns an empty history whose batches origin signs.
func NewChain(origin *protocol.Identity, app application.Application) (*Chain, error) {
	chain := &Chain{origin: origin, executor: execution.New(origin.Committee, app), blocks: make([]protocol.ExecutedBlock, 1)}
	chain.blocks[0].Block = &protocol.Block{}
	return chain, chain.executor.LoadGenesis()
}

// AppendBlock executes a block with one batch for each request.
func (c *Chain) AppendBlock(requests ...*protocol.Request) []protocol.Reply {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var batches []*protocol.Batch
	var references []protocol.BatchRef
	for index := range requests {
		position := protocol.Position{Incarnation: uint64(len(c.blocks)), Number: uint64(index + 1)}
		batches = append(batches, c.origin.NewBatch(position, requests[index:index+1]))
		references = append(references, batches[index].BatchRef)
	}
	return c.executeBlock(batches, protocol.BlockContent{View: 1, Batches: references, ClockReadings: c.clockReadings})
}

func (c *Chain) executeBlock(batches []*protocol.Batch, content protocol.BlockContent) []protocol.Reply {
	block := protocol.FullBlock{Block: c.origin.Committee.NewChild(c.blocks[len(c.blocks)-1].Block, content), Batches: batches}
	results, replies := c.executor.Execute(&block)
	c.blocks = append(c.blocks, protocol.ExecutedBlock{FullBlock: block, Results: results})
	return replies
}

// GetLastSequence returns the sequence of the newest block.
func (c *Chain) GetLastSequence() protocol.Sequence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return protocol.Sequence(len(c.blocks) - 1)
}

// View is the part of a chain that one replica holds. It implements queryserver.Source.
type View struct {
	Chain *Chain
	// HasBlock is called at every read.
	HasBlock func(protocol.Sequence) bool
}

// ReadExecutedBlock returns the block at sequence.
func (v View) ReadExecutedBlock(_ context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	v.Chain.mutex.Lock()
	defer v.Chain.mutex.Unlock()
	if sequence == 0 || sequence >= protocol.Sequence(len(v.Chain.blocks)) || !v.HasBlock(sequence) {
		return protocol.ExecutedBlock{}, ErrMissing
	}
	return v.Chain.blocks[sequence], nil
}

// ReadMemberBlock returns what member executed at sequence.
func (v View) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	block, err := v.ReadExecutedBlock(ctx, sequence)
	if err != nil {
		return nil, err
	}
	return block.SelectMember(member)
}
