package pagefile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// HashDirectoryName is the directory of the hash files. Each has the base name of its file.
const HashDirectoryName = "hashes"

// ErrDamaged means that neither a file nor the Source has the content that the description names.
var ErrDamaged = errors.New("the content is missing, unreadable or altered")

// Source holds the output of File.ExportExtent under the extent's hash. It is not trusted.
type Source interface {
	// ReadExtent fills buffer from offset on. Its error matches ErrDamaged if repeating the call is useless.
	ReadExtent(ctx context.Context, hash protocol.Hash, buffer []byte, offset int64) error
	// ReportDamage receives the hash of an extent for which ReadExtent has returned wrong bytes.
	ReportDamage(hash protocol.Hash)
}

// Directory is what the files of one file system share.
type Directory struct {
	// ReadErrorTimeout is the timeout of RetryReadErrors for content that the Source lacks. Set it before the first read.
	ReadErrorTimeout time.Duration

	fileSystem storage.FileSystem
	source     Source
	// downloadContext ends at CancelDownloads.
	downloadContext context.Context
	cancelDownloads context.CancelFunc
	// closeMutex guards isClosed, and is held for reading while a file is written or removed.
	closeMutex sync.RWMutex
	isClosed   bool
	// sharedTags holds up to sharedTagGroupCount values of *tagGroup, for the blocks that no file has pinned.
	sharedTags sync.Map
}

// NewDirectory requires that HashDirectoryName exists in fileSystem. source may be nil.
func NewDirectory(fileSystem storage.FileSystem, source Source) *Directory {
	d := &Directory{fileSystem: fileSystem, source: source}
	d.downloadContext, d.cancelDownloads = context.WithCancel(context.Background())
	return d
}

// CancelDownloads makes current and future reads from the Source fail, and ends the retries of local reads.
func (d *Directory) CancelDownloads() { d.cancelDownloads() }

func (d *Directory) retryReadErrors(read func() error) error {
	return RetryReadErrors(d.downloadContext, d.ReadErrorTimeout, read)
}

// Close keeps every File of d from changing the file system, so that another Directory may use it.
func (d *Directory) Close() {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	d.isClosed = true
}

// File holds no descriptor. It is safe for concurrent use by readers and one writer.
type File struct {
	directory   *Directory
	name        string
	initialSize int64
	// serial is unique in the process.
	serial int64
	// pinnedTags holds a *tagGroup for each used multiple of MaxTransferSize below pinnedSize.
	pinnedTags sync.Map
	pinnedSize atomic.Int64

	// contentMutex guards the next fields, and is never held during I/O.
	contentMutex sync.RWMutex
	size         int64
	// extents cover the bytes before tail, or all of them if that is nil.
	extents []*extentState
	tail    *tail

	// mutex guards referenceCount, and orders the creation of the files before their removal.
	mutex          sync.Mutex
	referenceCount int
}

// NewFile returns the file called name, with one reference. A new file has the zero Description.
func (d *Directory) NewFile(name string, initial Description) *File {
	f := &File{directory: d, name: name, serial: lastFileSerial.Add(1), initialSize: initial.Size, size: initial.Size, referenceCount: 1}
	for _, extent := range initial.ListExtents() {
		f.extents = append(f.extents, &extentState{Extent: extent})
	}
	if initial.Size == 0 {
		f.tail = &tail{file: f, partialPages: map[int64]*partialPage{}}
	}
	return f
}

// GetName returns the name in the file system.
func (f *File) GetName() string { return f.name }

// GetInitialSize returns the number of bytes that need verification.
func (f *File) GetInitialSize() int64 { return f.initialSize }

func (f *File) getHashFileName() string { return path.Join(HashDirectoryName, path.Base(f.name)) }

// AddReference delays the removal of a file that still has a reference.
func (f *File) AddReference() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.referenceCount++
}

// DropReference removes the file with its last reference, unless the directory is closed.
func (f *File) DropReference() {
	f.directory.closeMutex.RLock()
	defer f.directory.closeMutex.RUnlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.referenceCount--; f.referenceCount == 0 && !f.directory.isClosed {
		// The owner of the directory removes unlisted files when it next opens it.
		_ = f.directory.fileSystem.Remove(f.name)
		_ = f.directory.fileSystem.Remove(f.getHashFileName())
	}
}

// IsRemoved reports whether the last reference has been dropped.
func (f *File) IsRemoved() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.referenceCount == 0
}

// writeRange creates the file or its hash file if necessary, and does not sync.
func (f *File) writeRange(name string, data []byte, offset int64) error {
	return f.updateFile(name, func(file storage.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

func (f *File) updateFile(name string, update func(storage.File) error) (err error) {
	f.directory.closeMutex.RLock()
	defer f.directory.closeMutex.RUnlock()
	var file storage.File
	if f.mutex.Lock(); f.referenceCount > 0 && !f.directory.isClosed {
		file, err = f.directory.fileSystem.OpenWriter(name)
	} else {
		err = fmt.Errorf("%s has been removed or closed", f.name)
	}
	if f.mutex.Unlock(); err != nil {
		return err
	}
	return errors.Join(update(file), file.Close())
}

// readUnverified fills buffer from the file or from its hash file.
func (f *File) readUnverified(name string, buffer []byte, offset int64) error {
	return ConfirmDamage(name, func() error {
		file, err := f.directory.fileSystem.OpenReader(name)
		if err != nil {
			return err
		}
		defer file.Close()
		disableReadahead(file)
		_, err = file.ReadAt(buffer, offset)
		return err
	})
}

// scanUnverified passes the stored bytes from start up to end to visit.
func (f *File) scanUnverified(start, end int64, visit func(data []byte, offset int64)) error {
	buffer, release := borrowBuffer(min(end-start, MaxTransferSize))
	defer release()
	for ; start < end; start += MaxTransferSize {
		data := buffer[:min(end-start, MaxTransferSize)]
		if err := f.readUnverified(f.name, data, start); err != nil {
			return err
		}
		visit(data, start)
	}
	return nil
}

// Reader is a File with a descriptor.
type Reader struct {
	file   *File
	opened storage.File
}

// OpenReader creates a missing file if there is a Source for its pages.
func (f *File) OpenReader() (*Reader, error) {
	reader := &Reader{file: f}
	openFile := func() (err error) {
		reader.opened, err = f.directory.fileSystem.OpenReader(f.name)
		return err
	}
	err := f.directory.retryReadErrors(func() error { return ConfirmDamage(f.name, openFile) })
	if errors.Is(err, fs.ErrNotExist) && f.directory.source != nil {
		if err = f.writeRange(f.name, nil, 0); err == nil {
			err = openFile()
		}
	}
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// ReadAt implements io.ReaderAt, except that the end of the file is ErrDamaged.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.ReadUpTo(buffer, offset)
	if err == nil && count < len(buffer) {
		err = fmt.Errorf("%s: %w: it ends at offset %d", r.file.name, ErrDamaged, offset+int64(count))
	}
	return count, err
}

// ReadUpTo is ReadAt that stops without an error at the end of the file.
func (r *Reader) ReadUpTo(buffer []byte, offset int64) (count int, _ error) {
	fileSize := r.file.GetSize()
	end := min(fileSize, offset+int64(len(buffer)))
	for offset < end {
		size := min(end-offset, MaxTransferSize-offset%MaxTransferSize)
		if part := buffer[count:][:size]; !r.readTaggedBlocks(part, offset, fileSize) {
			if err := r.readHashedPages(part, offset); err != nil {
				return 0, err
			}
		}
		count += int(size)
		offset += size
	}
	return count, nil
}

// readHashedPages fills buffer, which lies within the file, from pages that their hashes prove.
func (r *Reader) readHashedPages(buffer []byte, offset int64) error {
	_, err := r.file.visitPages(r.opened, offset, offset+int64(len(buffer)), func(data []byte, dataOffset int64) error {
		copy(buffer[dataOffset-offset:], data)
		return nil
	})
	return err
}

// DisableReadahead suits random reads.
func (r *Reader) DisableReadahead() { disableReadahead(r.opened) }

// EvictRange removes the bytes from start up to end from the page cache.
func (r *Reader) EvictRange(start, end int64) {
	if start < end {
		evictRange(r.opened, start, end)
	}
}

// Close closes the descriptor.
func (r *Reader) Close() error { return r.opened.Close() }
