package replica_test

import (
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/replica"
)

func TestHistoryIsAuditedOnItsOwnApplicationAndNeverOnTheLedger(t *testing.T) {
	c := newTestCluster(t)
	c.startAll()
	path := config.GetReplicaPath(c.directory, 0)
	member, err := client.Open(path)
	require.NoError(t, err)
	defer member.Close()
	result, err := member.Submit(t.Context(), []byte("missing result"))
	require.NoError(t, err)
	// A reply does not wait for the log, but a checkpoint does.
	require.WaitUntil(t, testTimeout, "a checkpoint covers the request", func() bool {
		_, err := member.Submit(t.Context(), []byte("increment"))
		return err == nil && c.getStatus(0).Checkpoint >= result.Sequence
	})
	c.stops[0]()

	report, err := replica.Verify(t.Context(), path, &counter{})
	if err != nil || report.FirstSequence != 1 || report.ExecutedBlockCount < result.Sequence {
		t.Fatalf("report is %+v with error %v, expected blocks 1 to at least %d", report, err, result.Sequence)
	}
	_, err = replica.Verify(t.Context(), path, &faultyCounter{})
	require.ErrorContains(t, err, "results")

	directory, err := config.LoadDirectory(path)
	require.NoError(t, err)
	_, err = ledgerconfig.NewLedger(directory)
	require.ErrorIs(t, err, paymentconfig.ErrNoLedger)
}
