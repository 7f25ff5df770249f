package memoryfs

import (
	"io"
	"io/fs"
	"slices"
)

// inode is the content of a file. Bytes from len(data) to size are zeros that use no memory.
type inode struct {
	data       []byte
	size       int64
	syncedSize int64
	// unsyncedWrites holds the writes since the last sync, oldest first.
	unsyncedWrites []write
	// number is 0 until Stat assigns one.
	number     uint64
	writeCount int64
}

// write is an undo record: previous is what data held at offset, shorter than length if data ended.
type write struct {
	offset, length int64
	previous       []byte
}

func (n *inode) clone() *inode {
	return &inode{data: slices.Clone(n.data), size: n.size, syncedSize: n.syncedSize, unsyncedWrites: slices.Clone(n.unsyncedWrites)}
}

// sliceData returns the stored bytes in [start, end).
func (n *inode) sliceData(start, end int64) []byte {
	storedSize := int64(len(n.data))
	return n.data[min(start, storedSize):min(end, storedSize)]
}

func (n *inode) truncate(size int64) {
	n.data, n.size, n.syncedSize, n.unsyncedWrites = n.sliceData(0, size), size, size, nil
}

type file struct {
	owner      *FileSystem
	generation int
	name       string
	inode      *inode
	isWritable bool
	isClosed   bool
}

// runOperation calls action under the file system's mutex if the handle is valid.
func (f *file) runOperation(operation string, action func() error) error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if f.isClosed || f.generation != f.owner.generation {
		return &fs.PathError{Op: operation, Path: f.name, Err: fs.ErrClosed}
	}
	return action()
}

func (f *file) runMutation(operation string, action func(*inode)) error {
	return f.runOperation(operation, func() error {
		if !f.isWritable {
			return &fs.PathError{Op: operation, Path: f.name, Err: fs.ErrPermission}
		}
		if err := f.owner.beginMutation(operation, f.name); err != nil {
			return err
		}
		action(f.inode)
		return nil
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation("read", func() error {
		count = int(max(0, min(int64(len(buffer)), f.inode.size-offset)))
		copiedCount := copy(buffer, f.inode.sliceData(offset, offset+int64(count)))
		clear(buffer[copiedCount:count])
		f.owner.transferredBytes += count
		if count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runMutation("write", func(n *inode) {
		end := offset + int64(len(data))
		n.unsyncedWrites = append(n.unsyncedWrites, write{offset, int64(len(data)), slices.Clone(n.sliceData(offset, end))})
		n.data = append(n.data, make([]byte, max(0, end-int64(len(n.data))))...)
		n.size = max(n.size, end)
		n.writeCount++
		count = copy(n.data[offset:], data)
		f.owner.transferredBytes += count
	})
	return count, err
}

func (f *file) Size() (size int64, err error) {
	err = f.runOperation("stat", func() error {
		size = f.inode.size
		return nil
	})
	return size, err
}

func (f *file) Allocate(size int64) error {
	return f.runMutation("allocate", func(n *inode) { n.size = max(n.size, size) })
}

func (f *file) WriteBack(_, _ int64) error { return f.runMutation("write back", func(*inode) {}) }

// Sync works on a read-only handle too, as fdatasync does.
func (f *file) Sync() error {
	return f.runOperation("sync", func() error {
		err := f.owner.beginMutation("sync", f.name)
		if err == nil {
			f.inode.syncedSize, f.inode.unsyncedWrites = f.inode.size, nil
		}
		return err
	})
}

func (f *file) Close() error {
	return f.runOperation("close", func() error {
		f.isClosed = true
		return nil
	})
}
