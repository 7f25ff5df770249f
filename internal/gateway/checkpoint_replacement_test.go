package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestDamagedCheckpointDoesNotReplaceAnIntactOutbox(t *testing.T) {
	cluster, first, payments := newScriptedCluster(t), newPayment("first", "1"), newPayments("p", 10)
	gatewayPath, savedPath := cluster.directories[0].GetGatewayPath(), filepath.Join(t.TempDir(), "gateway")
	cluster.payAndStop(first)
	cluster.signAsRelease7ebecb2("index", "outbox")
	lastOfflineSequence := cluster.chain.GetLastSequence()
	// A rebuilt outbox has another salt, so its checkpoint shares no page with the saved one.
	require.NoError(t, os.Rename(gatewayPath, savedPath))
	cluster.enableCheckpoints(0)
	cluster.payAndPublish(payments)
	cluster.removeOutbox()
	require.NoError(t, os.Rename(savedPath, gatewayPath))
	for id := range replicaCount {
		cluster.firstStored[id].Store(uint64(lastOfflineSequence) + 1)
	}
	for _, path := range cluster.listCheckpointObjects(0, "*.extent") {
		require.NoError(t, os.Truncate(path, 0))
	}
	cluster.startPayer().requireAll("repeated", append(payments, first))
}
