package audit_test

import (
	"testing"

	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLostResultsAreRecomputed(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.GetStep(20).Results, chain.GetStep(21).Results = nil, nil
	replica := chain.StartReplica(t, chain.Steps)
	_, err := replica.ToAudit().RestoreResults(t.Context(), &chaintest.Application{})
	require.ErrorContains(t, err, "stop the replica first")
	require.NoError(t, replica.Log.Close())
	report, err := replica.ToAudit().RestoreResults(t.Context(), &chaintest.Application{})
	require.NoError(t, err)
	require.Equal(t, report.RestoredResultCount, 2)
	_, err = replica.StopAndVerify(t)
	require.NoError(t, err)
}

func TestResultsThatLaterOnesContradictAreNotStored(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	chain.GetStep(20).Results = nil
	chain.GetStep(21).Results.PreviousChain[0] ^= 1
	replica := chain.StartReplica(t, chain.Steps)
	require.NoError(t, replica.Log.Close())
	_, err := replica.ToAudit().RestoreResults(t.Context(), &chaintest.Application{})
	require.ErrorContains(t, err, "block 21")
	replica.OpenLog(t)
	require.Equal(t, replica.Log.ListGaps(50).Contains(20), true)
}
