package pagefile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"sync"

	"mirova.example/viewsync/internal/storage"
)

// MaxTransferSize bounds one read from a file or from the Source, in bytes.
const MaxTransferSize = 2 << 20

// VerifyRange makes the file hold the right bytes from start up to end, and returns how many it has downloaded.
// Those are not durable before Sync.
func (f *File) VerifyRange(start, end int64) (downloadedSize int64, _ error) {
	return f.visitPages(nil, start, end, func([]byte, int64) error { return nil })
}

// visitPages passes the proved bytes from start up to end, or to the end of the file, to visit. opened may be nil.
func (f *File) visitPages(opened storage.File, start, end int64, visit func(data []byte, offset int64) error) (downloadedSize int64, _ error) {
	if end = min(end, f.GetSize()); start >= end {
		return 0, nil
	}
	pagesEnd := countPages(end) * PageSize
	buffer, release := borrowBuffer(min(pagesEnd-start/PageSize*PageSize, MaxTransferSize))
	defer release()
	for start < end {
		pageStart := start / PageSize * PageSize
		data, size, err := f.readPages(opened, buffer[:min(pagesEnd-pageStart, MaxTransferSize-pageStart%MaxTransferSize)], pageStart)
		if err == nil {
			err = visit(data[start-pageStart:min(end-pageStart, int64(len(data)))], start)
		}
		if err != nil {
			return downloadedSize, err
		}
		start, downloadedSize = pageStart+int64(len(data)), downloadedSize+size
	}
	return downloadedSize, nil
}

// readPages returns a proved prefix of buffer, which is for whole pages within one multiple of MaxTransferSize.
func (f *File) readPages(opened storage.File, buffer []byte, start int64) (data []byte, downloadedSize int64, err error) {
	data, e, hashes := f.locatePages(buffer, start)
	err = f.directory.retryReadErrors(func() (err error) {
		if e != nil {
			hashes, err = f.readPageHashes(e, start, start+int64(len(data)))
		}
		if err == nil && hashes != nil {
			downloadedSize, err = f.loadPages(opened, e, data, start, hashes)
		}
		return err
	})
	if err == nil && hashes != nil {
		f.storeTags(data, start)
	}
	return data, downloadedSize, err
}

// locatePages returns a prefix of buffer with either its extent or, in the tail, its hashes. For the partial page of
// the tail it returns neither, and fills data from memory.
func (f *File) locatePages(buffer []byte, start int64) (data []byte, _ *extentState, hashes []byte) {
	f.contentMutex.RLock()
	defer f.contentMutex.RUnlock()
	size := int64(len(buffer))
	if f.tail == nil || start < f.tail.start {
		index := start / MaxExtentSize
		for f.extents[index].getEnd() <= start {
			index++
		}
		return buffer[:min(size, f.extents[index].getEnd()-start)], f.extents[index], nil
	}
	if size = min(size, f.size/PageSize*PageSize-start); size > 0 {
		return buffer[:size], nil, selectHashes(f.tail.hashes, start-f.tail.start, size)
	}
	return buffer[:copy(buffer, f.tail.partialPages[start].data[:f.size-start])], nil, nil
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

// loadPages fills data from the file, and downloads the pages that differ from hashes. e is nil in the tail.
func (f *File) loadPages(opened storage.File, e *extentState, data []byte, start int64, hashes []byte) (downloadedSize int64, _ error) {
	var localErr error
	if opened == nil {
		localErr = f.readUnverified(f.name, data, start)
	} else {
		localErr = ConfirmDamage(f.name, func() error {
			_, err := opened.ReadAt(data, start)
			return err
		})
	}
	if localErr != nil && !errors.Is(localErr, ErrDamaged) {
		return 0, localErr
	}
	size := int64(len(data))
	missingStart, missingEnd := size, int64(0)
	for offset := int64(0); offset < size; offset += PageSize {
		if end := min(offset+PageSize, size); localErr != nil || sha256.Sum256(data[offset:end]) != [hashSize]byte(hashes[getHashOffset(offset):]) {
			missingStart, missingEnd = min(missingStart, offset), end
		}
	}
	if missingStart >= missingEnd {
		return 0, nil
	}
	data, hashes, start = data[missingStart:missingEnd], hashes[getHashOffset(missingStart):], start+missingStart
	err := ErrDamaged
	if e != nil {
		err = f.downloadRange(e, data, start-e.Offset, func() bool { return bytes.HasPrefix(hashes, appendPageHashes(nil, data)) })
	}
	if err != nil {
		return 0, describeFailure(fmt.Sprintf("%s, page at offset %d", f.name, start), err, localErr)
	}
	return int64(len(data)), f.writeRange(f.name, data, start)
}

// describeFailure does not wrap localErr: while the Source may still supply the content, that is not lost.
func describeFailure(subject string, downloadErr, localErr error) error {
	if localErr != nil {
		subject += " (" + localErr.Error() + ")"
	}
	if errors.Is(downloadErr, ErrDamaged) && errors.Is(localErr, errUnreadable) {
		downloadErr = errUnreadable
	}
	return fmt.Errorf("%s: %w", subject, downloadErr)
}

func (f *File) downloadRange(e *extentState, buffer []byte, offset int64, isValid func() bool) error {
	source, ctx := f.directory.source, f.directory.downloadContext
	if source == nil || f.IsRemoved() {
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
