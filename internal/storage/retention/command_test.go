package retention_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func requirePrunedThrough(t *testing.T, r *chaintest.Replica, keepBytes int64, expected protocol.Sequence, expectedReason string) {
	t.Helper()
	report, err := r.PruneLog(t.Context(), keepBytes)
	if require.NoError(t, err); report.PrunedThrough != expected || !strings.Contains(report.KeepReason, expectedReason) {
		t.Fatalf("log is pruned through %d because %s, expected %d and %q", report.PrunedThrough, report.KeepReason, expected, expectedReason)
	}
}

func requireVerifiedRange(t *testing.T, r *chaintest.Replica, expectedFirst protocol.Sequence, expectedExecutedCount uint64) {
	t.Helper()
	report, err := r.StopAndVerify(t)
	require.NoError(t, err)
	if report.FirstSequence != expectedFirst || report.ExecutedBlockCount != expectedExecutedCount || report.InstructionCount != 490 {
		t.Fatalf("report is %+v, expected first sequence %d, %d executed blocks and 490 instructions", report, expectedFirst, expectedExecutedCount)
	}
}

func requireNoGap(t *testing.T, r *chaintest.Replica) {
	t.Helper()
	require.NoError(t, r.Log.LoadPruneMark())
	if gaps := r.Log.ListGaps(protocol.Sequence(len(r.Chain.Steps))); len(gaps) > 0 {
		t.Fatalf("the running replica has the gaps %v", gaps)
	}
}

func requireCompleteArchive(t *testing.T, r *chaintest.Replica) {
	t.Helper()
	report, err := r.ToAudit().VerifyArchive(t.Context(), &chaintest.Application{})
	require.NoError(t, err)
	require.Equal(t, report.ExecutedBlockCount, uint64(len(r.Chain.Steps)))
}

func TestArchiveAndPruneBesideRunningReplica(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.GetStep(20).Certificate = nil
	replica := chain.StartReplica(t, chain.Steps)
	_, err := replica.PruneLog(t.Context(), 0)
	require.ErrorContains(t, err, "only archived history can be pruned")
	firstFiles, err := replica.Export(t, 20)
	require.NoError(t, err)
	if last := firstFiles[len(firstFiles)-1].Last; len(firstFiles) < 2 || last != 19 {
		t.Fatalf("archive has %d files through %d, expected several that end at the certified block 19", len(firstFiles), last)
	}
	requirePrunedThrough(t, replica, 1<<30, 0, "size to keep")
	requirePrunedThrough(t, replica, 0, 19, "not archived")
	replica.ExportAll(t)
	require.Equal(t, len(replica.ExportAll(t)), 0)
	requirePrunedThrough(t, replica, 0, 39, "restart") // The oldest snapshot is at 40.
	requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
	requireCompleteArchive(t, replica)
	requireVerifiedRange(t, replica, 1, 50)

	require.NoError(t, replica.ArchiveDisk.Remove(firstFiles[0].GetFileName()))
	requireVerifiedRange(t, replica, firstFiles[1].First, 10)
	_, err = replica.OpenHistory(t).ReadExecutedBlock(t.Context(), 2)
	require.ErrorIs(t, err, archive.ErrNotArchived)
}

func TestAnotherMembersFilesCloseAGap(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	stale := slices.Concat(chain.Steps[:10], chain.Steps[40:])
	stale[4].Manifest = &protocol.Manifest{Block: stale[4].Block.Block}
	unsaved := slices.Clone(chain.Steps[30:])
	unsaved[9].Manifest, unsaved[14].Manifest = nil, nil
	for name, test := range map[string]struct{ stored, copied []chaintest.Step }{
		"empty disk":             {chain.Steps[30:], chain.Steps},
		"no durable snapshot":    {unsaved, chain.Steps},
		"snapshot below the gap": {stale, chain.Steps[8:42]},
	} {
		t.Run(name, func(t *testing.T) {
			forEachFormat(t, func(t *testing.T, formatVersion int) {
				replica := chain.StartReplica(t, test.stored)
				gaps, err := replica.ExportArchive(t.Context(), 0, 1, nil)
				require.NoError(t, err)
				require.Equal(t, gaps.Count(), 30)
				chain.PutFile(t, replica.Archive, formatVersion, test.copied)
				requirePrunedThrough(t, replica, 350<<30, gaps.Max(), "size to keep")
				requireNoGap(t, replica)
				require.Equal(t, replica.Log.ListStoredRanges().Count(), 20)
				requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
			})
		})
	}
}

func TestLostDiskPrunesWithoutTheOldestFiles(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for _, offlineCount := range []int{1, 2} {
		replica := chain.StartReplica(t, chain.Steps)
		files, err := replica.Export(t, 33)
		require.NoError(t, err)
		for _, file := range files[:offlineCount] {
			require.NoError(t, replica.ArchiveDisk.Remove(file.GetFileName()))
		}
		replica.ReplaceDisk(t, chain.Steps[30:])
		require.Equal(t, replica.ExportAll(t)[0].First, 34)
		requirePrunedThrough(t, replica, 0, 39, "restart")
		requireNoGap(t, replica)
		requireHistory(t, chain, replica.OpenHistory(t), files[offlineCount].First, 50)
		requireVerifiedRange(t, replica, files[offlineCount].First, 10)
	}
}

func TestPruningDuringABackfillLetsItContinue(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps[20:])
	replica.ExportAll(t)
	requirePrunedThrough(t, replica, 0, 39, "restart")
	last := replica.Log.ListGaps(50).Max()
	require.Equal(t, last, 20)
	_, err := archive.ReadLogBlock(replica.Log, 21)
	require.NoError(t, err)
}

func TestPruneKeepsWhatAnUnusableFileHolds(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for name, corrupt := range map[string]func(*chaintest.Replica, archive.FileRange){
		"damaged": func(r *chaintest.Replica, file archive.FileRange) {
			require.NoError(t, r.ArchiveDisk.EditFile(file.GetFileName(), func(data []byte) { data[len(data)/2] ^= 1 }))
		},
		"removed": func(r *chaintest.Replica, file archive.FileRange) {
			require.NoError(t, r.ArchiveDisk.Remove(file.GetFileName()))
		},
		"replaced": func(r *chaintest.Replica, file archive.FileRange) {
			chain.PutFile(t, r.Archive, 2, chaintest.NewStandard(t, 2).Steps[file.First-1:file.Last])
		},
		"invalid certificate": func(r *chaintest.Replica, file archive.FileRange) {
			forged := chaintest.NewStandard(t, 1)
			forged.GetStep(int(file.Last)).Certificate.Signatures[0].Signature[0] ^= 1
			chain.PutFile(t, r.Archive, 2, forged.Steps[file.First-1:file.Last])
			r.ReplaceDisk(t, chain.Steps)
		},
	} {
		t.Run(name, func(t *testing.T) {
			replica := chain.StartReplica(t, chain.Steps)
			file := replica.ExportAll(t)[1]
			corrupt(replica, file)
			if report, err := replica.PruneLog(t.Context(), 0); name == "removed" {
				require.Equal(t, report.KeepReason, "it is not archived yet")
			} else {
				require.ErrorContains(t, err, file.GetFileName())
			}
			require.NoError(t, replica.Log.LoadPruneMark())
			for sequence := file.First; sequence <= file.Last; sequence++ {
				_, err := archive.ReadLogBlock(replica.Log, sequence)
				require.NoError(t, err)
			}
		})
	}
}

func TestExportNeitherTrustsNorReplacesAWrongFile(t *testing.T) {
	fork, chain := chaintest.NewStandard(t, 2), chaintest.NewStandard(t, 1)
	peer, replica := fork.StartReplica(t, fork.Steps[:25]), chain.StartReplica(t, chain.Steps)
	peer.ExportAll(t)
	replica.Archive = peer.Archive
	replica.ExportAll(t)
	requirePrunedThrough(t, replica, 0, 39, "restart")
	requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
	require.NoError(t, peer.OpenHistory(t).Archive.CheckRanges(t.Context(), storage.NewRange(1, 25)))
}

func TestInterruptedExportResumes(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for operationCount := range 20 {
		replica := chain.StartReplica(t, chain.Steps)
		replica.ArchiveDisk.FailAfter(operationCount, syscall.ENOSPC)
		_, err := replica.Export(t, math.MaxInt64)
		require.ErrorIs(t, err, syscall.ENOSPC)
		replica.ArchiveDisk.Crash(uint64(operationCount))
		replica.ExportAll(t)
		requireCompleteArchive(t, replica)
	}
}

// fullDisk creates nothing until a log segment has been removed.
type fullDisk struct {
	storage.FileSystem
	hasSpace *bool
}

func (d fullDisk) MakeDirectory(name string) error {
	if !*d.hasSpace {
		return syscall.ENOSPC
	}
	return d.FileSystem.MakeDirectory(name)
}

func (d fullDisk) OpenWriter(name string) (storage.File, error) {
	if !*d.hasSpace && !strings.HasSuffix(name, ".log") {
		return nil, syscall.ENOSPC
	}
	return d.FileSystem.OpenWriter(name)
}

func (d fullDisk) Remove(name string) error {
	*d.hasSpace = *d.hasSpace || strings.HasSuffix(name, ".log")
	return d.FileSystem.Remove(name)
}

func TestFullDiskCanBePruned(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	forEachFormat(t, func(t *testing.T, formatVersion int) {
		replica, hasSpace := chain.StartReplica(t, chain.Steps), false
		chain.PutFile(t, replica.Archive, formatVersion, chain.Steps)
		replica.Store, replica.Catalog = fullDisk{replica.Store, &hasSpace}, fullDisk{replica.Catalog, &hasSpace}
		requirePrunedThrough(t, replica, 0, 39, "restart")
		requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
	})
}

func TestQueriesNeverListTheArchive(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	files := replica.ExportAll(t)
	requirePrunedThrough(t, replica, 0, 39, "restart")
	require.NoError(t, replica.ArchiveDisk.Remove(files[0].GetFileName()))
	observed := &observedStore{ObjectStore: replica.Archive}
	replica.Archive = observed
	history := replica.OpenHistory(t)
	requireHistory(t, chain, history, files[1].First, 50)
	for _, sequence := range []protocol.Sequence{1, files[0].Last, 51} {
		_, blockErr := history.ReadExecutedBlock(t.Context(), sequence)
		_, memberErr := history.ReadMemberBlock(t.Context(), 0, sequence)
		require.Equal(t, errors.Is(blockErr, storage.ErrNotFound) && errors.Is(memberErr, storage.ErrNotFound), true)
	}
	require.Equal(t, observed.listCount.Load(), 0)
}

func TestDistantSnapshotDoesNotKeepTheLog(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	newest := chain.GetStep(45).Manifest
	newest.Block = &protocol.Block{Sequence: 45, TotalBytes: 200 << 20}
	replica := chain.StartReplica(t, chain.Steps)
	replica.ExportAll(t)
	requirePrunedThrough(t, replica, 0, 44, "restart")
}
