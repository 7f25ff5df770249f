package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// beginUpload sends the header of a call and the first byte of its body.
func (c *caller) beginUpload(path, token, framing string) *net.TCPConn {
	c.t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.baseURL, "http://"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n%s", path, token, framing)
	require.NoError(c.t, err)
	return connection.(*net.TCPConn)
}

const (
	smallFraming   = "Content-Length: 100\r\n\r\n{"
	largestFraming = "Content-Length: 16777216\r\n\r\n{"
	chunkedFraming = "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n"
)

func TestConnectionsWithoutATokenDoNotBlockValidCalls(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	gateway.waitUntilReady()
	for index, framing := range []string{smallFraming, chunkedFraming} {
		var connections []*net.TCPConn
		for range 4200 {
			connections = append(connections, gateway.beginUpload("/v1/payments", "wrong", framing))
		}
		startTime := time.Now()
		gateway.requireSettled(newPayment(fmt.Sprint(index), "1"))
		if duration := time.Since(startTime); duration > transferTimeout/2 {
			t.Errorf("the valid call took %v, so it waited for the timeouts of the other connections", duration)
		}
		for _, connection := range connections {
			require.NoError(t, connection.Close())
		}
	}
}

func TestStalledUploadsDoNotBlockOtherBatches(t *testing.T) {
	for _, framing := range []string{largestFraming, chunkedFraming} {
		t.Run(framing[:7], func(t *testing.T) {
			gateway := newScriptedCluster(t).startGateway(0)
			for range 8 {
				gateway.beginUpload("/v1/payment-batches", gateway.token, framing)
			}
			gateway.waitUntilReady()
			callEndpoint[api.BatchOutcome](gateway, http.MethodPost, "/v1/payment-batches", api.Batch{Payments: newPayments("p", 3)}, http.StatusOK)
		})
	}
}

func TestBodyThatDoesNotArriveIsARetryableFailure(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	truncated := gateway.beginUpload("/v1/payments", gateway.token, smallFraming)
	require.NoError(t, truncated.CloseWrite())
	for name, connection := range map[string]io.Reader{
		"truncated payment": truncated,
		"stalled payment":   gateway.beginUpload("/v1/payments", gateway.token, smallFraming),
		"stalled batch":     gateway.beginUpload("/v1/payment-batches", gateway.token, chunkedFraming),
	} {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
			t.Errorf("a %s has status %d, expected 503 with Retry-After", name, response.StatusCode)
		}
	}
}

func TestEveryIDCanBeNamedInAPath(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	for _, id := range []string{"/", "//", "%2F", "%", "./", "a/receipt"} {
		gateway.requireSettled(newPayment(id, "1"))
		if found := callEndpoint[api.OrderedPayment](gateway, http.MethodGet, api.GetPaymentPath(id), nil, http.StatusOK); found.ID != id {
			t.Errorf("the lookup of %q found %q", id, found.ID)
		}
		callEndpoint[api.Account](gateway, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: id}, http.StatusCreated)
		if found := callEndpoint[api.Account](gateway, http.MethodGet, "/v1/accounts/"+url.PathEscape(id), nil, http.StatusOK); found.Account != id {
			t.Errorf("the read of account %q found %q", id, found.Account)
		}
	}
}

func TestTokenThatNoHeaderCanCarryIsRefusedAtStart(t *testing.T) {
	directory := newDirectories(t)[0]
	for _, content := range []string{strings.Repeat("\xff", 32), "first line\nsecond line\n"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory.Path, config.GatewayTokenFileName), []byte(content), 0o600))
		_, err := Listen(directory, newTestOptions())
		require.ErrorContains(t, err, "not one line of UTF-8 text")
	}
}

func TestBatchBeyondTheDecodedBudgetIsRefused(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.treatPayments(withhold)
	encoded, err := json.Marshal(api.Batch{Payments: newPayments("padded", 1)})
	require.NoError(t, err)
	gateway.beginUpload("/v1/payment-batches?timeout_ms=60000", gateway.token,
		fmt.Sprintf("Content-Length: %d\r\n\r\n%s%s", decodedBudget, encoded, strings.Repeat(" ", decodedBudget-len(encoded))))
	cluster.waitForRequests(1)
	gateway.requireError(http.MethodPost, "/v1/payment-batches?timeout_ms=200", api.Batch{Payments: newPayments("refused", 20)},
		http.StatusServiceUnavailable, api.CodeOverloaded, "not accepted")
	// A batch of one payment waits behind no other.
	gateway.requireError(http.MethodPost, "/v1/payment-batches?timeout_ms=200", api.Batch{Payments: newPayments("small", 1)},
		http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "retry")
	cluster.setScript(nil)
	gateway.submitBatch(newPayments("later", 2)...)
	cluster.requireTotalPaid(4)
}
