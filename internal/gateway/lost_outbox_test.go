package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOutboxThatIsLostWhileTheGatewayRunsIsReplaced(t *testing.T) {
	for _, source := range []string{checkpoint.SourceHistory, checkpoint.SourceCheckpoint} {
		t.Run(source, func(t *testing.T) {
			cluster, payments := newScriptedCluster(t), newPayments("p", 10)
			if source == checkpoint.SourceCheckpoint {
				cluster.enableCheckpoints(0)
			}
			gateway := cluster.startGateway(0)
			if gateway.requireAll("settled", payments); source == checkpoint.SourceCheckpoint {
				gateway.waitForCheckpoint(checkpoint.PartOutbox, len(payments))
				cluster.pruneHistory()
			}
			path := filepath.Join(cluster.directories[0].GetGatewayPath(), "index")
			require.NoError(t, os.Rename(path, path+".lost"))
			_, err := gateway.client.SubmitBatch(t.Context(), newPayments("new", 1))
			require.NoError(t, err)
			require.WaitUntil(t, time.Minute, "the outbox exists again", func() bool {
				_, err := os.Stat(filepath.Join(path, "manifest"))
				return err == nil
			})
			gateway.waitUntilReady()
			gateway.requireAll("repeated", payments)
			cluster.requireTotalPaid(int64(len(payments)) + 1)
		})
	}
}
