package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestStreamsAndStatementsReadNoBlockThatTheGatewayHasRead(t *testing.T) {
	// A call reads the block of its own barrier, and f+1 replicas confirm that block and the index. Slow
	// replicas and the gateway's background work add a few reads.
	const maxBlockReads = 30
	for _, blockCount := range []int{50, 500} {
		t.Run(fmt.Sprint("blocks=", blockCount), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer, payee := cluster.startPayer(), cluster.startGateway(2)
			payer.requireSettled(api.Payment{ID: "selected", Debtor: getAccountID(0), Creditor: getAccountID(2), Amount: "1"})
			for _, submitted := range newPayments("foreign", blockCount) {
				payer.requireSettled(submitted)
			}
			payer.stop()
			payee.readStream("incoming=true")
			payee.stop()
			payee = cluster.startGateway(2)
			payee.waitUntilReady()
			own := payee.newScopedCaller(access.ScopeReadOwn)
			for path, reader := range map[string]*caller{
				"/v1/stream?incoming=true": payee, "/v1/stream": own, "/v1/stream/page?incoming=true": own, "/v1/statements/current": own,
			} {
				before := cluster.queryCount.Load()
				response := reader.sendRequest(http.MethodGet, path, nil)
				answer, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, strings.Count(string(answer), "selected") == 1 && !strings.Contains(string(answer), "foreign"), true)
				if actual := cluster.queryCount.Load() - before; actual > maxBlockReads {
					t.Errorf("%s read %d blocks, expected at most %d", path, actual, maxBlockReads)
				}
			}
		})
	}
}
