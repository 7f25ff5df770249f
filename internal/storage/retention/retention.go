// Package retention moves history from a replica's log to its archive: it writes files, verifies them against
// the replica's own history, and prunes what they hold. Commands and the running replica share these steps.
package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

// manager holds the steps. Its methods need the lock of the archive.
type manager struct {
	log     *storage.Store
	archive *archive.Archive
	// offlineThrough is Replica.OfflineThrough.
	offlineThrough protocol.Sequence
	// lockTimeout limits the wait for the lock. If it is 0, there is no limit.
	lockTimeout time.Duration
}

// runLocked calls step under the lock, with what other processes have verified and pruned. It repeats a step that
// an unreadable catalog object has failed, and saves the damage that has been found, even if ctx has ended.
func (m manager) runLocked(ctx context.Context, step func() error) error {
	unlock, err := m.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	runStep := func() error {
		if err := errors.Join(m.archive.LoadCatalog(ctx), m.log.LoadPruneMark()); err != nil {
			return err
		}
		return step()
	}
	err = runStep()
	isRepaired, repairError := m.archive.RepairCatalogs(ctx)
	if isRepaired && err != nil {
		err = runStep()
	}
	return cmp.Or(err, repairError, m.archive.SaveDamage(context.WithoutCancel(ctx)))
}

func (m manager) acquireLock(ctx context.Context) (unlock func(), err error) {
	lockContext, cancel := context.WithTimeout(ctx, cmp.Or(m.lockTimeout, math.MaxInt64))
	defer cancel()
	if unlock, err = m.archive.Lock(lockContext); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = fmt.Errorf("another process has held the lock of the catalog for %v; resume or end any suspended viewsync archive or prune", m.lockTimeout)
	}
	return unlock, err
}

// listGaps returns what the backfill has to fetch below the log's newest block.
func (m manager) listGaps() storage.Ranges { return m.log.ListGaps(m.log.ListStoredRanges().Max()) }

// listAllGaps is listGaps with the deferred gaps.
func (m manager) listAllGaps() storage.Ranges {
	return m.listAbsentRanges(storage.NewRange(1, m.log.ListStoredRanges().Max()))
}

// isGap reports whether a read of the log failed because the log lacks the item.
func isGap(err error) bool {
	return errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged)
}

// findChain returns the result chain after sequence, as the log or a verified file has it.
func (m manager) findChain(ctx context.Context, sequence protocol.Sequence) (chain protocol.Hash, found bool, _ error) {
	if results, err := m.log.ReadResults(sequence + 1); !isGap(err) {
		return results.PreviousChain, err == nil, err
	}
	switch block, err := archive.ReadLogBlock(m.log, sequence); {
	case err == nil:
		return block.Results.Chain(block.Block.Hash), true, nil
	case !isGap(err):
		return chain, false, err
	}
	return m.archive.FindChain(ctx, sequence)
}

// verifyFile verifies a file that holds needed sequences, as far as the replica knows a result chain in it.
func (m manager) verifyFile(ctx context.Context, name archive.FileRange, needed storage.Ranges) (isVerified bool, _ error) {
	needed = needed.Intersect(name.ToRanges()).Subtract(m.archive.ListRanges())
	if len(needed) == 0 {
		return false, nil
	}
	replacedStart, err := m.archive.FindFileStart(ctx, needed.Max())
	if err != nil {
		return false, err
	}
	// The third choice serves a file from another member, whose range differs from that of the file it replaces.
	for _, through := range []protocol.Sequence{name.Last, needed.Max(), max(replacedStart, 1) - 1} {
		if through < needed.Min() {
			continue
		}
		chain, found, err := m.findChain(ctx, through)
		if found {
			err = m.archive.VerifyFile(ctx, name, through, chain)
		}
		if found || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// splitFileError separates the defect of one file, after which work continues, from any other error. An offline
// file is neither.
func splitFileError(err error) (defect, other error) {
	switch {
	case !errors.Is(err, archive.ErrUnreadable):
		return nil, err
	case archive.IsOffline(err):
		return nil, nil
	}
	return err, nil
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
// cannot use may be another's only copy: it takes a shorter range, and so another name, instead.
func (m manager) archiveRange(ctx context.Context, name archive.FileRange) (written *archive.FileRange, err error) {
	for {
		_, err = m.verifyFile(ctx, name, name.ToRanges())
		if !errors.Is(err, archive.ErrUnreadable) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrStalled) || name.Last == name.First {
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
	if isGap(err) {
		err = nil
	}
	return certificate, err
}
