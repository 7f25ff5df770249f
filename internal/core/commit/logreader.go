package commit

import (
	"cmp"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// maxReplayedCheckpoints bounds the replay at start. A longer one means that snapshots were damaged,
	// and a transfer from peers is then quicker.
	maxReplayedCheckpoints = 4
	// spanWeight is the weight of the blocks that one task reads, and another replays.
	spanWeight = 1 << 20
)

// storedBlock is a block of the log, with its results or the error of reading them.
type storedBlock struct {
	block        *protocol.FullBlock
	results      protocol.BlockResults
	resultsError error
}

func readStoredResults(store *storage.Store, block *protocol.FullBlock) storedBlock {
	results, err := store.ReadResults(block.Block.Sequence)
	return storedBlock{block: block, results: results, resultsError: err}
}

// logReader reads, decodes and hashes the blocks of the log one span ahead of their replay.
type logReader struct {
	runtime environment.Runtime
	store   *storage.Store
	epochs  *protocol.Epochs

	// These fields belong to the reading task.
	nextSequence    protocol.Sequence
	checkpointCount int
	isAtEnd         bool

	// span is valid if isSpanReady is set. Otherwise onSpan may be waiting for it.
	span        []storedBlock
	isSpanReady bool
	onSpan      func([]storedBlock)
}

// newLogReader starts reading at firstSequence.
func newLogReader(runtime environment.Runtime, store *storage.Store, epochs *protocol.Epochs, firstSequence protocol.Sequence) *logReader {
	r := &logReader{runtime: runtime, store: store, epochs: epochs, nextSequence: firstSequence}
	r.startReading()
	return r
}

// takeSpan calls onSpan on the loop with the next blocks. It gets none at the first block that is missing or damaged.
func (r *logReader) takeSpan(onSpan func([]storedBlock)) {
	r.onSpan = onSpan
	r.deliverSpan()
}

func (r *logReader) deliverSpan() {
	span, onSpan := r.span, r.onSpan
	if !r.isSpanReady || onSpan == nil {
		return
	}
	r.span = nil
	r.onSpan = nil
	if !r.isAtEnd {
		r.startReading()
	}
	onSpan(span)
}

func (r *logReader) startReading() {
	r.isSpanReady = false
	var span []storedBlock
	var err error
	r.runtime.Submit(environment.QueueHash, func() { span, err = r.readSpan() }, func() {
		if err != nil {
			r.runtime.Fail(err)
			return
		}
		r.span = span
		r.isSpanReady = true
		r.deliverSpan()
	})
}

func (r *logReader) readSpan() (span []storedBlock, _ error) {
	for weight := 0; weight < spanWeight; r.nextSequence++ {
		block, err := r.store.ReadBlock(r.nextSequence)
		if errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged) || r.checkpointCount == maxReplayedCheckpoints {
			r.isAtEnd = true
			break
		}
		if err != nil {
			return nil, fmt.Errorf("replay block %d: %w", r.nextSequence, err)
		}
		span = append(span, readStoredResults(r.store, block))
		weight += getQueueWeight(block.Block)
		// The interval may differ by epoch. The block's epoch is unknown if its proof is damaged.
		if committee := cmp.Or(r.epochs.GetCommittee(block.Block.Epoch), r.epochs.Latest()); committee.IsCheckpoint(block.Block) {
			r.checkpointCount++
		}
	}
	return span, nil
}
