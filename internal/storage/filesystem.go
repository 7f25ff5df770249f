// Package storage keeps a replica's durable state: one checksummed log of registers, blocks and
// results, an index of committed history, and content-addressed snapshots. docs/internals/storage.md describes
// the files and the recovery rules.
package storage

import (
	"errors"
	"io"
)

// SectorSize is the unit that a disk writes atomically. After a power loss, each sector holds one of
// the values that it has had since its last sync.
const SectorSize = 512

// ErrLocked means that another process is using the data directory.
var ErrLocked = errors.New("directory is in use by another process")

// FileSystem is one data directory. Names are slash-separated paths relative to it, and "." is the
// directory itself. A missing file or directory yields an error that matches fs.ErrNotExist.
// Implementations are safe for concurrent use.
type FileSystem interface {
	// Lock excludes other processes until the result is closed, or returns ErrLocked.
	Lock() (io.Closer, error)
	// MakeDirectory creates a directory and its parents durably, unless they exist.
	MakeDirectory(name string) error
	// SyncDirectory makes earlier creations, renames and removals in a directory durable.
	SyncDirectory(name string) error
	// List returns the sorted base names of the files in a directory.
	List(name string) ([]string, error)
	// ListPages is List for a large directory. It calls visit with some of the names at a time, in any order.
	ListPages(name string, visit func(names []string)) error
	// Stat describes the file that name refers to now. It needs no file descriptor.
	Stat(name string) (FileStatus, error)
	// OpenReader opens an existing file for reading.
	OpenReader(name string) (File, error)
	// OpenWriter opens a file for reading and writing, and creates it if it is missing.
	OpenWriter(name string) (File, error)
	// Rename atomically moves a file within its directory, replacing any file at newName.
	Rename(oldName, newName string) error
	// Link gives a file a second name in its directory. The error matches fs.ErrExist if newName exists.
	Link(oldName, newName string) error
	// Remove deletes a file.
	Remove(name string) error
	// NewSalt returns a value that clients and peers cannot predict.
	NewSalt() uint32
}

// FileID distinguishes the files that exist or are open at one time.
type FileID struct{ Device, Inode uint64 }

// FileStatus is the result of FileSystem.Stat.
type FileStatus struct {
	ID   FileID
	Size int64
	// ModificationTime is only compared for equality.
	ModificationTime int64
}

// File is an open file. Unwritten ranges read as zeros.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the length in bytes.
	Size() (int64, error)
	// Allocate reserves disk space and extends the file to at least size bytes.
	Allocate(size int64) error
	// WriteBack sends a written range to the device and waits for it. It promises no durability.
	WriteBack(offset, length int64) error
	// Sync makes the content and size durable.
	Sync() error
}
