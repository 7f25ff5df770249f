package retention_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func forEachFormat(t *testing.T, test func(t *testing.T, formatVersion int)) {
	for _, formatVersion := range []int{1, 2} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, formatVersion) })
		})
	}
}

// requireHistory checks that the replica attests the genuine blocks first to last.
func requireHistory(t *testing.T, chain *chaintest.Chain, history archive.History, first, last protocol.Sequence) {
	t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		actual, err := history.ReadExecutedBlock(t.Context(), sequence)
		require.NoError(t, err)
		expected := chain.GetStep(int(sequence))
		require.Equal(t, actual.Results.Chain(actual.Block.Hash), expected.Results.Chain(expected.Block.Block.Hash))
	}
}

const forgedSequence = 5

// listForgeries returns histories in which the first instruction of block forgedSequence, or its result, differs.
func listForgeries(t *testing.T) map[string][]chaintest.Step {
	fork, changedResult, changedBlock := chaintest.NewStandard(t, 2), chaintest.NewStandard(t, 1), chaintest.NewStandard(t, 1)
	changedResult.GetStep(forgedSequence).Results.Data[5] ^= 1
	for sequence := forgedSequence; sequence < 50; sequence++ {
		step := changedResult.GetStep(sequence)
		changedResult.GetStep(sequence + 1).Results.PreviousChain = step.Results.Chain(step.Block.Block.Hash)
	}
	changedBlock.GetStep(forgedSequence).Block, changedBlock.GetStep(forgedSequence).Certificate = fork.GetStep(forgedSequence).Block, nil
	return map[string][]chaintest.Step{"fork": fork.Steps, "changed result": changedResult.Steps, "changed block": changedBlock.Steps}
}

// requireNoAttestation checks that the forged entry gets neither a receipt nor a reader's trust from the
// replica with history and one faulty replica, which are f+1.
func requireNoAttestation(t *testing.T, chain *chaintest.Chain, history archive.History, forged []chaintest.Step) {
	t.Helper()
	const faultyReplica = 3
	sources := map[int]archive.History{0: history, faultyReplica: chain.StartReplica(t, forged[:39]).OpenHistory(t)}
	reader := query.NewReader(chain.Genesis, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
		source, isUp := sources[replica]
		if !isUp {
			return nil, errors.New("not connected")
		}
		handler := queryserver.NewHandler(queryserver.HandlerConfig{Identity: chain.Replicas[replica], Source: source})
		return handler.HandleQuery(ctx, protocol.KeyID(replica), payload)
	}, faultyReplica)
	entries, err := query.AppendBlockEntries(nil, forged[forgedSequence-1].Block, *forged[forgedSequence-1].Results)
	require.NoError(t, err)
	for name, read := range map[string]func(context.Context) (any, error){
		"receipt": func(ctx context.Context) (any, error) { return reader.CollectAttestations(ctx, &entries[0]) },
		"key history": func(ctx context.Context) (any, error) {
			return reader.NewKeyReader(0, 50).ReadPage(ctx, 1, forgedSequence)
		},
		"stream": func(ctx context.Context) (any, error) {
			entries, _, err := reader.ReadEntries(ctx, forgedSequence, forgedSequence)
			return entries, err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if _, err := read(ctx); err == nil {
			t.Errorf("f+1 replicas back the forged %s", name)
		}
		cancel()
	}
}

func TestCopiedArchiveFileIsNeverAttestedUnverified(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for name, forged := range listForgeries(t) {
		t.Run(name, func(t *testing.T) {
			forEachFormat(t, func(t *testing.T, formatVersion int) {
				replica := chain.StartReplica(t, chain.Steps)
				_, err := replica.Log.Prune(39) // A build without a catalog pruned, and the files went offline.
				require.NoError(t, err)
				chain.PutFile(t, replica.Archive, formatVersion, forged[:39])
				_, err = replica.PruneLog(t.Context(), 0)
				require.ErrorIs(t, err, storage.ErrDamaged)
				requireNoAttestation(t, chain, replica.OpenHistory(t), forged)

				chain.PutFile(t, replica.Archive, formatVersion, chain.Steps[:39])
				_, err = replica.PruneLog(t.Context(), 0)
				require.NoError(t, err)
				requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
			})
		})
	}
}

func TestFileReplacedAfterVerificationIsNotAttested(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for name, forged := range listForgeries(t) {
		t.Run(name, func(t *testing.T) {
			forEachFormat(t, func(t *testing.T, formatVersion int) {
				replica := chain.StartReplica(t, chain.Steps)
				chain.PutFile(t, replica.Archive, formatVersion, chain.Steps[:39])
				requirePrunedThrough(t, replica, 0, 39, "restart")
				history := replica.OpenHistory(t)
				require.NoError(t, history.Archive.CheckRanges(t.Context(), storage.NewRange(1, 39))) // This caches the file's table.
				chain.PutFile(t, replica.Archive, formatVersion, forged[:39])
				requireNoAttestation(t, chain, history, forged)
				requireNoAttestation(t, chain, replica.OpenHistory(t), forged)
				require.Equal(t, history.Archive.ListRanges().Count(), 0)
			})
		})
	}
}

func TestCatalogThatAnotherKeySignedIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, fork := chaintest.NewStandard(t, 1), chaintest.NewStandard(t, 2)
		fork.Replicas[0] = fork.Replicas[3]
		faulty := fork.StartReplica(t, fork.Steps)
		faulty.ExportAll(t)
		require.NoError(t, faulty.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
		require.Equal(t, slices.Contains(faulty.ArchiveDisk.ListAll(), "catalog/0/ranges"), true)

		replica := chain.StartReplica(t, chain.Steps[39:])
		replica.Archive = faulty.Archive
		requireNoAttestation(t, chain, replica.OpenHistory(t), fork.Steps)
	})
}

// observedStore counts listings, and the reads and writes of archive files.
type observedStore struct {
	archive.ObjectStore
	listCount, readBytes, fileCount atomic.Int64
}

func (s *observedStore) List(ctx context.Context) ([]string, error) {
	s.listCount.Add(1)
	return s.ObjectStore.List(ctx)
}

func (s *observedStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if strings.HasSuffix(name, ".archive") {
		s.readBytes.Add(int64(len(buffer)))
	}
	return s.ObjectStore.ReadAt(ctx, name, buffer, offset)
}

func (s *observedStore) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	if strings.HasSuffix(name, ".archive") {
		s.fileCount.Add(1)
	}
	return s.ObjectStore.Put(ctx, name, write)
}

func TestCatalogSurvivesDiskLossesAroundAKeyRotation(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	replica.ExportAll(t)
	require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
	replica.ReplaceDisk(t, nil)
	require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))

	stale := chain.StartReplica(t, nil)
	stale.Archive = replica.Archive
	signedByRetiredKey := stale.OpenHistory(t)
	requireHistory(t, chain, signedByRetiredKey, 1, 50)
	chain.RotateKeys()
	require.NoError(t, signedByRetiredKey.Archive.LoadCatalog(t.Context()))
	_, err := signedByRetiredKey.ReadExecutedBlock(t.Context(), 2)
	require.ErrorIs(t, err, storage.ErrNotFound)

	require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
	replica.ReplaceDisk(t, nil)
	requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
}
