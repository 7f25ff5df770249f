package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestTimeoutOfABatchExcludesItsUpload(t *testing.T) {
	encoded, err := json.Marshal(api.Batch{Payments: newPayments("p", 2)})
	require.NoError(t, err)
	for name, parts := range map[string][2]string{
		"content length": {fmt.Sprintf("Content-Length: %d\r\n\r\n{", len(encoded)), string(encoded[1:])},
		"chunked":        {chunkedFraming, fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(encoded)-1, encoded[1:])},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startPayer()
			connection := gateway.beginUpload("/v1/payment-batches?timeout_ms=2000", gateway.token, parts[0])
			time.Sleep(2500 * time.Millisecond)
			_, err := connection.Write([]byte(parts[1]))
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, response.StatusCode, http.StatusOK)
			cluster.requireTotalPaid(2)
		})
	}
}

func TestRetriesDoNotLengthenTheBacklog(t *testing.T) {
	for name, call := range map[string]struct {
		method, path string
		body         any
	}{
		"payment":     {http.MethodPost, "/v1/payments", newPayment("p", "1")},
		"lookup":      {http.MethodGet, "/v1/payments/absent", nil},
		"new account": {http.MethodPost, "/v1/accounts", api.AccountRequest{Account: "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startPayer()
			cluster.setScript(func(*protocol.Request) delivery { return withhold })
			getBacklogAfterRetries := func() int {
				for range 20 {
					response := gateway.sendRequest(call.method, call.path+"?timeout_ms=30", call.body)
					require.NoError(t, response.Body.Close())
					require.Equal(t, response.Header.Get("Retry-After"), "1")
				}
				return callEndpoint[httpserver.Status](gateway, http.MethodGet, "/v1/status", nil, http.StatusOK).UnresolvedCount
			}
			// The first attempts are signed and sent, until the window of requests in flight is full.
			for previous, backlog := 0, getBacklogAfterRetries(); backlog > previous; previous, backlog = backlog, getBacklogAfterRetries() {
				if backlog >= 100 {
					t.Fatalf("the backlog has grown to %d instructions, expected it to stop growing", backlog)
				}
			}
			cluster.setScript(nil)
			gateway.requireSettled(newPayment("later", "1"))
		})
	}
}
