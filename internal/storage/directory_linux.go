package storage

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

func (f diskFile) Allocate(size int64) error {
	return f.runSystemCall("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
}

func (f diskFile) WriteBack(offset, length int64) error {
	return f.runSystemCall("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}

// WriteZeros implements prewritableFile. Without its flags to wait, sync_file_range consumes no error of the file.
func (f diskFile) WriteZeros(offset, length int64) {
	if _, err := f.WriteAt(prewrittenZeros[:length], offset); err == nil {
		_ = f.runSystemCall("sync_file_range", func(descriptor int) error {
			return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
		})
	}
}

var prewrittenZeros [prewriteSize]byte

func (f diskFile) Sync() error { return f.runSystemCall("fdatasync", unix.Fdatasync) }

func (f diskFile) EvictCache() error {
	return f.runSystemCall("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}

func (f diskFile) runSystemCall(operation string, call func(descriptor int) error) error {
	for {
		err := call(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
		}
	}
}
