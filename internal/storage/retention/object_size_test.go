package retention_test

import (
	"context"
	"math"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// fixedSizeStore reports one size for every object.
type fixedSizeStore struct {
	archive.ObjectStore
	size int64
}

func (s fixedSizeStore) GetSize(context.Context, string) (int64, error) { return s.size, nil }

func TestWrongObjectSizeCausesNoPanic(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	forEachFormat(t, func(t *testing.T, formatVersion int) {
		for _, size := range []int64{math.MinInt64, -1, 0, 7, math.MaxInt64} {
			replica, name := chain.NewReplica(0), archive.FileRange{First: 1, Last: 1 << 58}
			written := chain.PutFile(t, replica.Archive, formatVersion, chain.Steps)
			require.NoError(t, replica.ArchiveDisk.Rename(written.GetFileName(), name.GetFileName()))
			replica.Archive = fixedSizeStore{replica.Archive, size}
			opened := replica.NewArchive()
			if err := opened.LoadCatalog(t.Context()); size < 0 {
				require.ErrorContains(t, err, "size")
			}
			require.ErrorContains(t, opened.VerifyFile(t.Context(), name, 1, protocol.Hash{}), name.GetFileName())
		}
	})
}
