package audit_test

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/audit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/require"
)

func TestVerifyAcceptsCorrectReplicaAndWritesNothing(t *testing.T) {
	chain := newStandardChain(t, 1)
	chain.getStep(7).certificate = nil // Backfilled blocks have none.
	chain.getStep(50).results = nil    // The replica stopped before it executed the block.
	replica := chain.startReplica(t, chain.steps)
	_, err := replica.VerifyReplica(t.Context(), chain.newLedger())
	require.ErrorContains(t, err, "stop the replica first")
	require.NoError(t, replica.store.Close())
	flipBitIn(t, replica.disk, chain.getStep(8).certificate.Signatures[0].Signature[:])

	operationsBefore := replica.disk.OperationCount()
	actual, err := replica.stopAndVerify(t)
	require.NoError(t, err)
	expected := audit.Report{
		FirstSequence: 1, LastSequence: 50, BlockHash: chain.getStep(50).block.Block.Hash.String(),
		CertificateCount: 48, DamagedCertificateCount: 1, ExecutedBlockCount: 50, InstructionCount: 490, SnapshotCount: 2,
	}
	if *actual != expected || replica.disk.OperationCount() != operationsBefore {
		t.Fatalf("report is %+v after %d writes, expected %+v after none", *actual, replica.disk.OperationCount()-operationsBefore, expected)
	}
}

// Each forgery is written through the store, so every checksum is valid.
func TestVerifyRejectsForgeries(t *testing.T) {
	fork := newStandardChain(t, 2)
	for name, test := range map[string]struct {
		forge    func(*testChain)
		expected string
	}{
		"block of another chain": {func(c *testChain) { *c.getStep(20) = *fork.getStep(20) }, "hash chain is broken"},
		"missing block":          {func(c *testChain) { c.steps = slices.Delete(c.steps, 19, 20) }, "sequence 20: not stored; run the replica"},
		"missing results":        {func(c *testChain) { c.getStep(20).results = nil }, "read results: sequence 20"},
		"changed result":         {func(c *testChain) { c.getStep(50).results.Data[5] ^= 1 }, "executing block 50 gives other results"},
		"changed result chain":   {func(c *testChain) { c.getStep(20).results.PreviousChain[0] ^= 1 }, "result chain is broken"},
		"uncertified tail":       {func(c *testChain) { c.getStep(50).certificate = nil }, "blocks 50 to 50 have no commit certificate"},
		"invalid vote":           {func(c *testChain) { c.getStep(20).certificate.Signatures[1].Signature[0] ^= 1 }, "sequence 20: invalid signature"},
		"too few votes": {func(c *testChain) {
			c.getStep(20).certificate.Signatures = c.getStep(20).certificate.Signatures[:2]
		}, "expected at least 3"},
		"prepare certificate": {func(c *testChain) { c.getStep(20).certificate.Phase = protocol.PhasePrepare }, "not a commit certificate"},
		"moved certificate":   {func(c *testChain) { c.getStep(20).certificate = c.getStep(21).certificate }, "not a commit certificate"},
		"forged request":      {func(c *testChain) { c.appendBlock(c.newPayments(t, 1), 1) }, "batch 0 of block 51: invalid signature"},
		"stale snapshot":      {func(c *testChain) { c.getStep(45).manifest.Chunks = c.getStep(40).manifest.Chunks }, "snapshot at sequence 45: state differs"},
		"changed lane":        {func(c *testChain) { c.getStep(45).manifest.Lanes[1].Number++ }, "snapshot at sequence 45: state differs"},
		"wrong genesis":       {func(c *testChain) { c.getStep(45).manifest.Block = &protocol.Block{} }, "snapshot at sequence 0: state differs"},
		"snapshot of a fork":  {func(c *testChain) { c.getStep(45).manifest.Block = fork.getStep(45).block.Block }, "snapshot at sequence 45: block hash"},
	} {
		t.Run(name, func(t *testing.T) {
			chain := newStandardChain(t, 1)
			test.forge(chain)
			_, err := chain.startReplica(t, chain.steps).stopAndVerify(t)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestVerifyReportsDiskDamage(t *testing.T) {
	chain := newStandardChain(t, 1)
	manifest := chain.getStep(45).manifest
	for name, target := range map[string][]byte{
		"old block":    chain.getStep(5).block.Batches[0].Signature[:],
		"newest block": chain.getStep(50).block.Batches[0].Signature[:],
		"chunk":        chain.chunks[manifest.Chunks[0].Hash],
		"manifest":     protocol.Encode(manifest),
	} {
		t.Run(name, func(t *testing.T) {
			replica := chain.startReplica(t, chain.steps)
			flipBitIn(t, replica.disk, target)
			_, err := replica.stopAndVerify(t)
			require.ErrorContains(t, err, storage.ErrDamaged.Error())
		})
	}
}

// BenchmarkHistory uses blocks like those of 31 replicas at 40,000 instructions a second, but with
// one request and batch in each.
func BenchmarkHistory(b *testing.B) {
	const blockCount, blockPayments = 10_000, 200
	chain := newTestChain(b, 1, 31)
	for len(chain.steps) <= blockCount {
		chain.appendBlock(chain.newPayments(b, blockPayments), 0)
	}
	replica := audit.Replica{Committee: chain.committee, Store: storage.NewDirectory(b.TempDir()), Archive: storage.NewDirectory(b.TempDir())}
	require.NoError(b, chain.writeSteps(b, replica.Store, storage.Options{}, chain.steps).Close())
	measure := func(name string, run func(*testing.B) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, run(b))
			}
			b.ReportMetric(float64(b.N*blockCount*blockPayments)/b.Elapsed().Seconds(), "instructions/s")
		})
	}
	measure("verify", func(b *testing.B) error {
		_, err := replica.VerifyReplica(b.Context(), chain.newLedger())
		return err
	})
	measure("archive", func(b *testing.B) error {
		replica.Archive = storage.NewDirectory(b.TempDir())
		return replica.ExportArchive(b.Context(), blockCount, 1<<30, func(archive.FileRange) {})
	})
}
