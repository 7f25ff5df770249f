package statesync

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// rebuildDelay is how long the peers may supply nothing before a rebuild starts or is tried again.
	rebuildDelay = 5 * time.Second
	// rebuildStepWeight is the weight of the blocks that one step reads and executes.
	rebuildStepWeight = 1 << 20
)

// Archive is verified history outside the log.
type Archive interface {
	// ReadExecutedBlock runs off the loop and may block.
	ReadExecutedBlock(sequence protocol.Sequence) (protocol.ExecutedBlock, error)
}

// rebuild executes this replica's own archive and log if its snapshots left the state behind the log, and no peer
// supplies a later one. A transfer continues beside it, and replaces its state if it completes first.
type rebuild struct {
	Config
	// last is the end of the log at the start of the process.
	last protocol.Sequence
	// progressAt is when tip or fetchedBytes last rose.
	tip          protocol.Sequence
	fetchedBytes uint64
	progressAt   time.Duration
	isRunning    bool
}

func (r *rebuild) tick(getProgress func() Progress) {
	now, tip := r.Runtime.Now(), r.Chain.Tip().Sequence
	if tip >= r.last {
		return
	}
	if fetchedBytes := getProgress().FetchedBytes; r.isRunning || r.Pipeline.IsPaused() || tip > r.tip || fetchedBytes > r.fetchedBytes {
		r.tip, r.fetchedBytes, r.progressAt = tip, max(r.fetchedBytes, fetchedBytes), now
	} else if now-r.progressAt >= rebuildDelay {
		r.Runtime.Mark("state_rebuild_started")
		r.Runtime.Logger.Warn("no peer supplies the state; executing the stored history", "sequence", tip, "last_committed", r.last)
		r.runStep()
	}
}

func (r *rebuild) runStep() {
	tip := r.Chain.Tip().Sequence
	if r.isRunning = tip < r.last && !r.Pipeline.IsPaused(); !r.isRunning {
		return
	}
	var blocks []*protocol.FullBlock
	var err error
	r.Runtime.Submit(environment.QueueBackground, func() { blocks, err = r.readBlocks(tip + 1) }, func() {
		switch {
		case r.Pipeline.IsPaused() || r.Chain.Tip().Sequence != tip:
			r.isRunning = false
		case len(blocks) == 0:
			r.isRunning, r.progressAt = false, r.Runtime.Now()
			r.Runtime.Logger.Warn("cannot execute the stored history", "sequence", tip+1, "cause", err)
		default:
			r.Pipeline.ReplayBlocks(r.Store, blocks, r.runStep)
		}
	})
}

// readBlocks returns the blocks of one step from first on, up to any that is unreadable.
func (r *rebuild) readBlocks(first protocol.Sequence) (blocks []*protocol.FullBlock, _ error) {
	for sequence, weight := first, 0; sequence <= r.last && weight < rebuildStepWeight; sequence++ {
		block, err := r.Store.ReadBlock(sequence)
		if err != nil && r.Archive != nil {
			var archived protocol.ExecutedBlock
			archived, err = r.Archive.ReadExecutedBlock(sequence)
			block = &archived.FullBlock
		}
		if err != nil {
			return blocks, err
		}
		blocks, weight = append(blocks, block), weight+block.Block.Weight()+blockOverhead
	}
	return blocks, nil
}
