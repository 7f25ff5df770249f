package audit

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/support/pipeline"
)

// entry is what a source holds for one sequence.
type entry struct {
	block       *protocol.FullBlock
	certificate *protocol.Certificate
	results     protocol.BlockResults
	resultChain protocol.Hash
	// resultsErr is storage.ErrNotFound for a block that the replica has not executed yet.
	resultsErr error
	// certificateErr is storage.ErrDamaged or storage.ErrNotFound if certificate is nil.
	certificateErr error
}

func newGenesisEntry() *entry { return &entry{block: &protocol.FullBlock{Block: &protocol.Block{}}} }

// chainReader reads history in order and checks the hash chains of blocks and results.
type chainReader struct {
	source archive.Source
	// cluster, if it is not nil, verifies every certificate and batch.
	committee        *protocol.Committee
	checksSignatures bool
	// previous is the last entry read, or nil.
	previous *entry
}

// errStopReading makes readRange return nil after the current entry.
var errStopReading = errors.New("stop reading")

// readRange calls visit for each sequence from first through last. Reading, hashing and signature
// checks run ahead on every core.
func (c *chainReader) readRange(ctx context.Context, first, last protocol.Sequence, visit func(*entry) error) error {
	const entriesPerCore = 4
	err := pipeline.Map(ctx, entriesPerCore*runtime.GOMAXPROCS(0), func(_ context.Context, emit func(protocol.Sequence) error) error {
		for sequence := first; sequence <= last; sequence++ {
			if err := emit(sequence); err != nil {
				return err
			}
		}
		return nil
	}, c.loadEntry, func(next *entry) error {
		if err := c.linkEntry(next); err != nil {
			return err
		}
		return visit(next)
	})
	if errors.Is(err, errStopReading) {
		return nil
	}
	return err
}

func (c *chainReader) loadEntry(sequence protocol.Sequence) (*entry, error) {
	block, err := c.source.ReadBlock(sequence)
	if err != nil {
		return nil, fmt.Errorf("read block: %w", err)
	}
	if block.Block.Sequence != sequence {
		return nil, fmt.Errorf("block stored at sequence %d has sequence %d", sequence, block.Block.Sequence)
	}
	loaded := &entry{block: block}
	if loaded.results, err = c.source.ReadResults(sequence); err != nil {
		if loaded.resultsErr = fmt.Errorf("read results: %w", err); !errors.Is(err, storage.ErrNotFound) {
			return nil, loaded.resultsErr
		}
	}
	loaded.resultChain = loaded.results.Chain(block.Block.Hash)
	loaded.certificate, err = c.source.ReadCertificate(sequence)
	if loaded.certificateErr = err; err != nil && !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrDamaged) {
		return nil, fmt.Errorf("read certificate: %w", err)
	}
	if err == nil && (loaded.certificate.Phase != protocol.PhaseCommit || loaded.certificate.Block != block.Block.ID()) {
		return nil, fmt.Errorf("certificate stored at sequence %d is not a commit certificate of that block", sequence)
	}
	return loaded, c.verifySignatures(loaded)
}

func (c *chainReader) verifySignatures(loaded *entry) error {
	if !c.checksSignatures {
		return nil
	}
	for index, batch := range loaded.block.Batches {
		if err := c.committee.VerifyBatch(batch); err != nil {
			return fmt.Errorf("batch %d of block %d: %w", index, loaded.block.Block.Sequence, err)
		}
	}
	if loaded.certificate == nil {
		return nil
	}
	return c.committee.VerifyCertificate(loaded.certificate)
}

// linkEntry checks that next extends the previous entry, or genesis. Once results are missing, no
// later block may have any.
func (c *chainReader) linkEntry(next *entry) error {
	previous, header := c.previous, next.block.Block
	if header.Sequence == 1 {
		previous = newGenesisEntry()
	}
	if c.previous = next; previous == nil {
		return nil
	}
	if err := c.committee.ValidateChild(previous.block.Block, header); err != nil {
		return fmt.Errorf("hash chain is broken: %w", err)
	}
	if next.resultsErr == nil {
		return previous.checkNextResults(next)
	}
	return nil
}

func (e *entry) checkNextResults(next *entry) error {
	if e.resultsErr == nil && next.results.PreviousChain != e.resultChain {
		sequence := next.block.Block.Sequence
		return fmt.Errorf("result chain is broken: the results of block %d do not follow those of block %d", sequence, sequence-1)
	}
	return e.resultsErr
}
