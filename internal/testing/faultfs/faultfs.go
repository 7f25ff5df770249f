// Package faultfs fails or blocks chosen calls of a storage.FileSystem.
package faultfs

import (
	"errors"
	"io"

	"mirova.example/viewsync/internal/storage"
)

// Operation is a kind of call.
type Operation string

// Operations.
const (
	Open  Operation = "open"
	List  Operation = "list"
	Stat  Operation = "stat"
	Read  Operation = "read"
	Write Operation = "write"
	Sync  Operation = "sync"
	Close Operation = "close"
	// ChangeName creates a directory, or renames, links or removes a file.
	ChangeName Operation = "change name"
)

// Hook runs before each call. If it returns an error, the call has no effect and returns that error.
type Hook func(operation Operation, name string) error

// Wrap returns inner with hook. Its files support holes, which they fill with zeros.
func Wrap(inner storage.FileSystem, hook Hook) storage.FileSystem { return &fileSystem{inner, hook} }

func (h Hook) runCall(operation Operation, name string, call func() error) error {
	if err := h(operation, name); err != nil {
		return err
	}
	return call()
}

func getResult[T any](hook Hook, operation Operation, name string, call func() (T, error)) (result T, err error) {
	if err := hook(operation, name); err != nil {
		return result, err
	}
	return call()
}

type fileSystem struct {
	inner storage.FileSystem
	hook  Hook
}

func (f *fileSystem) Lock() (io.Closer, error) { return getResult(f.hook, Open, ".", f.inner.Lock) }

func (f *fileSystem) MakeDirectory(name string) error {
	return f.hook.runCall(ChangeName, name, func() error { return f.inner.MakeDirectory(name) })
}

func (f *fileSystem) SyncDirectory(name string) error {
	return f.hook.runCall(Sync, name, func() error { return f.inner.SyncDirectory(name) })
}

func (f *fileSystem) List(name string) ([]string, error) {
	return getResult(f.hook, List, name, func() ([]string, error) { return f.inner.List(name) })
}

func (f *fileSystem) ListPages(name string, visit func([]string)) error {
	return f.hook.runCall(List, name, func() error { return f.inner.ListPages(name, visit) })
}

func (f *fileSystem) Stat(name string) (storage.FileStatus, error) {
	return getResult(f.hook, Stat, name, func() (storage.FileStatus, error) { return f.inner.Stat(name) })
}

func (f *fileSystem) OpenReader(name string) (storage.File, error) {
	return f.openFile(name, f.inner.OpenReader)
}

func (f *fileSystem) OpenWriter(name string) (storage.File, error) {
	return f.openFile(name, f.inner.OpenWriter)
}

func (f *fileSystem) openFile(name string, open func(string) (storage.File, error)) (storage.File, error) {
	inner, err := getResult(f.hook, Open, name, func() (storage.File, error) { return open(name) })
	if err != nil {
		return nil, err
	}
	return &file{inner, name, f.hook}, nil
}

func (f *fileSystem) Rename(oldName, newName string) error {
	return f.hook.runCall(ChangeName, newName, func() error { return f.inner.Rename(oldName, newName) })
}

func (f *fileSystem) Link(oldName, newName string) error {
	return f.hook.runCall(ChangeName, newName, func() error { return f.inner.Link(oldName, newName) })
}

func (f *fileSystem) Remove(name string) error {
	return f.hook.runCall(ChangeName, name, func() error { return f.inner.Remove(name) })
}

func (f *fileSystem) NewSalt() uint32 { return f.inner.NewSalt() }

type file struct {
	inner storage.File
	name  string
	hook  Hook
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return getResult(f.hook, Read, f.name, func() (int, error) { return f.inner.ReadAt(buffer, offset) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return getResult(f.hook, Write, f.name, func() (int, error) { return f.inner.WriteAt(data, offset) })
}

func (f *file) PunchHole(offset, length int64) error {
	_, err := f.WriteAt(make([]byte, length), offset)
	return err
}

func (f *file) Size() (int64, error) { return getResult(f.hook, Stat, f.name, f.inner.Size) }

func (f *file) GetAllocatedSize() (int64, error) { return f.Size() }

func (f *file) Allocate(size int64) error {
	return f.hook.runCall(Write, f.name, func() error { return f.inner.Allocate(size) })
}

func (f *file) WriteBack(offset, length int64) error {
	return f.hook.runCall(Sync, f.name, func() error { return f.inner.WriteBack(offset, length) })
}

func (f *file) Sync() error { return f.hook.runCall(Sync, f.name, f.inner.Sync) }

// Close releases the file even if it fails, as on Linux.
func (f *file) Close() error { return errors.Join(f.hook(Close, f.name), f.inner.Close()) }
