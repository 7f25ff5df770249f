package statement

import (
	"context"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	indexInterval = 50 * time.Millisecond
	// An extract ends after flushInterval, or once its entries take flushSize bytes.
	flushInterval = 2 * time.Second
	flushSize     = 256 << 10
	// The weight of a block is its payload size plus blockWeight, and approximates the cost of reading it.
	blockWeight = 2 << 10
	// minExtractWeight is that of the shortest run of indexed blocks. A shorter one would save less than its query costs.
	minExtractWeight = 256 << 10
	// An extract is stored only if its blocks weigh minSavingFactor times its size. So the index takes at most that
	// fraction of the history, and a reader without it takes at most that multiple of the member's entries.
	minSavingFactor = 8
	// logToIndexRatio divides the size limit of the log to give that of the index.
	logToIndexRatio = 16
	// maxQueuedWeight bounds the blocks that wait. Any further one is in no extract.
	maxQueuedWeight = 64 << 20
)

// Indexer extends an Index with the blocks that a replica executes.
type Indexer struct {
	segmentWriter

	mutex        sync.Mutex
	queued       []protocol.ExecutedBlock
	queuedWeight uint64

	// current is the open extract, or the zero extract.
	current                    extract
	currentWeight, currentSize uint64
	lastStored                 protocol.Sequence
}

// NewIndexer returns an indexer that writes index while Run runs. logSizeLimit is in bytes, or 0 for none.
func NewIndexer(index Index, logSizeLimit int64) *Indexer {
	return &Indexer{segmentWriter: segmentWriter{index: index, sizeLimit: logSizeLimit / logToIndexRatio}}
}

func getWeight(block *protocol.Block) uint64 { return block.PayloadSize() + blockWeight }

// AddBlock queues an executed block. It never waits for the disk.
func (x *Indexer) AddBlock(block *protocol.FullBlock, results protocol.BlockResults, _ []protocol.Reply) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.queuedWeight < maxQueuedWeight {
		x.queued = append(x.queued, protocol.ExecutedBlock{FullBlock: *block, Results: results})
		x.queuedWeight += getWeight(block.Block)
	}
}

// Run indexes the queued blocks until ctx ends, and calls reportWrite with the result of each write.
func (x *Indexer) Run(ctx context.Context, reportWrite func(error)) {
	for elapsed := indexInterval; wait.Sleep(ctx, indexInterval) == nil; elapsed += indexInterval {
		x.indexBlocks(elapsed%flushInterval == 0, reportWrite)
	}
}

// indexBlocks empties the queue.
func (x *Indexer) indexBlocks(isFlushDue bool, reportWrite func(error)) {
	x.mutex.Lock()
	blocks := x.queued
	x.queued, x.queuedWeight = nil, 0
	x.mutex.Unlock()
	for _, block := range blocks {
		if block.Results.PreviousChain != x.current.chainAfter || x.currentSize >= flushSize {
			x.flushExtract(reportWrite)
		}
		x.extendExtract(&block)
	}
	if isFlushDue && (x.currentWeight >= minExtractWeight || x.isWorthStoring()) {
		x.flushExtract(reportWrite)
	}
}

func (x *Indexer) isWorthStoring() bool {
	continuesStored := x.current.first != 0 && x.current.first == x.lastStored+1
	return (x.currentWeight >= minExtractWeight || continuesStored) && x.currentWeight >= minSavingFactor*x.currentSize
}

func (x *Indexer) flushExtract(reportWrite func(error)) {
	if x.isWorthStoring() {
		x.lastStored = x.current.last
		reportWrite(x.writeExtract(&x.current))
	}
	x.current, x.currentWeight, x.currentSize = extract{entries: x.current.entries[:0]}, 0, 0
}

func (x *Indexer) extendExtract(block *protocol.ExecutedBlock) {
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	if err != nil {
		return // The next block then begins a new extract.
	}
	current, header := &x.current, block.Block
	if current.first == 0 {
		current.first, current.chainBefore = header.Sequence, block.Results.PreviousChain
	}
	current.last, current.chainAfter, x.currentWeight = header.Sequence, block.Results.Chain(header.Hash), x.currentWeight+getWeight(header)
	for index := range requests {
		sender := requests[index].Member
		for executed := range requests[index].ListInstructions() {
			if creditor, isSettled := payment.PeekCreditorMember(executed.Result); !isSettled || sender != x.index.member && creditor != int(x.index.member) {
				continue
			}
			// The copy lets the block's memory go.
			data := slices.Concat(executed.Data, executed.Result)
			current.entries = append(current.entries, query.Entry{
				Sequence: header.Sequence, Index: executed.Index, Member: sender, Time: header.Time,
				Instruction: data[:len(executed.Data)], Result: data[len(executed.Data):],
			})
			x.currentSize += uint64(len(data) + query.ItemOverhead)
		}
	}
}
