package archive

import (
	"context"
	"errors"
	"io/fs"

	"mirova.example/viewsync/internal/storage"
)

// MutableStore is an ObjectStore for data that expires. An archive never gets one.
type MutableStore interface {
	ObjectStore
	// Remove deletes an object unless it is missing. The deletion need not be durable.
	Remove(ctx context.Context, name string) error
}

// NewMutableDirectory is NewDirectory for processes that share no lock. Each needs a writerName of its own.
func NewMutableDirectory(fileSystem storage.FileSystem, writerName string) MutableStore {
	d := NewDirectory(fileSystem, 0).(*directory)
	d.temporaryName = "temporary-" + writerName
	return d
}

func (d *directory) Remove(ctx context.Context, name string) error {
	_, err := runOnWorker(ctx, d.writers, func(context.Context, func()) (any, error) { return nil, d.fileSystem.Remove(name) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
