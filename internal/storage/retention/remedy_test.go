package retention_test

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

var errThrottled = errors.New("request failed: SlowDown")

// newPartlyPrunedReplica returns a replica whose only file is the only copy of blocks 1 to 20.
func newPartlyPrunedReplica(t *testing.T) (*chaintest.Replica, archive.FileRange) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	replica.Archive = &refusingStore{ObjectStore: replica.Archive}
	file := chain.PutFile(t, replica.Archive, 2, chain.Steps)
	replica.ExportAll(t)
	_, err := replica.Log.Prune(20)
	require.NoError(t, err)
	return replica, file
}

func TestRemedyOfPruneLosesNothing(t *testing.T) {
	restoreAccess := func(_ *testing.T, replica *chaintest.Replica, _ archive.FileRange) {
		replica.Archive.(*refusingStore).readErrors.Clear()
	}
	addCopies := func(t *testing.T, replica *chaintest.Replica, _ archive.FileRange) {
		replica.ExportAll(t)
		replica.Chain.PutFile(t, replica.Archive, 2, replica.Chain.Steps[:25])
	}
	for name, test := range map[string]struct {
		injectFault, followRemedy fileLoss
		expectedRemedy            string
	}{
		"throttled":    {refuseReads(errThrottled), restoreAccess, "repeat the command"},
		"cold storage": {refuseReads(archive.ErrColdStorage), restoreAccess, "bring the file back"},
		"damaged":      {fileLosses["flipped bit"], addCopies, "another member's files"},
	} {
		t.Run(name, func(t *testing.T) {
			replica, file := newPartlyPrunedReplica(t)
			test.injectFault(t, replica, file)
			_, err := replica.PruneLog(t.Context(), 0)
			require.ErrorContains(t, err, test.expectedRemedy)
			require.Equal(t, regexp.MustCompile("remove|delete|replace").FindString(err.Error()), "")
			test.followRemedy(t, replica, file)
			requirePrunedThrough(t, replica, 0, 39, "restart")
			requireHistory(t, replica.Chain, replica.OpenHistory(t), 1, 50)
		})
	}
}

func TestThrottledFileIsNeitherInvalidNorACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, file := newPartlyPrunedReplica(t)
		service := startService(t, replica, 0)
		refuseReads(errThrottled)(t, replica, file)
		advanceTime(30 * time.Second)
		service.requireProblems(t, "archive_failing")
		require.Equal(t, service.history.Archive.ListRanges().Count(), 0)
		service.stop()
		require.Equal(t, replica.OpenHistory(t).Archive.ListRanges().Count(), 0)
		service = startService(t, replica, 0)
		advanceTime(30 * time.Second)
		service.requireProblems(t, "archive_failing")
		replica.Archive.(*refusingStore).readErrors.Clear()
		advanceTime(5 * time.Second)
		service.requireProblems(t)
		require.Equal(t, service.history.Archive.ListRanges().Count(), 50)
	})
}

func TestPruneAcceptsAValidFileWithOtherBytes(t *testing.T) {
	chain, other := chaintest.NewStandard(t, 1), chaintest.NewStandard(t, 1)
	other.GetStep(50).Certificate = nil
	forEachFormat(t, func(t *testing.T, formatVersion int) {
		replica := chain.StartReplica(t, chain.Steps)
		chain.PutFile(t, replica.Archive, formatVersion, chain.Steps)
		replica.ExportAll(t)
		chain.PutFile(t, replica.Archive, 2, other.Steps)
		requirePrunedThrough(t, replica, 0, 39, "restart")
		requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
	})
}

func TestRestoreSkipsFilesThatAreDeclaredOffline(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for _, isDeclared := range []bool{true, false} {
		replica, expectedFirst := chain.StartReplica(t, chain.Steps), protocol.Sequence(1)
		files, err := replica.Export(t, 30)
		require.NoError(t, err)
		require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
		removeFiles(t, replica, files[0])
		if replica.ReplaceDisk(t, chain.Steps[39:]); isDeclared {
			replica.OfflineThrough, expectedFirst = files[0].Last, 31
		}
		_, err = replica.PruneLog(t.Context(), math.MaxInt64)
		require.NoError(t, errors.Join(err, replica.Log.LoadPruneMark()))
		require.Equal(t, fmt.Sprint(replica.Log.ListGaps(50)), fmt.Sprint(storage.NewRange(expectedFirst, 39)))
	}
}
