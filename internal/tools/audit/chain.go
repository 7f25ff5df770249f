package audit

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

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
	// certificateErr is storage.ErrDamaged if the log has lost the certificate.
	certificateErr error
	// committee is that of the block. It is set once the signatures are verified.
	committee *protocol.Committee
	// invalidBatches describes each batch that its origin has signed, but whose requests are not all signed by their clients.
	invalidBatches []string
}

func newGenesisEntry() *entry { return &entry{block: &protocol.FullBlock{Block: &protocol.Block{}}} }

// chainReader reads history in order and checks every signature and the hash chains of blocks and results.
type chainReader struct {
	// log is nil in an audit of the archive alone.
	log      *storage.Store
	archived *archive.UnverifiedReader
	// proven holds the epochs that stored proofs establish, and derived adds those that the headers read so far do.
	proven  *protocol.Epochs
	derived atomic.Pointer[protocol.Epochs]
	// onEpochs is Replica.OnEpochs.
	onEpochs func(*protocol.Epochs)
	// previous is the last entry read, or nil.
	previous *entry
	// archivedGaps holds the unpruned sequences that are read from the archive.
	archivedGaps storage.Ranges
	// allowsMissingResults accepts a block whose results are missing or damaged, and results after it.
	allowsMissingResults bool
}

func (r *Replica) newChainReader(ctx context.Context, log *storage.Store) (*chainReader, error) {
	known := r.getKnownEpochs()
	genesis := known.GetCommittee(0)
	archived, err := archive.OpenUnverified(ctx, r.Archive, genesis.ClusterID)
	if err != nil {
		return nil, err
	}
	c := &chainReader{log: log, archived: archived, onEpochs: r.OnEpochs}
	proofs, err := c.readEpochProofs(ctx, genesis)
	if err == nil {
		c.proven, err = known.VerifyAndAppend(proofs...)
	}
	if err != nil {
		return nil, err
	}
	c.setDerived(c.proven)
	return c, nil
}

func (c *chainReader) setDerived(epochs *protocol.Epochs) {
	c.derived.Store(epochs)
	if c.onEpochs != nil {
		c.onEpochs(epochs)
	}
}

func (c *chainReader) readEpochProofs(ctx context.Context, genesis *protocol.Committee) ([]*protocol.EpochProof, error) {
	if c.log == nil {
		return c.archived.ReadEpochProofs(ctx)
	}
	stored, err := c.log.ReadEpochs(genesis)
	if err != nil {
		return nil, err
	}
	return stored.ListProofs(0), nil
}

// readRange calls visit for each sequence from first through last. Reading, hashing and signature
// checks run ahead on every core.
func (c *chainReader) readRange(ctx context.Context, first, last protocol.Sequence, visit func(*entry) error) error {
	const entriesPerCore = 4
	return pipeline.Map(ctx, entriesPerCore*runtime.GOMAXPROCS(0), func(_ context.Context, emit func(protocol.Sequence) error) error {
		for sequence := first; sequence <= last; sequence++ {
			if err := emit(sequence); err != nil {
				return err
			}
		}
		return nil
	}, func(sequence protocol.Sequence) (*entry, error) {
		loaded, err := c.loadEntry(ctx, sequence)
		// The header that starts the block's epoch may not have been read yet.
		if err == nil && loaded.block.Block.Epoch <= c.derived.Load().Latest().Epoch {
			err = c.verifySignatures(loaded)
		}
		return loaded, err
	}, func(next *entry) error {
		if err := c.linkEntry(next); err != nil {
			return err
		}
		return visit(next)
	})
}

func (c *chainReader) loadEntry(ctx context.Context, sequence protocol.Sequence) (loaded *entry, err error) {
	if c.log == nil || c.archivedGaps.Contains(sequence) || c.log.ListPrunedRanges().Contains(sequence) {
		block, err := c.archived.ReadBlock(ctx, sequence)
		if err != nil {
			return nil, fmt.Errorf("read block: %w", err)
		}
		loaded = &entry{block: &block.FullBlock, results: block.Results, certificate: block.Certificate}
	} else if loaded, err = loadLogEntry(c.log, sequence, c.allowsMissingResults); err != nil {
		return nil, err
	}
	if actual := loaded.block.Block.Sequence; actual != sequence {
		return nil, fmt.Errorf("block stored at sequence %d has sequence %d", sequence, actual)
	}
	loaded.resultChain = loaded.results.Chain(loaded.block.Block.Hash)
	return loaded, nil
}

func loadLogEntry(log *storage.Store, sequence protocol.Sequence, allowsDamagedResults bool) (*entry, error) {
	block, err := log.ReadBlock(sequence)
	if err != nil {
		return nil, fmt.Errorf("read block: %w", err)
	}
	loaded := &entry{block: block}
	if loaded.results, err = log.ReadResults(sequence); err != nil {
		isMissing := errors.Is(err, storage.ErrNotFound) || allowsDamagedResults && errors.Is(err, storage.ErrDamaged)
		if loaded.resultsErr = fmt.Errorf("read results: %w", err); !isMissing {
			return nil, loaded.resultsErr
		}
	}
	loaded.certificate, err = log.ReadCertificate(sequence)
	if loaded.certificateErr = err; err != nil && !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrDamaged) {
		return nil, fmt.Errorf("read certificate: %w", err)
	}
	return loaded, nil
}

func (c *chainReader) verifySignatures(loaded *entry) error {
	epochs, header := c.derived.Load(), loaded.block.Block
	if err := archive.VerifyCertificate(epochs, header, loaded.certificate); err != nil {
		return err
	}
	committee := epochs.GetCommittee(header.Epoch)
	if committee.Version > protocol.MaxVersion {
		return fmt.Errorf("block %d has protocol version %d, but this build supports at most %d", header.Sequence, committee.Version, protocol.MaxVersion)
	}
	if err := committee.VerifyHeader(header); err != nil {
		return fmt.Errorf("header of block %d: %w", header.Sequence, err)
	}
	for index, batch := range loaded.block.Batches {
		batchErr := committee.VerifyBatch(batch)
		if batchErr == nil {
			continue
		}
		if err := committee.VerifyOriginSignature(batch); err != nil {
			return fmt.Errorf("batch %d of block %d: %w", index, header.Sequence, err)
		}
		description := fmt.Sprintf("batch %d of block %d: %v (origin %d)", index, header.Sequence, batchErr, batch.Origin)
		loaded.invalidBatches = append(loaded.invalidBatches, description)
	}
	loaded.committee = committee
	return nil
}

// isCertified reports whether a commit certificate or an epoch proof names the block.
func (c *chainReader) isCertified(loaded *entry) bool {
	next := c.proven.GetCommittee(loaded.block.Block.Epoch + 1)
	return loaded.certificate != nil || next != nil && next.Base.Hash == loaded.block.Block.Hash
}

// linkEntry checks that next extends the previous entry, or genesis. Once results are missing, no
// later block may have any.
func (c *chainReader) linkEntry(next *entry) error {
	if next.committee == nil {
		if err := c.verifySignatures(next); err != nil {
			return err
		}
	}
	previous, header := c.previous, next.block.Block
	if err := c.followEpoch(next.committee, header); err != nil {
		return err
	}
	if header.Sequence == 1 {
		previous = newGenesisEntry()
	}
	if c.previous = next; previous == nil {
		return nil
	}
	if err := next.committee.ValidateChild(previous.block.Block, header); err != nil {
		return fmt.Errorf("hash chain is broken: %w", err)
	}
	if next.resultsErr == nil && (previous.resultsErr == nil || !c.allowsMissingResults) {
		return previous.checkNextResults(next)
	}
	return nil
}

// followEpoch checks that header lies within the epoch of committee, so that keys of an ended epoch can
// neither extend nor fork it. It derives the next committee from a header with a change.
func (c *chainReader) followEpoch(committee *protocol.Committee, header *protocol.Block) error {
	epochs := c.derived.Load()
	next := epochs.GetCommittee(header.Epoch + 1)
	switch {
	case header.Sequence <= committee.Base.Sequence || header.Closing != (protocol.Hash{}):
		return fmt.Errorf("block %d lies outside its epoch %d", header.Sequence, header.Epoch)
	case next != nil && (header.Sequence >= next.Base.Sequence || header.Change != nil) && header.Hash != next.Base.Hash:
		return fmt.Errorf("block %d contradicts the end of epoch %d at block %d", header.Sequence, header.Epoch, next.Base.Sequence)
	case next == nil && header.Change != nil:
		c.setDerived(epochs.Append(&protocol.EpochProof{Last: header}))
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
