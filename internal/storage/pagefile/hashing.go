package pagefile

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// tail is the end of a file that this process writes. Its hashes come from the writer's memory, never from the disk.
type tail struct {
	file *File
	// start is a multiple of MaxExtentSize. The hash file has received the hashes of the whole pages below savedEnd.
	start, savedEnd int64
	// hashes has those of the whole pages from start on.
	hashes []byte
	// partialPages holds the pages of which only a part has been written, by offset.
	partialPages map[int64]*partialPage
}

var partialPagePool = sync.Pool{New: func() any { return new(partialPage) }}

type partialPage struct {
	data        [PageSize]byte
	writtenSize int
}

// addPagePart takes bytes of one page.
func (t *tail) addPagePart(data []byte, offset int64) {
	pageStart := offset / PageSize * PageSize
	if len(data) < PageSize {
		if t.partialPages[pageStart] == nil {
			t.partialPages[pageStart] = partialPagePool.Get().(*partialPage)
			t.partialPages[pageStart].writtenSize = 0
		}
		page := t.partialPages[pageStart]
		if page.writtenSize += copy(page.data[offset-pageStart:], data); page.writtenSize < PageSize {
			return
		}
		data = page.data[:]
		delete(t.partialPages, pageStart)
		defer partialPagePool.Put(page)
	}
	hash, hashOffset := sha256.Sum256(data), getHashOffset(pageStart-t.start)
	t.hashes = append(t.hashes, make([]byte, max(0, hashOffset+hashSize-int64(len(t.hashes))))...)
	copy(t.hashes[hashOffset:], hash[:])
	t.file.storeTags(data, pageStart)
}

func (t *tail) addRange(data []byte, offset int64) {
	for len(data) > 0 {
		size := min(int64(len(data)), PageSize-offset%PageSize)
		t.addPagePart(data[:size], offset)
		data, offset = data[size:], offset+size
	}
}

// PrepareAppend must succeed before the caller extends a file that is not new. It verifies the extents that
// growth replaces, since no Source has their pages under the new hashes.
func (f *File) PrepareAppend() error {
	f.contentMutex.RLock()
	isPrepared := f.tail != nil
	if f.contentMutex.RUnlock(); isPrepared {
		return nil
	}
	loaded := &tail{file: f, start: f.initialSize / MaxExtentSize * MaxExtentSize, savedEnd: f.initialSize, partialPages: map[int64]*partialPage{}}
	if _, err := f.visitPages(nil, loaded.start, f.initialSize, func(data []byte, offset int64) error {
		loaded.addRange(data, offset)
		return nil
	}); err != nil {
		return err
	}
	f.contentMutex.Lock()
	defer f.contentMutex.Unlock()
	f.extents, f.tail = f.extents[:loaded.start/MaxExtentSize], loaded
	return nil
}

// GetSize returns the end of the described and the recorded bytes.
func (f *File) GetSize() int64 {
	f.contentMutex.RLock()
	defer f.contentMutex.RUnlock()
	return f.size
}

// RecordWrite hashes data, which the caller has written at offset. Each byte must be recorded once, and the file must
// not be read or described while any below GetSize is missing.
func (f *File) RecordWrite(data []byte, offset int64) {
	f.contentMutex.Lock()
	defer f.contentMutex.Unlock()
	f.tail.addRange(data, offset)
	f.size = max(f.size, offset+int64(len(data)))
}

// RecordStoredBytes records the first size bytes that the disk holds under the name of a new File. Nothing proves them.
func (f *File) RecordStoredBytes(size int64) error {
	return f.directory.retryReadErrors(func() error { return f.scanUnverified(f.GetSize(), size, f.RecordWrite) })
}

// Revision describes a file that is being written.
type Revision struct {
	Description
	// tailHashes has the hash of each page from tailStart on, including a partial one.
	tailStart  int64
	tailHashes []byte
}

// Describe returns the current content without any I/O. Only the latest result may be saved.
func (f *File) Describe() Revision {
	f.contentMutex.RLock()
	defer f.contentMutex.RUnlock()
	revision := Revision{Description{Size: f.size}, f.tail.start, slices.Clone(f.tail.hashes)}
	if size := f.size % PageSize; size > 0 {
		revision.tailHashes = appendPageHashes(revision.tailHashes, f.tail.partialPages[f.size-size].data[:size])
	}
	for index, extent := range splitFile(f.size) {
		if index < len(f.extents) {
			extent.Hash = f.extents[index].Hash
		} else {
			extent.Hash = sha256.Sum256(selectHashes(revision.tailHashes, extent.Offset-f.tail.start, extent.Size))
		}
		revision.hashes = append(revision.hashes, extent.Hash)
	}
	return revision
}

// SaveRevision writes the new hashes of revision to the hash file, and frees the memory of those that growth cannot
// change. If isFinal is set, the file grows no more.
func (f *File) SaveRevision(revision Revision, isFinal bool) error {
	if unsaved := revision.tailHashes[getHashOffset(f.tail.savedEnd-revision.tailStart):]; len(unsaved) > 0 {
		if err := f.writeRange(f.getHashFileName(), unsaved, getHashOffset(f.tail.savedEnd)); err != nil {
			return err
		}
	}
	f.contentMutex.Lock()
	defer f.contentMutex.Unlock()
	f.tail.savedEnd = revision.Size
	for _, extent := range revision.ListExtents()[len(f.extents):] {
		if isFinal || extent.Size == MaxExtentSize {
			added := &extentState{Extent: extent}
			added.setPageHashes(selectHashes(revision.tailHashes, extent.Offset-revision.tailStart, extent.Size))
			f.extents = append(f.extents, added)
		}
	}
	if start := revision.Size / MaxExtentSize * MaxExtentSize; isFinal {
		f.tail = nil
	} else if start > f.tail.start {
		f.tail.start, f.tail.hashes = start, slices.Clone(f.tail.hashes[getHashOffset(start-f.tail.start):])
	}
	return nil
}
