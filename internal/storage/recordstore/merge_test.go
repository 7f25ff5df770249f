package recordstore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLastHashIsTheBoundaryOfItsBucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		r := &run{node: getNode(random.Uint64(), uint8(random.IntN(maxDepth+1))), bucketCount: 1 + random.Uint64N(1<<random.IntN(20))}
		bucket := random.Uint64N(r.bucketCount)
		last := r.getLastHash(bucket)
		require.Equal(t, getNode(last, r.node.depth), r.node)
		require.Equal(t, r.getBucket(last), bucket)
		require.Equal(t, r.getBucket(last+1), (bucket+1)%r.bucketCount)
		if r.node != root {
			require.Equal(t, getNode(last+1, r.node.depth) != r.node, bucket+1 == r.bucketCount)
		}
	}
}

// countRewrittenEntries fills a store, and returns the number of entries that merges wrote below the root.
func countRewrittenEntries(t *testing.T, options Options) (entryCount uint64) {
	s, err := Open(t.Context(), "", options)
	require.NoError(t, err)
	isCounted := map[*run]bool{}
	for range 13 {
		require.NoError(t, errors.Join(appendNumbers(s, int(options.MaxNodeEntries)/2), compactAll(t, s)))
		for _, r := range s.manifest.runs {
			if !isCounted[r] {
				entryCount += r.entryCount
				isCounted[r] = true
			}
		}
		fileCount := len(selectDistinctFiles(s.manifest.runs, nil))
		if limit := options.getMaxFileCount(1) - childCount; fileCount > limit {
			t.Fatalf("depth 1 has %d files, expected at most %d", fileCount, limit)
		}
	}
	require.NoError(t, errors.Join(checkState(s), s.Close()))
	return entryCount
}

func TestRarelyReadStoreRewritesLessAndOpensWithOtherOptions(t *testing.T) {
	options := newTestOptions(time.Hour)
	options.MaxNodeEntries = 2000
	options.FileSystem = memoryfs.New()
	usualCount := countRewrittenEntries(t, options)
	options.IsReadRarely = true
	options.FileSystem = memoryfs.New()
	if actualCount := countRewrittenEntries(t, options); 3*actualCount > 2*usualCount {
		t.Errorf("merges wrote %d entries, expected at most two thirds of %d", actualCount, usualCount)
	}

	// Release v0.4.0 has no such option.
	options.IsReadRarely = false
	s, err := Open(t.Context(), "", options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(appendNumbers(s, 2000), compactAll(t, s), checkState(s), s.Close()))
}
