package statement

import (
	"context"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// A write takes about 25 system calls whatever its size, so blocks wait for indexInterval, or until they have
	// indexedWeight.
	indexInterval = 200 * time.Millisecond
	indexedWeight = 4 << 20
	// The weight of a block is its payload size plus blockWeight, and approximates its memory.
	blockWeight = 2 << 10
	// maxQueuedWeight bounds the blocks that wait. Any further one is left to FillIndex.
	maxQueuedWeight = 64 << 20
)

// Indexer extends an Index with the blocks that a replica executes.
type Indexer struct {
	index     Index
	extractor extractor
	// filled signals that the queue has reached indexedWeight.
	filled chan struct{}

	mutex        sync.Mutex
	queued       []protocol.ExecutedBlock
	queuedWeight uint64
}

// NewIndexer returns an indexer that writes index, which is from NewWritableIndex, while Run runs.
func NewIndexer(index Index) *Indexer {
	return &Indexer{index: index, extractor: extractor{member: index.member}, filled: make(chan struct{}, 1)}
}

// AddBlock queues an executed block. It never waits for the disk.
func (x *Indexer) AddBlock(block *protocol.FullBlock, results protocol.BlockResults, _ []protocol.Reply) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.queuedWeight < maxQueuedWeight {
		x.queued = append(x.queued, protocol.ExecutedBlock{FullBlock: *block, Results: results})
		x.queuedWeight += block.Block.PayloadSize() + blockWeight
	}
	if x.queuedWeight >= indexedWeight {
		wait.Notify(x.filled)
	}
}

// Run indexes the queued blocks until ctx ends.
func (x *Indexer) Run(ctx context.Context) {
	for {
		select {
		case <-x.filled:
		case <-time.After(indexInterval):
		case <-ctx.Done():
			return
		}
		x.indexBlocks()
	}
}

// indexBlocks empties the queue.
func (x *Indexer) indexBlocks() {
	x.mutex.Lock()
	blocks := x.queued
	x.queued, x.queuedWeight = nil, 0
	x.mutex.Unlock()
	extracts, err := x.extractor.readBlocks(blocks)
	for start, end := 0, 1; start < len(extracts); end++ {
		if end == len(extracts) || extracts[end].chainBefore != extracts[end-1].chainAfter {
			x.index.storeExtracts(extracts[start:end])
			start = end
		}
	}
	if err != nil {
		x.index.writer.reportWrite(err)
	}
}
