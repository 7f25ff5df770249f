package archive

import (
	"context"
	"fmt"
	"io"
	"slices"

	"mirova.example/viewsync/internal/storage"
)

// ObjectStore is the place of an archive, which several replicas may share. Names are slash-separated. A
// missing object yields an error that matches fs.ErrNotExist. A call returns once its context ends, and
// with ErrStalled once it makes no progress. Implementations are safe for concurrent use.
type ObjectStore interface {
	// List returns the names that have no slash.
	List(ctx context.Context) ([]string, error)
	// GetSize returns the size of an object in bytes.
	GetSize(ctx context.Context, name string) (int64, error)
	// ReadAt fills buffer from offset on. The error matches io.EOF if the object ends earlier.
	ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error
	// Sync makes an object durable, whoever created it. Later reads return what is durable, not a cached copy.
	Sync(ctx context.Context, name string) error
	// Replace atomically and durably creates or replaces an object. The caller must not modify data afterwards.
	Replace(ctx context.Context, name string, data []byte) error
	// Put atomically and durably creates an object with what write produces. The error matches fs.ErrExist if the
	// object exists by then. After any other error, write may still be running.
	Put(ctx context.Context, name string, write func(io.Writer) error) error
}

// exclusivePutProbeName is the object with which a remoteStore is tested.
const exclusivePutProbeName = "catalog/probe"

// remoteStore is an ObjectStore whose Put is exclusive only if a remote service supports that.
type remoteStore interface {
	// CheckExclusivePut returns an error if Put can replace an object. It may create or replace the one called name.
	CheckExclusivePut(ctx context.Context, name string) error
}

// ListFiles returns the archive files in objects by ascending first sequence. They overlap if different
// members wrote them. Its time grows with the archive.
func ListFiles(ctx context.Context, objects ObjectStore) (files []FileRange, covered storage.Ranges, err error) {
	names, err := objects.List(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("list the archive: %w", err)
	}
	slices.Sort(names)
	for _, name := range names {
		if parsed, isValid := parseFileName(name); isValid {
			files = append(files, parsed)
		}
	}
	return files, mergeFileRanges(files), nil
}

// mergeFileRanges returns the sequences of files. Each union copies its set, so it merges halves.
func mergeFileRanges(files []FileRange) storage.Ranges {
	switch len(files) {
	case 0:
		return nil
	case 1:
		return files[0].ToRanges()
	}
	return mergeFileRanges(files[:len(files)/2]).Union(mergeFileRanges(files[len(files)/2:]))
}

// getObjectSize is GetSize that never returns a negative size.
func getObjectSize(ctx context.Context, objects ObjectStore, name string) (int64, error) {
	size, err := objects.GetSize(ctx, name)
	if err == nil && size < 0 {
		return 0, fmt.Errorf("the store reports the size %d for %s", size, name)
	}
	return size, err
}

// readObject returns a whole object, or nil if it is offline or exceeds maxTableSize.
func readObject(ctx context.Context, objects ObjectStore, name string) ([]byte, error) {
	size, err := getObjectSize(ctx, objects, name)
	if IsOffline(err) || size > maxTableSize {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if err = objects.ReadAt(ctx, name, data, 0); IsOffline(err) {
		return nil, nil
	}
	return data, err
}
