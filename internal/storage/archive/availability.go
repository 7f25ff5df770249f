package archive

import (
	"context"
	"errors"
	"io/fs"
	"math"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

var (
	// ErrUnreadable means that the store works, but one file is missing, damaged or refused. Such a file is no copy
	// of its blocks until it is verified again.
	ErrUnreadable = errors.New("the archive file is unreadable")
	// ErrColdStorage means that an object must be restored before it can be read.
	ErrColdStorage = errors.New("the object is in cold storage")
)

// IsOffline reports whether err proves that a file is missing or in cold storage.
func IsOffline(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrColdStorage)
}

// unreadableError matches ErrUnreadable and has the text of its cause.
type unreadableError struct{ error }

func (e unreadableError) Unwrap() []error { return []error{ErrUnreadable, e.error} }

func isCanceled(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// classifyFileError names the file in the error of a read. The result matches ErrUnreadable unless the whole store
// fails, which a read of another object tells.
func (a *Archive) classifyFileError(ctx context.Context, name FileRange, err error) error {
	if err = wrapFileError(name, err); err == nil || ctx.Err() != nil || isCanceled(err) || errors.Is(err, ErrStalled) {
		return err
	}
	if !IsOffline(err) && !errors.Is(err, storage.ErrDamaged) && a.signed.readValue(ctx, rangesName, &storage.Ranges{}) != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if errors.Is(err, ErrColdStorage) {
		a.cold = a.cold.Union(name.ToRanges())
	}
	return unreadableError{err}
}

func (a *Archive) markUnreadable(ranges storage.Ranges) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unreadable = a.unreadable.Union(ranges.Intersect(a.verified))
}

// ListVerifiedRanges returns the sequences that the replica has ever verified in an archive file, even if
// that has since gone offline. It does no I/O.
func (a *Archive) ListVerifiedRanges() storage.Ranges {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.verified
}

// ListRanges returns the verified sequences whose files were readable when last looked for. It does no I/O.
func (a *Archive) ListRanges() storage.Ranges {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.verified.Subtract(a.unreadable)
}

// GetOfflineEnd returns the sequence through which every file is proved to be missing or in cold storage, or 0.
// It does no I/O.
func (a *Archive) GetOfflineEnd() protocol.Sequence {
	readable := a.ListRanges()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, last, _ := a.missing.Union(a.cold).Subtract(readable).FindRun(1)
	return last
}

// ListFiles returns all files, verified or not, and notices those that are gone. Its time grows with the archive.
// It needs the lock.
func (a *Archive) ListFiles(ctx context.Context) ([]FileRange, error) {
	files, covered, err := ListFiles(ctx, a.config.Objects)
	if err != nil {
		return nil, err
	}
	missing := storage.NewRange(1, math.MaxInt64).Subtract(covered)
	a.markUnreadable(missing)
	a.mutex.Lock()
	a.missing = missing
	a.mutex.Unlock()
	return files, a.markUnlistedRecords(ctx, files)
}

// markUnlistedRecords notices a missing file whose sequences are in the name of another, unverified one.
func (a *Archive) markUnlistedRecords(ctx context.Context, files []FileRange) error {
	isListed := make(map[FileRange]bool, len(files))
	for _, name := range files {
		isListed[name] = true
	}
	unlisted := a.localRanges.Intersect(a.ListRanges())
	for pageName := range listPageNames(unlisted) {
		var records page
		if err := a.local.readValue(ctx, pageName, &records); err != nil {
			return err
		}
		for _, next := range records {
			if isListed[next.name] {
				unlisted = unlisted.Subtract(next.toRanges())
			}
		}
	}
	a.markUnreadable(unlisted)
	return nil
}

// IsClaimant reports whether this replica claims the archive as its copy of history. It does no I/O.
func (a *Archive) IsClaimant() bool { return a.isClaimant.Load() }

// UpdateClaimant makes this replica the claimant if it is the voter with the lowest ID that keeps its catalog in
// the archive, so that a shared archive counts as one copy and a failing one as none. If the signed catalog is
// lost, the next SynchronizeCatalogs writes it again. It needs the lock and a successful LoadCatalog.
func (a *Archive) UpdateClaimant(ctx context.Context) error {
	isClaimant, err := a.checkClaimant(ctx)
	a.isClaimant.Store(isClaimant)
	return err
}

func (a *Archive) checkClaimant(ctx context.Context) (isClaimant bool, err error) {
	var stored storage.Ranges
	if err := a.signed.readValue(ctx, rangesName, &stored); err != nil {
		return false, err
	}
	*a.signedRanges = a.signedRanges.Intersect(stored)
	for _, voter := range a.config.GetEpochs().Latest().ListVoters() {
		if voter >= a.config.Self {
			break
		}
		if _, err := a.config.Objects.GetSize(ctx, getCatalogPrefix(voter)+rangesName); !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return len(stored) > 0, nil
}
