package retention_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

const testSegmentSize = 256 << 10

// measurePrunedLog lets fill write a log on a real file system, prunes it, and returns its disk space.
func measurePrunedLog(t *testing.T, chain *chaintest.Chain, keepBytes int64, fill func(*chaintest.Replica)) (size int64) {
	path, replica := t.TempDir(), chain.NewReplica(0)
	replica.Store, replica.SegmentSize = storage.NewDirectory(path), testSegmentSize
	replica.OpenLog(t)
	fill(replica)
	_, err := replica.ExportArchive(t.Context(), 1<<40, retention.DefaultFileWeight, func(archive.FileRange) {})
	require.NoError(t, err)
	_, err = replica.PruneLog(t.Context(), keepBytes)
	require.NoError(t, err)
	report, err := replica.StopAndVerify(t)
	require.NoError(t, err)
	require.Equal(t, report.ExecutedBlockCount, uint64(len(chain.Steps)))
	segments, err := filepath.Glob(filepath.Join(path, "log", "*"))
	require.NoError(t, err)
	for _, segment := range segments {
		info, err := os.Stat(segment)
		require.NoError(t, err)
		size += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return size
}

func TestBackfilledBlocksArePrunedFromAmongNewOnes(t *testing.T) {
	const oldCount, newCount = 300, 60
	chain := chaintest.New(t, 1, 4)
	for len(chain.Steps) < oldCount {
		chain.AppendBlock(chain.NewRequest(0, 400))
	}
	chain.AppendBlock()
	for chain.TakeSnapshot(t); len(chain.Steps) < oldCount+newCount; {
		chain.AppendBlock(chain.NewRequest(0, 1))
	}
	for name, interval := range map[string]int{"idle cluster": oldCount, "light load": oldCount / newCount} {
		t.Run(name, func(t *testing.T) {
			size := measurePrunedLog(t, chain, 0, func(replica *chaintest.Replica) {
				groups := slices.Collect(slices.Chunk(chain.Steps[oldCount:], newCount*interval/oldCount))
				for index := range oldCount {
					if index%interval == 0 {
						replica.Commit(t, groups[index/interval])
					}
					old := chain.GetStep(oldCount - index)
					replica.Log.AppendHistory(old.Block, *old.Results)
					require.NoError(t, replica.Log.Flush())
				}
			})
			if limit := int64(2*testSegmentSize + newCount*12<<10); size > limit {
				t.Errorf("the log keeps %d of 8.5 million bytes, expected at most %d", size, limit)
			}
		})
	}
}

func TestKeptSizeCountsDiskSpaceAtAnyLoad(t *testing.T) {
	const keepBytes = 6 * testSegmentSize
	for instructionCount, blockCount := range map[int]int{1: 3000, 200: 300} {
		chain := chaintest.New(t, 1, 4)
		for len(chain.Steps) < blockCount {
			chain.AppendBlock(chain.NewRequest(0, instructionCount))
		}
		chain.TakeSnapshot(t)
		size := measurePrunedLog(t, chain, keepBytes, func(replica *chaintest.Replica) { replica.Commit(t, chain.Steps) })
		if size > keepBytes || size < keepBytes-2*testSegmentSize {
			t.Errorf("with %d instructions a block the log keeps %d bytes, expected a little less than %d", instructionCount, size, keepBytes)
		}
	}
}
