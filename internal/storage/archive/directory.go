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
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxDirectoryReads bounds the threads and buffers that a stalled file system can hold.
const maxDirectoryReads = 16

// NewDirectory returns the ObjectStore in fileSystem, which need not exist yet. Each member writes one
// object at a time.
func NewDirectory(fileSystem storage.FileSystem, member protocol.MemberID) ObjectStore {
	return &directory{
		fileSystem: fileSystem, temporaryName: fmt.Sprintf("temporary-%d", member),
		readers: newWorkerPool(maxDirectoryReads), listers: newWorkerPool(1), writers: newWorkerPool(1),
	}
}

type directory struct {
	fileSystem                storage.FileSystem
	temporaryName             string
	readers, listers, writers *workerPool
	// runningReads has the *runningRead of each busy worker of readers as its keys.
	runningReads sync.Map
}

func (d *directory) List(ctx context.Context) ([]string, error) {
	return runOnWorker(ctx, d.listers, func(_ context.Context, reportProgress func()) (names []string, err error) {
		err = d.fileSystem.ListPages(".", func(page []string) {
			names = append(names, page...)
			reportProgress()
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return names, err
	})
}

func (d *directory) GetSize(ctx context.Context, name string) (int64, error) {
	return runRead(ctx, d, name, func() (int64, error) {
		file, err := d.fileSystem.OpenReader(name)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return file.Size()
	})
}

func (d *directory) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	data, err := runRead(ctx, d, name, func() ([]byte, error) {
		data := make([]byte, len(buffer))
		return data, storage.ReadFileRange(d.fileSystem, name, data, offset)
	})
	copy(buffer, data)
	return err
}

func (d *directory) Sync(ctx context.Context, name string) error {
	_, err := runOnWorker(ctx, d.writers, func(context.Context, func()) (any, error) {
		file, err := d.fileSystem.OpenReader(name)
		if err != nil {
			return nil, err
		}
		// After a failed write-back, the pages are clean and only one sync reports the failure. An operator may have
		// created the directory too.
		return nil, errors.Join(file.Sync(), storage.EvictCache(file), file.Close(), d.fileSystem.SyncDirectory(path.Dir(name)), d.fileSystem.SyncDirectory(".."))
	})
	return err
}

func (d *directory) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	return d.writeFile(ctx, name, write, func(temporary, name string) error {
		return errors.Join(d.fileSystem.Link(temporary, name), d.fileSystem.Remove(temporary))
	})
}

func (d *directory) Replace(ctx context.Context, name string, data []byte) error {
	return d.writeFile(ctx, name, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}, d.fileSystem.Rename)
}

func (d *directory) writeFile(ctx context.Context, name string, write func(io.Writer) error, rename func(temporary, name string) error) error {
	_, err := runOnWorker(ctx, d.writers, func(ctx context.Context, reportProgress func()) (any, error) {
		if err := d.fileSystem.MakeDirectory(path.Dir(name)); err != nil {
			return nil, err
		}
		return nil, storage.CreateAtomically(d.fileSystem, path.Join(path.Dir(name), d.temporaryName), name, func(file storage.File) error {
			output := bufio.NewWriterSize(&pacedWriter{file: file, reportProgress: reportProgress}, storage.WriteBackSize)
			if err := write(output); err != nil {
				return err
			}
			return output.Flush()
		}, func(temporary, name string) error {
			if err := ctx.Err(); err != nil {
				return err // The caller has released the lock, so temporary may be another process's file.
			}
			return rename(temporary, name)
		})
	})
	return err
}

// pacedWriter appends to a file without delaying the log of a replica on the same disk.
type pacedWriter struct {
	file           storage.File
	offset         int64
	reportProgress func()
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, storage.WriteBackSize) {
		if err := storage.WritePaced(w.file, piece, w.offset); err != nil {
			return 0, err
		}
		w.offset += int64(len(piece))
		w.reportProgress()
	}
	return len(data), nil
}
