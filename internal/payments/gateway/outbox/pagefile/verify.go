package pagefile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/internal/storage"
)

// MaxTransferSize bounds one read from a file or from the Source, in bytes.
const MaxTransferSize = 2 << 20

type pageBitmap [maxExtentPages / 64]atomic.Uint64

// getBit takes an offset in an extent.
func (b *pageBitmap) getBit(offset int64) (word *atomic.Uint64, mask uint64) {
	return &b[offset/PageSize/64], 1 << (offset / PageSize % 64)
}

type extentState struct {
	Extent
	// mutex is held while the hashes of the pages are loaded.
	mutex sync.Mutex
	// verifiedPages is nil until the hash file is known to hold the hashes of the pages.
	verifiedPages atomic.Pointer[pageBitmap]
}

func newExtentStates(description Description) []extentState {
	states := make([]extentState, len(description.hashes))
	for index, extent := range description.ListExtents() {
		states[index].Extent = extent
	}
	return states
}

func (e *extentState) isVerified(offset int64) bool {
	pages := e.verifiedPages.Load()
	if pages == nil {
		return false
	}
	word, mask := pages.getBit(offset - e.Offset)
	return word.Load()&mask != 0
}

func (e *extentState) markVerified(start, end int64) {
	for pages := e.verifiedPages.Load(); start < end; start += PageSize {
		word, mask := pages.getBit(start - e.Offset)
		word.Or(mask)
	}
}

// trimVerified removes the verified pages from both ends of a range of whole pages.
func (e *extentState) trimVerified(start, end int64) (_, _ int64) {
	for start < end && e.isVerified(start) {
		start += PageSize
	}
	for start < end && e.isVerified(end-1) {
		end = (end - 1) / PageSize * PageSize
	}
	return start, end
}

// VerifyRange makes the file hold the right bytes from start up to end, and returns how many it has downloaded.
// Those are not durable before Sync.
func (f *File) VerifyRange(start, end int64) (downloadedSize int64, _ error) {
	if start >= min(end, f.initialSize) {
		return 0, nil
	}
	extents := f.getExtents()
	start, end = start/PageSize*PageSize, min(countPages(end)*PageSize, f.initialSize)
	for index := start / MaxExtentSize; start < end; index++ {
		for e := &extents[index]; start < min(end, e.getEnd()); {
			transferEnd := min(end, e.getEnd(), start+MaxTransferSize)
			size, err := f.verifyPages(e, start, transferEnd)
			if err != nil {
				return downloadedSize, err
			}
			start, downloadedSize = transferEnd, downloadedSize+size
		}
	}
	return downloadedSize, nil
}

// Sync makes the file durable, with its downloaded pages.
func (f *File) Sync() error {
	return errors.Join(f.updateFile(f.name, storage.File.Sync), f.directory.fileSystem.SyncDirectory(path.Dir(f.name)))
}

// Lookups verify one or two pages, and must not hold the large buffers of sequential reads.
var bufferPools [2]sync.Pool

func borrowBuffer(size int64) (buffer []byte, release func()) {
	pool, capacity := &bufferPools[0], int64(2*PageSize)
	if size > capacity {
		pool, capacity = &bufferPools[1], MaxTransferSize
	}
	pooled, exists := pool.Get().(*[]byte)
	if !exists {
		pooled = new(make([]byte, capacity))
	}
	return (*pooled)[:size], func() { pool.Put(pooled) }
}

func (f *File) readPageHashes(start, end int64) ([]byte, error) {
	hashes := make([]byte, countPages(end-start)*hashSize)
	return hashes, f.readUnverified(f.getHashFileName(), hashes, start/PageSize*hashSize)
}

func (f *File) verifyPages(e *extentState, start, end int64) (downloadedSize int64, _ error) {
	if err := f.loadPageHashes(e); err != nil {
		return 0, err
	}
	if start, end = e.trimVerified(start, end); start >= end {
		return 0, nil
	}
	hashes, err := f.readPageHashes(start, end)
	if err != nil {
		return 0, err
	}
	data, release := borrowBuffer(end - start)
	defer release()
	localErr := f.readUnverified(f.name, data, start)
	if localErr != nil && !errors.Is(localErr, ErrDamaged) {
		return 0, localErr
	}
	for offset := int64(0); localErr == nil && offset < end-start; offset += PageSize {
		if hash := sha256.Sum256(data[offset:min(offset+PageSize, end-start)]); bytes.HasPrefix(hashes[offset/PageSize*hashSize:], hash[:]) {
			e.markVerified(start+offset, start+offset+1)
		}
	}
	// This also covers a partial page that another goroutine has verified and extended, which changes its hash.
	missingStart, missingEnd := e.trimVerified(start, end)
	if missingStart >= missingEnd {
		return 0, nil
	}
	data, hashes = data[:missingEnd-missingStart], hashes[(missingStart-start)/PageSize*hashSize:]
	if err := f.downloadRange(e, data, missingStart-e.Offset, func() bool { return bytes.HasPrefix(hashes, appendPageHashes(nil, data)) }); err != nil {
		return 0, describeFailure(fmt.Sprintf("%s, page at offset %d", f.name, missingStart), err, localErr)
	}
	if err := f.writeRange(f.name, data, missingStart); err != nil {
		return 0, err
	}
	e.markVerified(missingStart, missingEnd)
	return missingEnd - missingStart, nil
}

// describeFailure does not wrap localErr: while the Source may still supply the content, that is not lost.
func describeFailure(subject string, downloadErr, localErr error) error {
	if localErr != nil {
		subject += " (" + localErr.Error() + ")"
	}
	return fmt.Errorf("%s: %w", subject, downloadErr)
}

func (f *File) downloadRange(e *extentState, buffer []byte, offset int64, isValid func() bool) error {
	source, ctx := f.directory.source, f.directory.downloadContext
	if source == nil {
		return ErrDamaged
	}
	if err := source.ReadExtent(ctx, e.Hash, buffer, offset); err != nil {
		return err
	}
	if !isValid() {
		source.ReportDamage(e.Hash)
		return fmt.Errorf("extent %x of the checkpoint: %w", e.Hash[:], ErrDamaged)
	}
	return nil
}

// loadPageHashes makes the hash file hold the hashes of the pages of e.
func (f *File) loadPageHashes(e *extentState) error {
	if e.verifiedPages.Load() != nil {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.verifiedPages.Load() != nil {
		return nil
	}
	hashes, err := f.readPageHashes(e.Offset, e.getEnd())
	if errors.Is(err, ErrDamaged) || err == nil && sha256.Sum256(hashes) != e.Hash {
		if hashes, err = f.recoverPageHashes(e); err == nil {
			err = f.writeRange(f.getHashFileName(), hashes, e.Offset/PageSize*hashSize)
		}
	}
	if err == nil {
		e.verifiedPages.Store(new(pageBitmap))
	}
	return err
}

// recoverPageHashes computes the hashes from the file, or downloads them. It tries the download first if the
// extent ends in a hole, as one that has not been downloaded does.
func (f *File) recoverPageHashes(e *extentState) (hashes []byte, err error) {
	attempts := []func() ([]byte, error){
		func() ([]byte, error) { return f.readExtent(e.Extent, func([]byte) error { return nil }) },
		func() ([]byte, error) {
			hashes := make([]byte, countPages(e.Size)*hashSize)
			return hashes, f.downloadRange(e, hashes, e.Size, func() bool { return sha256.Sum256(hashes) == e.Hash })
		},
	}
	suffix := make([]byte, min(e.Size, hashSize))
	if f.readUnverified(f.name, suffix, e.getEnd()-int64(len(suffix))) != nil || slices.Max(suffix) == 0 {
		slices.Reverse(attempts)
	}
	var damage, transientErr error
	for _, attempt := range attempts {
		switch hashes, err = attempt(); {
		case err == nil:
			return hashes, nil
		case errors.Is(err, ErrDamaged):
			damage = err
		default:
			transientErr = err
		}
	}
	return nil, fmt.Errorf("%s, extent at offset %d: %w", f.name, e.Offset, cmp.Or(transientErr, damage))
}
