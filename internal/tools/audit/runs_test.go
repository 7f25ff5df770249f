package audit_test

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestExecutedAndSkippedRunsVerifyInTheLogAndTheArchive(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	earlier, run := chain.NewRun(1, 2), chain.NewRun(1, 3)
	require.Equal(t, run[0].OmitsSignature, true)
	chain.AppendBlock(slices.Concat(run, earlier, run, earlier)...)
	replica := chain.StartReplica(t, chain.Steps)
	replica.ExportAll(t)
	_, err := replica.ToAudit().VerifyArchive(t.Context(), &chaintest.Application{})
	require.NoError(t, err)
	report, err := replica.StopAndVerify(t)
	require.NoError(t, err)
	require.Equal(t, report.ExecutedBlockCount, uint64(len(chain.Steps)))
}

func TestAuditRejectsARequestThatItsRunDoesNotCover(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	run := chain.NewRun(1, 3)
	run[0].Payload[1]++
	run[0].Digest = run[0].ComputeDigest(run[0].Key)
	chain.AppendBlock(run...)
	_, err := chain.StartReplica(t, chain.Steps).StopAndVerify(t)
	require.ErrorContains(t, err, "invalid signature")
}

func TestAuditChecksTheBlocksAfterACertifiedRequestWithoutASignature(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.AppendBlock(chain.NewRun(1, 3)[:2]...)
	chain.AppendBlock(chain.NewRun(1, 2)...)
	report, err := chain.StartReplica(t, chain.Steps).StopAndVerify(t)
	require.ErrorContains(t, err, "the last request has no signature")
	require.Equal(t, report.InvalidBatchCount, 1)
	require.Equal(t, report.ExecutedBlockCount, uint64(len(chain.Steps)))
}
