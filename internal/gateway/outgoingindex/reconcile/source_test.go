package reconcile

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLargeDownloadReturnsToTheOwnReplicaUnlessAProofHasFailed(t *testing.T) {
	for mismatchCount, expected := range []sourceMode{modeOwnReplica, modeAgreement} {
		d := &download{Reconciler: &Reconciler{Reader: &query.Reader{}, mismatchCount: mismatchCount}, missingCount: minBulkCount, mode: modeAgreement}
		d.turnStart = time.Now().Add(-2 * ownReplicaRetryInterval)
		require.Equal(t, d.endExpiredTurn(), expected == modeOwnReplica)
		require.Equal(t, d.mode, expected)
	}
}
