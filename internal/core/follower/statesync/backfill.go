package statesync

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// scrubPeriod is the time from the end of one pass over the history to the start of the next.
const scrubPeriod = 24 * time.Hour

// abandonTimeouts is the number of timeouts after which an unanswered gap is looked up again.
const abandonTimeouts = 20

// Backfill restores the blocks and results that a snapshot or a replay skipped or that the disk damaged. It works
// backwards from a trusted block, one response at a time and at a limited rate.
type Backfill struct {
	runtime  environment.Runtime
	timing   *peers.Timing
	tuning   *environment.Tuning
	verifier *peers.Verifier
	pipeline *Pipeline
	store    *storage.Store
	fetcher  *Fetcher

	isBusy bool
	pacer  *environment.Pacer
	// isComplete is the result of the last search, which began when the pipeline had left gapCount gaps.
	isComplete bool
	gapCount   int

	isScrubbing bool
	// scrubNext is the next sequence to check in the pass that ends at scrubLast.
	scrubNext   protocol.Sequence
	scrubLast   protocol.Sequence
	nextScrubAt time.Duration
}

// NewBackfill returns the backfill of the history below pipeline's state. lastStored is the last
// committed block that the log held at start.
func NewBackfill(pipeline *Pipeline, tuning *environment.Tuning, verifier *peers.Verifier, store *storage.Store, fetcher *Fetcher, lastStored protocol.Sequence) *Backfill {
	return &Backfill{
		runtime: pipeline.runtime, timing: pipeline.timing, tuning: tuning, verifier: verifier,
		pipeline: pipeline, store: store, fetcher: fetcher, pacer: environment.NewPacer(pipeline.runtime),
		scrubNext: 1, scrubLast: lastStored,
	}
}

// IsComplete reports whether every executed block and its results are stored.
func (b *Backfill) IsComplete() bool {
	return b.isComplete && b.gapCount == b.pipeline.gapCount
}

// Advance looks for the highest gap and starts to fetch it, unless the replica is still catching up.
func (b *Backfill) Advance() {
	p := b.pipeline
	if b.isBusy || p.isPaused || p.chain.IsBehind() || p.Stored.Sequence < p.skippedSequence || !b.pacer.IsReady() {
		return
	}
	b.isBusy = true
	top, gapCount, skippedSequence := p.Stored, p.gapCount, p.skippedSequence
	var first, last protocol.Sequence
	var hasGap bool
	var err error
	b.runtime.Submit(environment.QueueBackground, func() {
		if first, last, hasGap = b.store.FindGap(top.Sequence); hasGap && last < top.Sequence {
			top, err = b.readParentState(last + 1)
		}
	}, func() {
		b.isComplete, b.gapCount = !hasGap, gapCount
		if p.skippedSequence == skippedSequence {
			p.missingSequence = min(p.missingSequence, last)
		}
		if hasGap && err == nil {
			b.fetchHistory(first, top)
			return
		}
		b.isBusy = false
		b.pacer.StartInterval(2 * b.timing.StatusInterval())
	})
}

// readParentState returns the hashes that the stored block at sequence commits its parent to.
func (b *Backfill) readParentState(sequence protocol.Sequence) (ExecutedState, error) {
	header, err := b.store.ReadHeader(sequence)
	if err != nil {
		return ExecutedState{}, err
	}
	results, err := b.store.ReadResults(sequence)
	return ExecutedState{Sequence: sequence - 1, BlockHash: header.Parent, ResultChain: results.PreviousChain}, err
}

// fetchHistory stores one response of blocks from top down to at most first.
func (b *Backfill) fetchHistory(first protocol.Sequence, top ExecutedState) {
	startedAt, gapCount, isDone := b.runtime.Now(), b.gapCount, false
	b.fetcher.startJob(&job{
		sequence: top.Sequence,
		newRequest: func() protocol.FetchMessage {
			if !isDone && (gapCount != b.pipeline.gapCount || b.runtime.Now()-startedAt > abandonTimeouts*b.timing.NetworkTimeout()) {
				// A newer gap comes first, and an operator may have pruned this one.
				isDone, b.isBusy = true, false
			}
			if isDone {
				return nil
			}
			return &protocol.HistoryRequest{First: first, Last: top.Sequence}
		},
		handle: func(from protocol.MemberID, message protocol.FetchMessage, done func(bool)) {
			response, isExpected := message.(*protocol.HistoryResponse)
			if !isExpected || len(response.Blocks) == 0 || protocol.Sequence(len(response.Blocks)) > top.Sequence-first+1 {
				done(false)
				return
			}
			var err error
			b.runtime.Submit(environment.QueueVerify, func() { err = verifyHistory(response.Blocks, top) }, func() {
				if err != nil {
					b.verifier.Quarantine(from, err)
				} else if !isDone {
					isDone = true
					b.storeHistory(response.Blocks, startedAt)
				}
				done(err == nil)
			})
		},
	})
}

func verifyHistory(blocks []protocol.ExecutedBlock, top ExecutedState) error {
	blockHash, resultChain := top.BlockHash, top.ResultChain
	for index := range blocks {
		block := &blocks[index]
		if block.Block.Hash != blockHash || block.Results.Chain(blockHash) != resultChain {
			return errors.New("history does not match the hash chains")
		}
		blockHash, resultChain = block.Block.Parent, block.Results.PreviousChain
	}
	return nil
}

func (b *Backfill) storeHistory(blocks []protocol.ExecutedBlock, startedAt time.Duration) {
	b.runtime.Mark("history_backfilled")
	size := 0
	for index := range blocks {
		size += int(blocks[index].Block.PayloadSize()) + len(blocks[index].Results.Data)
	}
	log := b.pipeline.log
	log.Write(size, func(store *storage.Store) {
		for index := range blocks {
			store.AppendHistory(&blocks[index].FullBlock, blocks[index].Results)
		}
	})
	log.AfterSync(func() {
		b.isBusy = false
		b.pacer.StartInterval(time.Duration(size)*time.Second/time.Duration(b.tuning.BackfillBytesPerSecond) - (b.runtime.Now() - startedAt))
	})
}

// Scrub checks the next part of the stored history, so that damage becomes a gap while peers still
// have the data. It is called once per status interval.
func (b *Backfill) Scrub() {
	if b.isScrubbing || b.tuning.ScrubBytesPerSecond == 0 || b.runtime.Now() < b.nextScrubAt || b.pipeline.chain.IsBehind() {
		return
	}
	if b.scrubNext == 0 {
		b.scrubNext, b.scrubLast = 1, b.pipeline.Stored.Sequence
	}
	if b.scrubNext > b.scrubLast {
		b.scrubNext, b.nextScrubAt = 0, b.runtime.Now()+scrubPeriod
		return
	}
	b.isScrubbing = true
	next := b.scrubNext
	byteLimit := int(float64(b.tuning.ScrubBytesPerSecond) * b.timing.StatusInterval().Seconds())
	b.runtime.Submit(environment.QueueBackground, func() { next = b.store.Scrub(next, byteLimit) }, func() {
		if next <= b.scrubNext {
			// The store has wrapped around.
			next = b.scrubLast + 1
		}
		b.isScrubbing, b.scrubNext = false, next
	})
}
