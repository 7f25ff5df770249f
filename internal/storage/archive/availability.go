package archive

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

var (
	// ErrUnreadable means that the store works, but a read of one file has failed. Such a file is no copy of its
	// blocks until it is verified again. Unless IsOffline or IsInvalid holds too, the failure may be transient.
	ErrUnreadable = errors.New("the archive file is unreadable")
	// ErrColdStorage means that an object must be restored before it can be read.
	ErrColdStorage = errors.New("the object is in cold storage")
)

// IsOffline reports whether err proves that a file is missing or in cold storage.
func IsOffline(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrColdStorage)
}

// IsInvalid reports whether err means that a file has wrong content or an unreadable disk block, or is refused.
func IsInvalid(err error) bool {
	return errors.Is(err, storage.ErrDamaged) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrPermission)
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

// markUnreadable removes ranges from ListRanges. Their subset damaged stays removed after a restart.
func (a *Archive) markUnreadable(ranges, damaged storage.Ranges) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unreadable, a.damaged = a.unreadable.Union(a.verified.Intersect(ranges)), a.damaged.Union(a.verified.Intersect(damaged))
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

// GetOfflineEnd returns the sequence through which every file from first on is proved to be missing or in cold
// storage, or 0. It does no I/O.
func (a *Archive) GetOfflineEnd(first protocol.Sequence) protocol.Sequence {
	readable := a.ListRanges()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, last, _ := a.missing.Union(a.cold).Subtract(readable).FindRun(first)
	return last
}

// ListFiles returns all files, verified or not, and notices those that are gone. Its time grows with the archive.
// It needs the lock.
func (a *Archive) ListFiles(ctx context.Context) ([]FileRange, error) {
	files, covered, err := ListFiles(ctx, a.config.Objects)
	if a.hasListingFailed = err != nil; err != nil {
		return nil, err
	}
	missing := storage.NewRange(1, math.MaxInt64).Subtract(covered)
	a.markUnreadable(missing, nil)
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
	a.markUnreadable(unlisted, nil)
	return nil
}
