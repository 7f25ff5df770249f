package commit

import (
	"cmp"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// maxReplayedCheckpoints bounds the replay at start. A longer one means that snapshots were damaged,
	// and a transfer from peers is then quicker.
	maxReplayedCheckpoints = 4
	// spanWeight is the weight of the blocks that one task replays.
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

// logSpan holds consecutive blocks of the log.
type logSpan struct {
	blocks []storedBlock
	// isLast is set if the replay ends after blocks. err is then nil, unless reading the next block has failed.
	isLast bool
	err    error
}

// logReader reads, decodes and hashes the blocks of the log, up to the first that is missing or damaged.
type logReader struct {
	store           *storage.Store
	epochs          *protocol.Epochs
	nextSequence    protocol.Sequence
	checkpointCount int
}

func (r *logReader) readSpan() (span logSpan) {
	for weight := 0; weight < spanWeight; r.nextSequence++ {
		block, err := r.store.ReadBlock(r.nextSequence)
		if errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged) || r.checkpointCount == maxReplayedCheckpoints {
			span.isLast = true
			break
		}
		if err != nil {
			span.isLast = true
			span.err = fmt.Errorf("replay block %d: %w", r.nextSequence, err)
			break
		}
		span.blocks = append(span.blocks, readStoredResults(r.store, block))
		weight += getQueueWeight(block.Block)
		// The interval may differ by epoch. The block's epoch is unknown if its proof is damaged.
		committee := cmp.Or(r.epochs.GetCommittee(block.Block.Epoch), r.epochs.Latest())
		if committee.IsCheckpoint(block.Block) {
			r.checkpointCount++
		}
	}
	return span
}
