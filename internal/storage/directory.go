package storage

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/support/directorylock"
)

// NewDirectory returns the FileSystem rooted at path. The path need not exist yet.
func NewDirectory(path string) FileSystem { return directory(path) }

type directory string

func (d directory) resolvePath(name string) string { return filepath.Join(string(d), name) }

func (d directory) Lock() (io.Closer, error) {
	lock, err := directorylock.TryAcquire(string(d))
	if errors.Is(err, directorylock.ErrLocked) {
		return nil, fmt.Errorf("lock %s: %w", string(d), ErrLocked)
	}
	return lock, err
}

func (d directory) MakeDirectory(name string) error {
	path := d.resolvePath(name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := directory(filepath.Dir(path))
	if err := parent.MakeDirectory("."); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return parent.SyncDirectory(".")
}

func (d directory) SyncDirectory(name string) error {
	file, err := os.Open(d.resolvePath(name))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) List(name string) (names []string, err error) {
	err = d.ListPages(name, func(page []string) { names = append(names, page...) })
	slices.Sort(names)
	return names, err
}

func (d directory) ListPages(name string, visit func(names []string)) error {
	const pageSize = 256
	file, err := os.Open(d.resolvePath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		entries, err := file.ReadDir(pageSize)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		var names []string
		for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
			names = append(names, entry.Name())
		}
		visit(names)
	}
}

func (d directory) Stat(name string) (FileStatus, error) {
	info, err := os.Stat(d.resolvePath(name))
	if err != nil {
		return FileStatus{}, err
	}
	system := info.Sys().(*syscall.Stat_t)
	id := FileID{Device: uint64(system.Dev), Inode: system.Ino} //nolint:unconvert // Dev has 32 bits on macOS.
	return FileStatus{ID: id, Size: info.Size(), ModificationTime: info.ModTime().UnixNano()}, nil
}

func (d directory) OpenReader(name string) (File, error) { return d.openFile(name, os.O_RDONLY) }

func (d directory) OpenWriter(name string) (File, error) {
	return d.openFile(name, os.O_RDWR|os.O_CREATE)
}

func (d directory) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.resolvePath(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

func (d directory) Rename(oldName, newName string) error {
	return os.Rename(d.resolvePath(oldName), d.resolvePath(newName))
}

func (d directory) Link(oldName, newName string) error {
	return os.Link(d.resolvePath(oldName), d.resolvePath(newName))
}

func (d directory) Remove(name string) error { return os.Remove(d.resolvePath(name)) }

func (directory) NewSalt() uint32 {
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	return binary.LittleEndian.Uint32(salt[:])
}

type diskFile struct{ *os.File }

func (f diskFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
