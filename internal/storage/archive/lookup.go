package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// ErrNotArchived means that no verified file with a sequence is in the archive. It matches storage.ErrNotFound.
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
			records, err := a.pages.getOrLoad(key, func() (records page, err error) {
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
	return a.files.getOrLoad(verified.record, func() (opened *file, err error) {
		opened = &file{objects: a.config.Objects, name: verified.name, table: verified.table}
		switch {
		case verified.table != nil:
		case verified.version == format1Version:
			opened.table = &table{}
			if err = a.local.readValue(ctx, getTableName(verified.tableHash), opened.table); opened.table.groups == nil {
				err = a.signed.readValue(ctx, getTableName(verified.tableHash), opened.table)
			}
		default:
			opened, err = openFile(ctx, a.config.Objects, a.clusterID, verified.name)
		}
		if err == nil && sha256.Sum256(protocol.Encode(opened.table)) != verified.tableHash {
			err = fmt.Errorf("%w: the file has changed since it was verified", storage.ErrDamaged)
		}
		return opened, err
	})
}

// readVerified calls read with verified files that hold sequence until a call succeeds. If they are all
// missing or changed, their sequences leave ListRanges until they are verified again.
func (a *Archive) readVerified(ctx context.Context, sequence protocol.Sequence, read func(f *file, through protocol.Sequence) error) error {
	failure := ErrNotArchived
	var failed storage.Ranges
	for verified, err := range a.listRecords(ctx, sequence) {
		if err != nil {
			return err
		}
		opened, err := a.openVerified(ctx, verified)
		if err == nil {
			err = read(opened, verified.through)
		}
		switch failure = wrapFileError(verified.name, err); {
		case errors.Is(failure, fs.ErrNotExist):
			failure = fmt.Errorf("%w: %s is missing", ErrNotArchived, verified.name.GetFileName())
		case !errors.Is(failure, storage.ErrDamaged):
			return failure
		}
		failed = failed.Union(verified.toRanges())
	}
	if len(failed) == 0 && a.ListVerifiedRanges().Contains(sequence) {
		failed = getPageRange(sequence) // The page is lost.
	}
	a.markUnreadable(failed)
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

// ReadMemberBlock returns what member executed at sequence. The caller must not modify it.
func (a *Archive) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (block *protocol.MemberBlock, err error) {
	err = a.readVerified(ctx, sequence, func(f *file, _ protocol.Sequence) (err error) {
		block, err = a.blocks.readMemberBlock(ctx, f, member, sequence)
		return err
	})
	return block, err
}

// CheckRanges reads the bytes of ranges again, past every cache, and checks that they are still the verified ones.
func (a *Archive) CheckRanges(ctx context.Context, ranges storage.Ranges) error {
	a.files.entries.Purge()
	for next, last := range ranges.All() {
		for next <= last {
			err := a.readVerified(ctx, next, func(f *file, through protocol.Sequence) error {
				through = min(through, last)
				for sequence := next; sequence <= through; sequence = f.table.findGroup(sequence).last + 1 {
					if _, err := f.readStoredFrames(ctx, f.table.findGroup(sequence)); err != nil {
						return err
					}
				}
				next = through + 1
				return ctx.Err()
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// FindChain returns the result chain after sequence. It needs no file if a verified one ends or starts there.
func (a *Archive) FindChain(ctx context.Context, sequence protocol.Sequence) (chain protocol.Hash, found bool) {
	for verified, err := range a.listRecords(ctx, sequence) {
		if err == nil && verified.through == sequence {
			return verified.chainAfter, true
		}
	}
	for verified, err := range a.listRecords(ctx, sequence+1) {
		if err == nil && verified.name.First == sequence+1 {
			return verified.chainBefore, true
		}
	}
	block, err := a.ReadExecutedBlock(ctx, sequence+1)
	return block.Results.PreviousChain, err == nil
}

// FindFileStart returns the first sequence of a verified file that holds sequence, or 0.
func (a *Archive) FindFileStart(ctx context.Context, sequence protocol.Sequence) protocol.Sequence {
	for verified, err := range a.listRecords(ctx, sequence) {
		if err == nil {
			return verified.name.First
		}
	}
	return 0
}
