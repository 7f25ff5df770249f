package audit_test

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func newPrunedReplica(t *testing.T) (*chaintest.Replica, []archive.FileRange) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	files := replica.ExportAll(t)
	_, err := replica.PruneLog(t.Context(), 0)
	require.NoError(t, err)
	return replica, files
}

func TestAbsentMiddleFileIsADefectUnlessItIsDeclaredOffline(t *testing.T) {
	replica, files := newPrunedReplica(t)
	require.NoError(t, replica.ArchiveDisk.Remove(files[1].GetFileName()))
	_, err := replica.StopAndVerify(t)
	require.ErrorContains(t, err, "are in no archive file")
	replica.OfflineThrough = files[1].Last
	report, err := replica.StopAndVerify(t)
	require.NoError(t, err)
	require.Equal(t, report.FirstSequence, files[1].Last+1)
}

func TestAuditWithoutAStateFails(t *testing.T) {
	replica, files := newPrunedReplica(t)
	require.NoError(t, replica.ArchiveDisk.Remove(files[0].GetFileName()))
	_, err := replica.StopAndVerify(t)
	require.NoError(t, err)
	replica.OpenLog(t)
	require.NoError(t, replica.Log.Snapshots().Retain(nil))
	_, err = replica.StopAndVerify(t)
	require.ErrorContains(t, err, "the state is unknown")
}

func TestGapThatTheReplicaLeavesToItsArchiveIsAudited(t *testing.T) {
	replica, _ := newPrunedReplica(t)
	replica.ReplaceDisk(t, replica.Chain.Steps[39:])
	_, err := replica.StopAndVerify(t)
	require.ErrorContains(t, err, "not stored")
	replica.HasLogLimit = true
	report, err := replica.StopAndVerify(t)
	require.NoError(t, err)
	require.Equal(t, report.ExecutedBlockCount, 50)
}

func TestDamagedResultsAreRecomputed(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for _, segmentSize := range []int{4096, 1 << 20} {
		replica := chain.NewReplica(0)
		replica.SegmentSize = segmentSize
		replica.OpenLog(t)
		replica.Commit(t, chain.Steps)
		require.NoError(t, replica.Log.Close())
		chaintest.FlipBitIn(t, replica.Disk, chain.GetStep(20).Results.PreviousChain[:])
		report, err := replica.ToAudit().RestoreResults(t.Context(), &chaintest.Application{})
		require.NoError(t, err)
		require.Equal(t, report.RestoredResultCount, 1)
		_, err = replica.StopAndVerify(t)
		require.NoError(t, err)
	}
}

func TestAuditAfterAGapReportsEveryLaterBlock(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, slices.Concat(chain.Steps[:5], chain.Steps[24:]))
	_, err := replica.StopAndVerify(t)
	require.ErrorIs(t, err, storage.ErrNotFound)
	audited, previous := replica.ToAudit(), protocol.Sequence(24)
	audited.OnExecuted = func(block *protocol.FullBlock, results protocol.BlockResults) error {
		previous++
		require.Equal(t, block.Block.Sequence, previous)
		require.Equal(t, string(results.Data), string(chain.GetStep(int(previous)).Results.Data))
		return nil
	}
	report, err := audited.VerifyAfterGaps(t.Context(), &chaintest.Application{})
	require.NoError(t, err)
	require.Equal(t, report.LastSkipped, 24)
	require.Equal(t, previous, 50)
}

func TestAuditAfterAGapRefusesAlteredResultsBeforeTheSnapshot(t *testing.T) {
	for _, sequence := range []int{25, 40} {
		chain := chaintest.NewStandard(t, 1)
		altered := *chain.GetStep(sequence).Results
		altered.Data = append(slices.Clone(altered.Data), 0)
		chain.GetStep(sequence).Results = &altered
		replica := chain.StartReplica(t, chain.Steps[24:])
		require.NoError(t, replica.Log.Close())
		_, err := replica.ToAudit().VerifyAfterGaps(t.Context(), &chaintest.Application{})
		require.ErrorContains(t, err, "result chain")
	}
}

func TestGapAfterTheNewestSnapshotFailsEveryAudit(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, slices.Concat(chain.Steps[24:46], chain.Steps[48:]))
	require.NoError(t, replica.Log.Close())
	_, err := replica.ToAudit().VerifyAfterGaps(t.Context(), &chaintest.Application{})
	require.ErrorIs(t, err, storage.ErrNotFound)
}

func TestExportIgnoresADamagedSnapshotThatItCanDoWithout(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	getChunk := func(sequence int) []byte { return chain.Chunks[chain.GetStep(sequence).Manifest.Chunks[0].Hash] }
	getManifest := func(sequence int) []byte { return protocol.Encode(chain.GetStep(sequence).Manifest) }
	for name, test := range map[string]struct {
		skippedCount int
		damaged      [][]byte
		isReadable   bool
	}{
		"chunks beside the whole log":    {0, [][]byte{getChunk(40), getChunk(45)}, true},
		"manifests beside the whole log": {0, [][]byte{getManifest(40), getManifest(45)}, true},
		"older chunk after a gap":        {24, [][]byte{getChunk(40)}, true},
		"older manifest after a gap":     {24, [][]byte{getManifest(40)}, true},
		"newer chunk after a gap":        {24, [][]byte{getChunk(45)}, true},
		"both chunks after a gap":        {24, [][]byte{getChunk(40), getChunk(45)}, false},
		"both manifests after a gap":     {24, [][]byte{getManifest(40), getManifest(45)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			replica := chain.StartReplica(t, chain.Steps[test.skippedCount:])
			for _, target := range test.damaged {
				chaintest.FlipBitIn(t, replica.Disk, target)
			}
			_, err := replica.StopAndVerify(t)
			require.Equal(t, err != nil, true)
			audited, reportedCount := replica.ToAudit(), 0
			audited.OnExecuted = func(block *protocol.FullBlock, results protocol.BlockResults) error {
				reportedCount++
				require.Equal(t, string(results.Data), string(chain.GetStep(int(block.Block.Sequence)).Results.Data))
				return nil
			}
			_, err = audited.VerifyAfterGaps(t.Context(), &chaintest.Application{})
			require.Equal(t, err == nil, test.isReadable)
			if test.isReadable {
				require.Equal(t, reportedCount, len(chain.Steps)-test.skippedCount)
			}
		})
	}
}
