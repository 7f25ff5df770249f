package recordstore

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestLookupsThatWaitForTheDiskStartNoGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 50
		s := openManualStore(t, t.TempDir())
		for range cap(s.readSlots) {
			s.readSlots <- struct{}{}
		}
		var calls sync.WaitGroup
		initialCount := runtime.NumGoroutine()
		for range callCount {
			calls.Go(func() {
				if _, err := s.Find(slices.Repeat([]string{"key"}, 1000)); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if addedCount := runtime.NumGoroutine() - initialCount; addedCount >= 2*callCount {
			t.Errorf("%d waiting calls have %d goroutines, expected one each", callCount, addedCount)
		}
		<-s.readSlots
		calls.Wait()
	})
}

func TestOpenFilesStayWithinTheLimit(t *testing.T) {
	countOpenFiles := func() int {
		descriptors, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(descriptors)
	}
	filled := openManualStore(t, t.TempDir())
	require.NoError(t, errors.Join(appendNumbers(filled, 3000), compactAll(t, filled), filled.Close()))
	for _, limit := range []int{16, 200} {
		options, initialCount := newTestOptions(time.Hour), countOpenFiles()
		options.MaxOpenFiles = limit
		s, err := Open(t.Context(), filled.directory, options)
		require.NoError(t, err)
		if openCount := countOpenFiles() - initialCount + cap(s.readSlots); openCount > limit || len(s.manifest.runs) <= limit {
			t.Errorf("%d runs and their lookups take %d files, expected more runs and fewer files than %d", len(s.manifest.runs), openCount, limit)
		}
		require.NoError(t, errors.Join(checkState(s), s.Close()))
	}
}
