package archive_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestQueuedUploadStallsOnlyIfTheRunningOneDoes(t *testing.T) {
	for writeDuration, expected := range map[time.Duration]error{10 * time.Second: nil, 20 * time.Second: archive.ErrStalled} {
		synctest.Test(t, func(t *testing.T) {
			objects := archive.NewDirectory(faultfs.Wrap(memoryfs.New(), func(operation faultfs.Operation, _ string) error {
				if operation == faultfs.Write {
					time.Sleep(writeDuration)
				}
				return nil
			}), 0)
			defer time.Sleep(time.Hour) // An abandoned write continues.
			var uploads errgroup.Group
			start := time.Now()
			for index := range 3 {
				uploads.Go(func() error {
					return objects.Replace(t.Context(), fmt.Sprint(index), make([]byte, 4*storage.WriteBackSize))
				})
			}
			require.ErrorIs(t, uploads.Wait(), expected)
			require.Equal(t, time.Since(start) < 20*time.Second, expected != nil)
		})
	}
}

// blockingFileSystem blocks each OpenReader of blockedName until release is closed.
type blockingFileSystem struct {
	storage.FileSystem
	blockedName string
	release     chan struct{}
}

func (f blockingFileSystem) OpenReader(name string) (storage.File, error) {
	if name == f.blockedName {
		<-f.release
	}
	return f.FileSystem.OpenReader(name)
}

func TestRetriesOfAStalledFileLeaveOtherFilesReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalledName, otherName := archive.FileRange{First: 1, Last: 9}.GetFileName(), archive.FileRange{First: 10, Last: 19}.GetFileName()
		fileSystem := blockingFileSystem{memoryfs.New(), stalledName, make(chan struct{})}
		releaseReads := sync.OnceFunc(func() { close(fileSystem.release) })
		defer releaseReads()
		objects := archive.NewDirectory(fileSystem, 0)
		requireReadResult := func(name string, expected error) {
			t.Helper()
			_, err := objects.GetSize(t.Context(), name)
			require.ErrorIs(t, err, expected)
			require.ErrorIs(t, objects.ReadAt(t.Context(), name, make([]byte, 1), 0), expected)
		}
		require.NoError(t, objects.Replace(t.Context(), stalledName, []byte{1}))
		require.NoError(t, objects.Replace(t.Context(), otherName, []byte{1}))
		for range 100 {
			requireReadResult(stalledName, archive.ErrStalled)
			requireReadResult(otherName, nil)
		}
		releaseReads()
		synctest.Wait()
		requireReadResult(stalledName, nil)
	})
}
