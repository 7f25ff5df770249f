package archive_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/memoryfs"
	"mirova.example/viewsync/internal/testing/faultfs"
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
