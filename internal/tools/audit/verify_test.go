package audit_test

import (
	"reflect"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/audit"
)

func TestVerifyAcceptsCorrectReplicaAndWritesNothing(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.GetStep(7).Certificate = nil // Backfilled blocks have none.
	chain.GetStep(50).Results = nil    // The replica stopped before it executed the block.
	replica := chain.StartReplica(t, chain.Steps)
	_, err := replica.ToAudit().VerifyReplica(t.Context(), &chaintest.Application{})
	require.ErrorContains(t, err, "stop the replica first")
	require.NoError(t, replica.Log.Close())
	chaintest.FlipBitIn(t, replica.Disk, chain.GetStep(8).Certificate.Signatures[0].Signature[:])

	operationsBefore := replica.Disk.OperationCount()
	actual, err := replica.StopAndVerify(t)
	require.NoError(t, err)
	expected := audit.Report{
		FirstSequence: 1, LastSequence: 50, BlockHash: chain.GetStep(50).Block.Block.Hash.String(),
		CertificateCount: 48, DamagedCertificateCount: 1, ExecutedBlockCount: 50, InstructionCount: 490, SnapshotCount: 2,
		Committee: replica.ToAudit().Committee,
	}
	if !reflect.DeepEqual(*actual, expected) || replica.Disk.OperationCount() != operationsBefore {
		t.Fatalf("report is %+v after %d writes, expected %+v after none", *actual, replica.Disk.OperationCount()-operationsBefore, expected)
	}
}

// Each forgery is written through the store, so every checksum is valid.
func TestVerifyRejectsForgeries(t *testing.T) {
	fork := chaintest.NewStandard(t, 2)
	for name, test := range map[string]struct {
		forge    func(*chaintest.Chain)
		expected string
	}{
		"block of another chain": {func(c *chaintest.Chain) { *c.GetStep(20) = *fork.GetStep(20) }, "hash chain is broken"},
		"missing block":          {func(c *chaintest.Chain) { c.Steps = slices.Delete(c.Steps, 19, 20) }, "sequence 20: not stored; run the replica"},
		"missing results":        {func(c *chaintest.Chain) { c.GetStep(20).Results = nil }, "read results: sequence 20"},
		"changed result":         {func(c *chaintest.Chain) { c.GetStep(50).Results.Data[5] ^= 1 }, "executing block 50 gives other results"},
		"changed result chain":   {func(c *chaintest.Chain) { c.GetStep(20).Results.PreviousChain[0] ^= 1 }, "result chain is broken"},
		"uncertified tail":       {func(c *chaintest.Chain) { c.GetStep(50).Certificate = nil }, "blocks 50 to 50 have no commit certificate"},
		"invalid vote":           {func(c *chaintest.Chain) { c.GetStep(20).Certificate.Signatures[1].Signature[0] ^= 1 }, "sequence 20: invalid signature"},
		"too few votes": {func(c *chaintest.Chain) {
			c.GetStep(20).Certificate.Signatures = c.GetStep(20).Certificate.Signatures[:2]
		}, "expected at least 3"},
		"prepare certificate": {func(c *chaintest.Chain) { c.GetStep(20).Certificate.Phase = protocol.PhasePrepare }, "not a commit certificate"},
		"moved certificate":   {func(c *chaintest.Chain) { c.GetStep(20).Certificate = c.GetStep(21).Certificate }, "not a commit certificate"},
		"forged request": {func(c *chaintest.Chain) {
			request := c.NewRequest(0, 1)
			request.Sign(c.Genesis, c.Replicas[1].Signer)
			c.AppendBlock(request)
		}, "batch 0 of block 51: invalid signature"},
		"stale snapshot":     {func(c *chaintest.Chain) { c.GetStep(45).Manifest.Chunks = c.GetStep(40).Manifest.Chunks }, "snapshot at sequence 45: state differs"},
		"changed lane":       {func(c *chaintest.Chain) { c.GetStep(45).Manifest.Lanes[1].Number++ }, "snapshot at sequence 45: state differs"},
		"wrong genesis":      {func(c *chaintest.Chain) { c.GetStep(45).Manifest.Block = &protocol.Block{} }, "snapshot at sequence 0: state differs"},
		"snapshot of a fork": {func(c *chaintest.Chain) { c.GetStep(45).Manifest.Block = fork.GetStep(45).Block.Block }, "snapshot at sequence 45: block hash"},
	} {
		t.Run(name, func(t *testing.T) {
			chain := chaintest.NewStandard(t, 1)
			test.forge(chain)
			_, err := chain.StartReplica(t, chain.Steps).StopAndVerify(t)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestVerifyReportsDiskDamage(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	manifest := chain.GetStep(45).Manifest
	for name, target := range map[string][]byte{
		"old block":    chain.GetStep(5).Block.Batches[0].Signature[:],
		"newest block": chain.GetStep(50).Block.Batches[0].Signature[:],
		"chunk":        chain.Chunks[manifest.Chunks[0].Hash],
		"manifest":     protocol.Encode(manifest),
	} {
		t.Run(name, func(t *testing.T) {
			replica := chain.StartReplica(t, chain.Steps)
			chaintest.FlipBitIn(t, replica.Disk, target)
			_, err := replica.StopAndVerify(t)
			require.ErrorContains(t, err, storage.ErrDamaged.Error())
		})
	}
}

// BenchmarkHistory uses blocks like those of 31 replicas at 40,000 instructions a second, but with
// one request and batch in each.
func BenchmarkHistory(b *testing.B) {
	const blockCount, blockPayments = 10_000, 200
	chain := chaintest.New(b, 1, 31)
	for len(chain.Steps) <= blockCount {
		chain.AppendBlock(chain.NewRequest(len(chain.Steps)%31, blockPayments))
	}
	replica := chain.NewReplica(0)
	replica.Store, replica.SegmentSize = storage.NewDirectory(b.TempDir()), storage.DefaultSegmentSize
	replica.OpenLog(b)
	replica.Commit(b, chain.Steps)
	require.NoError(b, replica.Log.Close())
	measure := func(name string, run func(*testing.B) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, run(b))
			}
			b.ReportMetric(float64(b.N*blockCount*blockPayments)/b.Elapsed().Seconds(), "instructions/s")
		})
	}
	measure("verify", func(b *testing.B) error {
		_, err := replica.ToAudit().VerifyReplica(b.Context(), &chaintest.Application{})
		return err
	})
	measure("archive", func(b *testing.B) error {
		replica.Archive, replica.Catalog = archive.NewDirectory(storage.NewDirectory(b.TempDir()), 0), memoryfs.New()
		_, err := replica.ExportArchive(b.Context(), blockCount, retention.DefaultFileWeight, func(archive.FileRange) {})
		return err
	})
}
