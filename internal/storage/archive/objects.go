package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// ObjectStore is the place of an archive, which several replicas may share. Names are slash-separated. A
// missing object yields an error that matches fs.ErrNotExist. Implementations are safe for concurrent use.
type ObjectStore interface {
	// List returns the names that have no slash.
	List(ctx context.Context) ([]string, error)
	// GetSize returns the size of an object in bytes.
	GetSize(ctx context.Context, name string) (int64, error)
	// ReadAt fills buffer from offset on. The error matches io.EOF if the object ends earlier.
	ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error
	// Put atomically and durably creates or replaces an object with what write produces.
	Put(ctx context.Context, name string, write func(io.Writer) error) error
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
			files, covered = append(files, parsed), covered.Union(parsed.ToRanges())
		}
	}
	return files, covered, nil
}

// NewDirectory returns the ObjectStore in fileSystem, which need not exist yet. Each member writes one
// object at a time.
func NewDirectory(fileSystem storage.FileSystem, member protocol.MemberID) ObjectStore {
	return &directory{fileSystem, fmt.Sprintf("temporary-%d", member)}
}

type directory struct {
	fileSystem    storage.FileSystem
	temporaryName string
}

func (d *directory) List(context.Context) ([]string, error) {
	names, err := d.fileSystem.List(".")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (d *directory) GetSize(_ context.Context, name string) (int64, error) {
	file, err := d.fileSystem.OpenReader(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

func (d *directory) ReadAt(_ context.Context, name string, buffer []byte, offset int64) error {
	return storage.ReadFileRange(d.fileSystem, name, buffer, offset)
}

func (d *directory) Put(_ context.Context, name string, write func(io.Writer) error) error {
	if err := d.fileSystem.MakeDirectory(path.Dir(name)); err != nil {
		return err
	}
	return storage.CreateAtomically(d.fileSystem, path.Join(path.Dir(name), d.temporaryName), func(file storage.File) (string, error) {
		output := bufio.NewWriterSize(&pacedWriter{file: file}, storage.WriteBackSize)
		if err := write(output); err != nil {
			return "", err
		}
		return name, output.Flush()
	})
}

// pacedWriter appends to a file without delaying the log of a replica on the same disk.
type pacedWriter struct {
	file   storage.File
	offset int64
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	if err := storage.WritePaced(w.file, data, w.offset); err != nil {
		return 0, err
	}
	w.offset += int64(len(data))
	return len(data), nil
}

// readObject returns a whole object, or nil if it is missing or exceeds maxTableSize.
func readObject(ctx context.Context, objects ObjectStore, name string) ([]byte, error) {
	size, err := objects.GetSize(ctx, name)
	if errors.Is(err, fs.ErrNotExist) || size > maxTableSize {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	return data, objects.ReadAt(ctx, name, data, 0)
}

func writeObject(ctx context.Context, objects ObjectStore, name string, data []byte) error {
	return objects.Put(ctx, name, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}
