package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// ErrNotArchived means that no verified file with a sequence is online. It matches storage.ErrNotFound.
var ErrNotArchived = fmt.Errorf("%w in a verified archive file", storage.ErrNotFound)

// listRecords iterates over the records that cover sequence. It reads the signed catalog only if the caller
// asks for more than the local one has.
func (a *Archive) listRecords(ctx context.Context, sequence protocol.Sequence) iter.Seq2[verifiedFile, error] {
	a.mutex.Lock()
	isVerified, unsaved := a.verified.Contains(sequence), a.unsaved
	a.mutex.Unlock()
	return func(yield func(verifiedFile, error) bool) {
		if !isVerified {
			return
		}
		offer := func(next verifiedFile) bool {
			return sequence < next.name.First || sequence > next.through || yield(next, nil)
		}
		for _, next := range slices.Backward(unsaved) {
			if !offer(next) {
				return
			}
		}
		for _, source := range []*catalog{a.local, a.signed} {
			key := pageKey{source, getPageName(sequence)}
			records, err := a.pages.getOrLoad(ctx, key, func() (records page, err error) {
				err = source.readValue(ctx, key.name, &records)
				return records, err
			})
			if err != nil {
				yield(verifiedFile{}, err)
				return
			}
			for _, next := range records {
				if !offer(verifiedFile{record: next}) {
					return
				}
			}
		}
	}
}

// openVerified returns a file whose table is the verified one.
func (a *Archive) openVerified(ctx context.Context, verified verifiedFile) (*file, error) {
	return a.files.getOrLoad(ctx, verified.record, func() (opened *file, err error) {
		opened = &file{objects: a.config.Objects, name: verified.name, table: verified.table}
		switch {
		case verified.table != nil:
		case verified.version == format1Version:
			opened.table = &table{}
			if err = a.local.readValue(ctx, getTableName(verified.tableHash), opened.table); err == nil && opened.table.groups == nil {
				err = a.signed.readValue(ctx, getTableName(verified.tableHash), opened.table)
			}
		default:
			opened, err = openFile(ctx, a.config.Objects, a.clusterID, verified.name)
		}
		if err == nil && sha256.Sum256(protocol.Encode(opened.table)) != verified.tableHash {
			err = ErrFileChanged
		}
		return opened, err
	})
}

// readVerified calls read with verified files that hold sequence until a call succeeds. If they are all
// unreadable, their sequences leave ListRanges until they are verified again, and the error matches ErrUnreadable.
func (a *Archive) readVerified(ctx context.Context, sequence protocol.Sequence, read func(f *file, through protocol.Sequence) error) error {
	var failure error = unreadableError{ErrNotArchived}
	var failed, damaged storage.Ranges
	for verified, err := range a.listRecords(ctx, sequence) {
		if err != nil {
			return err
		}
		opened, err := a.openVerified(ctx, verified)
		if err == nil {
			err = read(opened, verified.through)
		}
		if failure = a.classifyFileError(ctx, verified.name, err); !errors.Is(failure, ErrUnreadable) {
			if failure != nil {
				a.queueRecheck(sequence)
			}
			return failure
		}
		if IsOffline(failure) {
			failure = fmt.Errorf("%w: %w", ErrNotArchived, failure)
		}
		failed = failed.Union(verified.toRanges())
		// A failure that proves nothing about the content can still be permanent, and no listing reveals it.
		if !IsOffline(failure) || errors.Is(failure, ErrColdStorage) && verified.through > a.config.OfflineThrough {
			damaged = damaged.Union(verified.toRanges())
		}
	}
	if len(failed) == 0 && a.ListVerifiedRanges().Contains(sequence) {
		failed = getPageRange(sequence) // The page is lost.
	}
	a.markUnreadable(failed, damaged)
	a.pages.entries.Remove(pageKey{a.local, getPageName(sequence)}) // Another process may verify a replacement.
	return fmt.Errorf("sequence %d: %w", sequence, failure)
}

// ReadExecutedBlock returns the committed block at sequence with its results. The caller must not modify it.
func (a *Archive) ReadExecutedBlock(ctx context.Context, sequence protocol.Sequence) (executed protocol.ExecutedBlock, err error) {
	err = a.readVerified(ctx, sequence, func(f *file, _ protocol.Sequence) error {
		block, err := a.blocks.readBlock(ctx, f, sequence)
		if err == nil {
			executed = block.ExecutedBlock
		}
		return err
	})
	return executed, err
}

// ReadMemberBlock returns what member executed at sequence. If that is nothing, only its Sequence may be set. The
// caller must not modify it.
func (a *Archive) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (block *protocol.MemberBlock, err error) {
	err = a.readVerified(ctx, sequence, func(f *file, _ protocol.Sequence) (err error) {
		block, err = a.blocks.readMemberBlock(ctx, f, member, sequence)
		return err
	})
	return block, err
}

// CheckFile reads the blocks from first on again, past the caches of this process, and checks that they are still the
// verified ones. It stops at last or at the end of their file.
func (a *Archive) CheckFile(ctx context.Context, first, last protocol.Sequence) error {
	return a.readVerified(ctx, first, func(f *file, through protocol.Sequence) error {
		return a.checkBlocks(ctx, f, first, min(through, last))
	})
}

func (a *Archive) checkBlocks(ctx context.Context, f *file, first, last protocol.Sequence) error {
	err := f.checkTable(ctx, a.clusterID)
	for sequence := first; err == nil && sequence <= last; sequence = f.table.findGroup(sequence).last + 1 {
		_, err = f.readStoredFrames(ctx, f.table.findGroup(sequence))
	}
	return err
}

// SyncFile is CheckFile that first makes the file durable, and then reads it from the device. The log gives up
// blocks only after this proof.
func (a *Archive) SyncFile(ctx context.Context, first, last protocol.Sequence) (durableThrough protocol.Sequence, err error) {
	var syncError error
	err = a.readVerified(ctx, first, func(f *file, through protocol.Sequence) error {
		if err := f.checkTable(ctx, a.clusterID); err != nil {
			return err // A missing or refused file is unreadable, whereas a failed sync is a failure of the store.
		}
		if syncError = wrapFileError(f.name, a.config.Objects.Sync(ctx, f.name.GetFileName())); syncError == nil {
			durableThrough = min(through, last)
			return a.checkBlocks(ctx, f, first, durableThrough)
		}
		return nil
	})
	if err = errors.Join(err, syncError); err != nil {
		return 0, err
	}
	return durableThrough, nil
}

// CheckRanges calls SyncFile for every file of ranges.
func (a *Archive) CheckRanges(ctx context.Context, ranges storage.Ranges) error {
	for next, last := range ranges.All() {
		for next <= last {
			through, err := a.SyncFile(ctx, next, last)
			if err != nil {
				return err
			}
			next = through + 1
		}
	}
	return nil
}

// FindChain returns the result chain after sequence. It needs no file if a verified one ends or starts there.
func (a *Archive) FindChain(ctx context.Context, sequence protocol.Sequence) (chain protocol.Hash, found bool, _ error) {
	for verified, err := range a.listRecords(ctx, sequence) {
		if err != nil || verified.through == sequence {
			return verified.chainAfter, err == nil, err
		}
	}
	for verified, err := range a.listRecords(ctx, sequence+1) {
		if err != nil || verified.name.First == sequence+1 {
			return verified.chainBefore, err == nil, err
		}
	}
	block, err := a.ReadExecutedBlock(ctx, sequence+1)
	if errors.Is(err, ErrUnreadable) {
		return chain, false, nil
	}
	return block.Results.PreviousChain, err == nil, err
}

// FindFileStart returns the first sequence of a verified file that holds sequence, or 0.
func (a *Archive) FindFileStart(ctx context.Context, sequence protocol.Sequence) (protocol.Sequence, error) {
	for verified, err := range a.listRecords(ctx, sequence) {
		return verified.name.First, err
	}
	return 0, nil
}
