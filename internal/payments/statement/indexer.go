package statement

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	indexInterval = 50 * time.Millisecond
	// The weight of a block is its payload size plus blockWeight, and approximates the cost of reading it.
	blockWeight = 2 << 10
	// minGapWeight is that of the smallest gap in the index. Skipping less would save less than the extra query costs.
	minGapWeight = 256 << 10
	// maxQueuedWeight bounds the blocks that wait. Any further one is in no gap.
	maxQueuedWeight = 64 << 20
)

// Indexer extends an Index with the blocks that a replica executes.
type Indexer struct {
	index Index

	mutex        sync.Mutex
	queued       []protocol.ExecutedBlock
	queuedWeight uint64

	// current is the latest gap, or the zero gap.
	current       gap
	currentWeight uint64
}

// NewIndexer returns an indexer that writes index while Run runs.
func NewIndexer(index Index) *Indexer { return &Indexer{index: index} }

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
	for wait.Sleep(ctx, indexInterval) == nil {
		if gaps := x.takeGaps(); len(gaps) > 0 {
			reportWrite(x.index.writeGaps(gaps))
		}
	}
}

// takeGaps empties the queue and returns the gaps that it began or extended.
func (x *Indexer) takeGaps() (gaps []gap) {
	x.mutex.Lock()
	blocks := x.queued
	x.queued, x.queuedWeight = nil, 0
	x.mutex.Unlock()
	decoder := entryDecoder{member: x.index.member}
	for _, block := range blocks {
		sequence := block.Block.Sequence
		if !decoder.canSkipBlock(&block) {
			continue
		}
		if x.current.first == 0 || x.current.last != sequence-1 {
			x.current.first, x.currentWeight = sequence, 0
		}
		x.current.last, x.currentWeight = sequence, x.currentWeight+getWeight(block.Block)
		if count := len(gaps); count > 0 && gaps[count-1].first == x.current.first {
			gaps[count-1] = x.current
		} else if x.currentWeight >= minGapWeight {
			gaps = append(gaps, x.current)
		}
	}
	return gaps
}

func (d *entryDecoder) canSkipBlock(block *protocol.ExecutedBlock) bool {
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	for index := range requests {
		for executed := range requests[index].ListInstructions() {
			if d.decodeEntry(&query.Entry{Member: requests[index].Member, Instruction: executed.Data, Result: executed.Result}) {
				return false
			}
		}
	}
	return err == nil
}

// writeGaps appends gaps, or extends the last record with one. It ignores those that a restart has replayed.
func (x Index) writeGaps(gaps []gap) error {
	file, recordCount, err := x.openFile(os.O_RDWR | os.O_CREATE)
	if err != nil {
		return err
	}
	stored := x.readGap(file, recordCount-1)
	for _, next := range gaps {
		if next.last <= stored.last {
			continue
		}
		if next.first <= stored.last {
			next.first = stored.first
			recordCount--
		}
		record := x.encodeGap(next)
		if _, err = file.WriteAt(record[:], int64(recordCount)*recordSize); err != nil {
			break
		}
		stored, recordCount = next, recordCount+1
	}
	return errors.Join(err, file.Close())
}
