package audit_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/require"
)

func (r *testReplica) requirePrunedThrough(t *testing.T, keepBytes uint64, expected protocol.Sequence, expectedReason string) {
	t.Helper()
	report, err := r.PruneLog(t.Context(), keepBytes)
	if require.NoError(t, err); report.PrunedThrough != expected || !strings.Contains(report.KeepReason, expectedReason) {
		t.Fatalf("log is pruned through %d because %s, expected %d and %q", report.PrunedThrough, report.KeepReason, expected, expectedReason)
	}
}

func (r *testReplica) requireVerifiedRange(t *testing.T, expectedFirst protocol.Sequence, expectedExecutedCount uint64) {
	t.Helper()
	report, err := r.stopAndVerify(t)
	require.NoError(t, err)
	if report.FirstSequence != expectedFirst || report.ExecutedBlockCount != expectedExecutedCount || report.InstructionCount != 490 {
		t.Fatalf("report is %+v, expected first sequence %d, %d executed blocks and 490 instructions", report, expectedFirst, expectedExecutedCount)
	}
}

func newArchivedReplica(t *testing.T, chain *testChain) (*testReplica, []archive.FileRange) {
	replica := chain.startReplica(t, chain.steps)
	files, err := replica.exportArchive(t, 1000)
	require.NoError(t, err)
	return replica, files
}

func TestArchiveAndPruneBesideRunningReplica(t *testing.T) {
	chain := newStandardChain(t, 1)
	chain.getStep(20).certificate = nil
	replica := chain.startReplica(t, chain.steps)
	history := archive.NewHistory(replica.store, replica.Archive, chain.committee.ClusterID)
	replica.requirePrunedThrough(t, 0, 0, "not archived")
	firstFiles, err := replica.exportArchive(t, 20)
	require.NoError(t, err)
	if last := firstFiles[len(firstFiles)-1].Last; len(firstFiles) < 2 || last != 19 {
		t.Fatalf("archive has %d files through %d, expected several that end at the certified block 19", len(firstFiles), last)
	}
	replica.requirePrunedThrough(t, chain.getStep(50).block.Block.TotalBytes-chain.getStep(12).block.Block.TotalBytes, 12, "payload to keep")
	_, err = history.ReadBlock(2)
	require.NoError(t, err)
	_, err = replica.exportArchive(t, 1000)
	require.NoError(t, err)
	replica.requirePrunedThrough(t, 0, 39, "restart") // The oldest snapshot is at 40.
	for _, expected := range chain.steps {
		actual, err := history.ReadBlock(expected.block.Block.Sequence)
		if err != nil || actual.Block.Hash != expected.block.Block.Hash {
			t.Fatalf("block %d differs or fails: %v", expected.block.Block.Sequence, err)
		}
	}
	report, err := replica.VerifyArchive(t.Context(), chain.newLedger())
	if require.NoError(t, err); report.ExecutedBlockCount != 50 {
		t.Fatalf("archive report is %+v, expected 50 executed blocks", report)
	}
	replica.requireVerifiedRange(t, 1, 50)

	require.NoError(t, replica.archiveDisk.Remove(firstFiles[0].GetFileName()))
	replica.requireVerifiedRange(t, firstFiles[1].First, 10)
	if _, err = archive.NewHistory(replica.store, replica.Archive, chain.committee.ClusterID).ReadBlock(2); !errors.Is(err, storage.ErrPruned) {
		t.Fatalf("reading a block whose archive file is gone returns %v, expected ErrPruned", err)
	}
}

func TestAnotherMembersArchiveCompletesHistory(t *testing.T) {
	chain := newStandardChain(t, 1)
	peer, _ := newArchivedReplica(t, chain)
	replica := chain.startReplica(t, chain.steps[30:])
	_, err := replica.exportArchive(t, 1000)
	require.ErrorContains(t, err, "the log lacks blocks 1 to 30")
	replica.Archive = peer.Archive
	replica.requirePrunedThrough(t, 1<<40, 30, "payload to keep")
	if first, last, found := replica.store.FindGap(50); found {
		t.Fatalf("the running replica still has the gap %d..%d", first, last)
	}
	replica.requireVerifiedRange(t, 1, 50)
}

func TestPruneRefusesUnusableArchive(t *testing.T) {
	chain := newStandardChain(t, 1)
	for expected, corrupt := range map[string]func(*testReplica, []archive.FileRange){
		"invalid checksum": func(r *testReplica, _ []archive.FileRange) {
			flipBitIn(t, r.archiveDisk, chain.getStep(3).block.Batches[0].Signature[:])
		},
		"sequence 4: stored data is damaged": func(r *testReplica, _ []archive.FileRange) {
			flipBitIn(t, r.archiveDisk, chain.getStep(4).certificate.Signatures[0].Signature[:])
		},
		"the archive lacks block": func(r *testReplica, files []archive.FileRange) {
			require.NoError(t, r.archiveDisk.Remove(files[1].GetFileName()))
		},
		"does not match the log: hash chain": func(r *testReplica, _ []archive.FileRange) {
			fork, _ := newArchivedReplica(t, newStandardChain(t, 2))
			r.Archive = fork.Archive
		},
		"does not match the log: result chain": func(r *testReplica, _ []archive.FileRange) {
			forged := newStandardChain(t, 1)
			forged.getStep(39).results.Data[5] ^= 1
			peer := forged.startReplica(t, forged.steps)
			_, err := peer.exportArchive(t, 39)
			require.NoError(t, err)
			r.Archive = peer.Archive
		},
	} {
		t.Run(expected, func(t *testing.T) {
			replica, files := newArchivedReplica(t, chain)
			corrupt(replica, files)
			namesBefore := replica.disk.ListAll()
			_, err := replica.PruneLog(t.Context(), 0)
			require.ErrorContains(t, err, expected)
			if !slices.Equal(replica.disk.ListAll(), namesBefore) {
				t.Fatal("a refused prune changed the data directory")
			}
		})
	}
}

func TestExportRefusesToExtendAnotherChain(t *testing.T) {
	fork, chain := newStandardChain(t, 2), newStandardChain(t, 1)
	peer, replica := fork.startReplica(t, fork.steps[:20]), chain.startReplica(t, chain.steps)
	_, err := peer.exportArchive(t, 20)
	require.NoError(t, err)
	replica.Archive = peer.Archive
	_, err = replica.exportArchive(t, 50)
	require.ErrorContains(t, err, "hash chain is broken")
}

func TestInterruptedExportResumes(t *testing.T) {
	chain := newStandardChain(t, 1)
	for operationCount := range 20 {
		replica := chain.startReplica(t, chain.steps)
		replica.archiveDisk.FailAfter(operationCount, syscall.ENOSPC)
		if _, err := replica.exportArchive(t, 50); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("export to a full disk returns %v, expected ENOSPC", err)
		}
		replica.archiveDisk.Crash(uint64(operationCount))
		_, err := replica.exportArchive(t, 50)
		require.NoError(t, err)
		report, err := replica.VerifyArchive(t.Context(), chain.newLedger())
		if require.NoError(t, err); report.ExecutedBlockCount != 50 {
			t.Fatalf("archive report is %+v, expected 50 executed blocks", report)
		}
	}
}
