package recordstore

import (
	"context"
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// stalledSource never answers for the extents that it lacks.
type stalledSource struct {
	memorySource
	hasStalled atomic.Bool
}

func (s *stalledSource) ReadExtent(ctx context.Context, hash protocol.Hash, buffer []byte, offset int64) error {
	if s.memorySource[hash] != nil {
		return s.memorySource.ReadExtent(ctx, hash, buffer, offset)
	}
	s.hasStalled.Store(true)
	<-ctx.Done()
	return ctx.Err()
}

func TestStalledDownloadBlocksNoSyncAndEndsWithTheStore(t *testing.T) {
	_, extents, snapshot := newSweptStore(t)
	for _, extent := range snapshot.ListExtents() {
		if isChild, _ := path.Match(runDirectoryName+"/1-*", extent.fileName); isChild {
			delete(extents, extent.Hash)
		}
	}
	fileSystem, source := memoryfs.New(), &stalledSource{memorySource: extents}
	require.NoError(t, Restore("", newSignedOptions(fileSystem, source), snapshot))
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	s := openSignedStore(t, fileSystem, source)
	var isLookupRefused, isSynced atomic.Bool
	calls.Go(func() {
		_, err := s.Find([]string{"id-0"})
		isLookupRefused.Store(errors.Is(err, ErrDamaged))
	})
	require.WaitUntil(t, time.Minute, "the lookup stalls", source.hasStalled.Load)
	calls.Go(func() {
		isSynced.Store(errors.Join(appendNumbers(s, 1), s.Sync()) == nil && s.GetStatistics().KeyCount == 2*(sweptRecordCount+1))
	})
	require.WaitUntil(t, 20*time.Second, "the sync and GetStatistics return", isSynced.Load)
	_ = s.MarkDamaged(errors.New("another download has timed out"))
	require.WaitUntil(t, 20*time.Second, "the lookup returns", isLookupRefused.Load)
}
