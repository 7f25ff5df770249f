// Package memoryfs is a deterministic in-memory storage.FileSystem with fault injection.
package memoryfs

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/storage"
)

// FileSystem tracks which writes and directory changes are not yet durable, so that Crash can lose them.
type FileSystem struct {
	mutex sync.Mutex
	// files is the visible namespace. It equals durableFiles with unsyncedChanges applied.
	files           map[string]*inode
	durableFiles    map[string]*inode
	unsyncedChanges []nameChange
	isLocked        bool
	// generation invalidates the handles and the lock of a process that crashed.
	generation int
	saltCount  uint32
	inodeCount uint64

	transferredBytes int
	operationCount   int
	failureIndex     int
	failure          error
}

// nameChange atomically unlinks oldName and links newName. Either may be empty.
type nameChange struct {
	directory, oldName, newName string
	inode                       *inode
}

func (c nameChange) apply(files map[string]*inode) {
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.inode
	}
}

// New returns an empty file system.
func New() *FileSystem {
	return &FileSystem{files: map[string]*inode{}, durableFiles: map[string]*inode{}}
}

// GetTransferredBytes returns the number of bytes read and written so far.
func (f *FileSystem) GetTransferredBytes() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.transferredBytes
}

// beginMutation counts one mutating operation and returns the injected failure, if it is due.
func (f *FileSystem) beginMutation(operation, name string) error {
	f.operationCount++
	if f.failure != nil && f.operationCount > f.failureIndex {
		return &fs.PathError{Op: operation, Path: name, Err: f.failure}
	}
	return nil
}

func (f *FileSystem) changeName(operation, name string, change nameChange) error {
	if change.inode == nil {
		return &fs.PathError{Op: operation, Path: name, Err: fs.ErrNotExist}
	}
	if err := f.beginMutation(operation, name); err != nil {
		return err
	}
	change.directory = path.Dir(name)
	change.apply(f.files)
	f.unsyncedChanges = append(f.unsyncedChanges, change)
	return nil
}

type lock struct {
	owner      *FileSystem
	generation int
}

func (l lock) Close() error {
	l.owner.mutex.Lock()
	defer l.owner.mutex.Unlock()
	if l.generation == l.owner.generation {
		l.owner.isLocked = false
	}
	return nil
}

// Lock implements storage.FileSystem. Crash and Kill release the lock.
func (f *FileSystem) Lock() (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLocked {
		return nil, storage.ErrLocked
	}
	f.isLocked = true
	return lock{f, f.generation}, nil
}

// MakeDirectory implements storage.FileSystem. Every directory exists implicitly.
func (*FileSystem) MakeDirectory(string) error { return nil }

// SyncDirectory implements storage.FileSystem.
func (f *FileSystem) SyncDirectory(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.beginMutation("sync", name); err != nil {
		return err
	}
	isInDirectory := func(change nameChange) bool { return change.directory == name }
	for _, change := range f.unsyncedChanges {
		if isInDirectory(change) {
			change.apply(f.durableFiles)
		}
	}
	f.unsyncedChanges = slices.DeleteFunc(f.unsyncedChanges, isInDirectory)
	return nil
}

// List implements storage.FileSystem.
func (f *FileSystem) List(name string) ([]string, error) {
	var names []string
	for _, fileName := range f.ListAll() {
		if path.Dir(fileName) == name {
			names = append(names, path.Base(fileName))
		}
	}
	return names, nil
}

// ListPages implements storage.FileSystem with one page.
func (f *FileSystem) ListPages(name string, visit func(names []string)) error {
	names, err := f.List(name)
	visit(names)
	return err
}

// ListAll returns the sorted paths of all files.
func (f *FileSystem) ListAll() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.files))
}

// Stat implements storage.FileSystem. The modification time is the number of writes.
func (f *FileSystem) Stat(name string) (storage.FileStatus, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	n := f.files[name]
	if n == nil {
		return storage.FileStatus{}, &fs.PathError{Op: "stat", Path: name, Err: fs.ErrNotExist}
	}
	if n.number == 0 {
		f.inodeCount++
		n.number = f.inodeCount
	}
	return storage.FileStatus{ID: storage.FileID{Inode: n.number}, Size: n.size, ModificationTime: n.writeCount}, nil
}

// OpenReader implements storage.FileSystem.
func (f *FileSystem) OpenReader(name string) (storage.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{owner: f, generation: f.generation, name: name, inode: f.files[name]}, nil
}

// OpenWriter implements storage.FileSystem.
func (f *FileSystem) OpenWriter(name string) (storage.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[name] == nil {
		if err := f.changeName("create", name, nameChange{newName: name, inode: &inode{}}); err != nil {
			return nil, err
		}
	}
	return &file{owner: f, generation: f.generation, name: name, inode: f.files[name], isWritable: true}, nil
}

// Rename implements storage.FileSystem.
func (f *FileSystem) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changeName("rename", oldName, nameChange{oldName: oldName, newName: newName, inode: f.files[oldName]})
}

// Link implements storage.FileSystem.
func (f *FileSystem) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[newName] != nil {
		return &fs.PathError{Op: "link", Path: newName, Err: fs.ErrExist}
	}
	return f.changeName("link", oldName, nameChange{newName: newName, inode: f.files[oldName]})
}

// Remove implements storage.FileSystem.
func (f *FileSystem) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changeName("remove", name, nameChange{oldName: name, inode: f.files[name]})
}

// NewSalt implements storage.FileSystem with a counter, so that runs are reproducible.
func (f *FileSystem) NewSalt() uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.saltCount++
	return f.saltCount
}
