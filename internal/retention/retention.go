// Package retention moves history from a replica's log to its archive: it writes files, verifies them against
// the replica's own history, and prunes what they hold. Commands and the running replica share these steps.
package retention

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

// manager holds the steps. Its methods need the lock of the archive.
type manager struct {
	log     *storage.Store
	archive *archive.Archive
}

// runLocked calls step under the lock, with what other processes have verified and pruned.
func (m manager) runLocked(ctx context.Context, step func() error) error {
	unlock, err := m.archive.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if err := errors.Join(m.archive.LoadCatalog(ctx), m.log.LoadPruneMark()); err != nil {
		return err
	}
	return step()
}

// listGaps returns what the log lacks below its newest block.
func (m manager) listGaps() storage.Ranges { return m.log.ListGaps(m.log.ListStoredRanges().Max()) }

// findChain returns the result chain after sequence, as the log or a verified file has it.
func (m manager) findChain(ctx context.Context, sequence protocol.Sequence) (chain protocol.Hash, found bool) {
	if results, err := m.log.ReadResults(sequence + 1); err == nil {
		return results.PreviousChain, true
	}
	if block, err := archive.ReadLogBlock(m.log, sequence); err == nil {
		return block.Results.Chain(block.Block.Hash), true
	}
	return m.archive.FindChain(ctx, sequence)
}

// verifyFile verifies a file that holds needed sequences, as far as the replica knows a result chain in it.
func (m manager) verifyFile(ctx context.Context, name archive.FileRange, needed storage.Ranges) (isVerified bool, err error) {
	needed = needed.Intersect(name.ToRanges()).Subtract(m.archive.ListRanges())
	if len(needed) == 0 {
		return false, nil
	}
	// The third choice serves a file from another member, whose range differs from that of the file it replaces.
	for _, through := range []protocol.Sequence{name.Last, needed.Max(), max(m.archive.FindFileStart(ctx, needed.Max()), 1) - 1} {
		if through < needed.Min() {
			continue
		}
		if chain, found := m.findChain(ctx, through); found {
			err := m.archive.VerifyFile(ctx, name, through, chain)
			return err == nil, err
		}
	}
	return false, nil
}

// listCandidates returns the files that may hold needed sequences, the newest first: each verified file
// yields the result chain for the one before it.
func (m manager) listCandidates(ctx context.Context, needed storage.Ranges) ([]archive.FileRange, error) {
	files, err := m.archive.ListFiles(ctx)
	needed = needed.Subtract(m.archive.ListRanges())
	files = slices.DeleteFunc(files, func(name archive.FileRange) bool { return len(needed.Intersect(name.ToRanges())) == 0 })
	slices.Reverse(files)
	return files, err
}

// archiveRange archives the blocks of name, or a prefix of them, unless a replica that shares the archive has
// done so. It returns the file that it wrote, if any. It replaces no file, because one that this replica
// finds wrong may be another's only copy: it takes a shorter range, and so another name, instead.
func (m manager) archiveRange(ctx context.Context, name archive.FileRange) (written *archive.FileRange, err error) {
	for {
		_, err = m.verifyFile(ctx, name, name.ToRanges())
		if !errors.Is(err, storage.ErrDamaged) || name.Last == name.First {
			break
		}
		name.Last = name.First + (name.Last-name.First)/2
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := m.archive.WriteFile(ctx, name, m.readBlock); err == nil {
		written = &name
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	_, err = m.verifyFile(ctx, name, name.ToRanges())
	return written, err
}

func (m manager) readBlock(sequence protocol.Sequence) (*archive.Block, error) {
	executed, err := archive.ReadLogBlock(m.log, sequence)
	if err != nil {
		return nil, err
	}
	certificate, err := m.readCertificate(sequence)
	return &archive.Block{ExecutedBlock: executed, Certificate: certificate}, err
}

// readCertificate returns nil for a block that only a later certificate proves.
func (m manager) readCertificate(sequence protocol.Sequence) (*protocol.Certificate, error) {
	certificate, err := m.log.ReadCertificate(sequence)
	if errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged) {
		err = nil
	}
	return certificate, err
}
