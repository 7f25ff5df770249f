//go:build linux

package gateway

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// rawConnection is a keep-alive connection to a gateway.
type rawConnection struct {
	*caller
	connection net.Conn
	responses  *bufio.Reader
}

// openPolledConnection repeats the payment "first" until the poller holds the connection, as the last of polledCount.
func (c *caller) openPolledConnection(polledCount int) *rawConnection {
	connection, err := net.Dial("tcp", c.gateway.directory.Settings.Listen.Gateway)
	require.NoError(c.t, err)
	if c.gateway.directory.Settings.Gateway.TLSCertificate != "" {
		connection = tls.Client(connection, &tls.Config{InsecureSkipVerify: true})
	}
	c.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	opened := &rawConnection{c, connection, bufio.NewReader(connection)}
	opened.causeAdoption(polledCount)
	return opened
}

func (c *rawConnection) causeAdoption(polledCount int) {
	c.t.Helper()
	for range 2 {
		c.sendText(c.formatPayment("", "first", "1"))
		c.requireResponse(http.StatusOK, `"id":"first","status":"settled"`)
	}
	c.waitForPolledCount(polledCount)
}

func (c *caller) waitForPolledCount(expected int) {
	c.t.Helper()
	require.WaitUntil(c.t, 10*time.Second, fmt.Sprintf("%d polled connections", expected), func() bool {
		families, err := c.gateway.health.Metrics.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			if family.GetName() == "viewsync_gateway_polled_connections" {
				return family.GetMetric()[0].GetGauge().GetValue() == float64(expected)
			}
		}
		return false
	})
}

func (c *caller) formatRequest(methodAndTarget, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", methodAndTarget, c.token, len(body), body)
}

func (c *caller) formatPayment(query, id, amount string) string {
	body, err := json.Marshal(newPayment(id, amount))
	require.NoError(c.t, err)
	return c.formatRequest("POST /v1/payments"+query, string(body))
}

func (c *rawConnection) sendText(text string) {
	c.t.Helper()
	_, err := io.WriteString(c.connection, text)
	require.NoError(c.t, err)
}

func (c *rawConnection) requireResponse(expectedStatus int, expectedText string) http.Header {
	c.t.Helper()
	response, err := http.ReadResponse(c.responses, httptest.NewRequest(http.MethodPost, api.PaymentsPath, nil))
	require.NoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	if response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
		c.t.Fatalf("the response is %d %s, expected %d with %s", response.StatusCode, body, expectedStatus, expectedText)
	}
	return response.Header
}

func TestPolledConnectionGetsTheOrdinaryResponses(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		polled := gateway.openPolledConnection(1)
		valid := gateway.formatPayment("", "second", "1")
		for _, step := range []struct {
			request string
			status  int
			text    string
		}{
			{valid, http.StatusOK, `"id":"second","status":"settled"`},
			{gateway.formatPayment("", "second", "2"), http.StatusConflict, "duplicate_id"},
			{gateway.formatPayment("", "third", "x"), http.StatusBadRequest, "amount is invalid"},
			{gateway.formatPayment("", "third ", "1"), http.StatusBadRequest, "id"},
			{gateway.formatPayment("?other=1", "third", "1"), http.StatusBadRequest, "is unknown"},
			{strings.Replace(valid, "Host:", "viewsync-fence: x\r\nHost:", 1), http.StatusBadRequest, api.FenceHeader},
			{gateway.formatRequest("POST /v1/payments", `{"id":"a","id":"b"}`), http.StatusBadRequest, "not valid JSON"},
			{gateway.formatRequest("POST /v1/payments", strings.Repeat(" ", 2*maxBodySize)), http.StatusRequestEntityTooLarge, api.CodeTooLarge},
			{gateway.formatRequest("GET /v1/payments/late", ""), http.StatusNotFound, api.CodeNotFound},
			{gateway.formatPayment("", "late", "1"), http.StatusTemporaryRedirect, "payments?fence="},
		} {
			polled.causeAdoption(1)
			polled.sendText(step.request)
			actual := polled.requireResponse(step.status, step.text)
			polled.sendText(gateway.formatRequest("GET /readyz", "") + step.request)
			polled.requireResponse(http.StatusNoContent, "")
			expected := polled.requireResponse(step.status, step.text)
			require.Equal(t, fmt.Sprint(slices.Sorted(maps.Keys(actual))), fmt.Sprint(slices.Sorted(maps.Keys(expected))))
			require.Equal(t, actual.Get(api.GatewayStatusHeader), fmt.Sprint(step.status))
			gateway.waitForPolledCount(0)
		}
		polled.causeAdoption(1)
		polled.sendText(strings.Replace(gateway.formatPayment("", "unauthorized", "1"), gateway.token, "wrong", 1))
		polled.requireResponse(http.StatusUnauthorized, api.CodeUnauthorized)
		cluster.requireTotalPaid(200)
	})
}

func TestPolledConnectionAcceptsSplitAndPipelinedRequests(t *testing.T) {
	runWithAndWithoutTLS(t, func(_ *testing.T, cluster *scriptedCluster, gateway *caller) {
		polled := gateway.openPolledConnection(1)
		request := gateway.formatPayment("", "split", "1")
		for offset := 1; offset < len(request); offset += 23 {
			polled.sendText(request[:offset])
			time.Sleep(5 * time.Millisecond)
			polled.sendText(request[offset:])
			polled.requireResponse(http.StatusOK, `"id":"split"`)
			polled.causeAdoption(1)
		}
		polled.sendText(request[:len(request)-1])
		gateway.waitForPolledCount(0)
		polled.sendText(request[len(request)-1:] + strings.Repeat(request, 99))
		for range 100 {
			polled.requireResponse(http.StatusOK, `"id":"split"`)
		}
		polled.causeAdoption(1)
		cluster.treatPayments(withhold)
		polled.sendText(gateway.formatPayment("?timeout_ms=300", "withheld", "1"))
		time.Sleep(50 * time.Millisecond)
		polled.sendText(request)
		polled.requireResponse(http.StatusGatewayTimeout, api.CodeOutcomeUnknown)
		polled.requireResponse(http.StatusOK, `"id":"split"`)
		cluster.requireTotalPaid(200)
	})
}

func TestEachRequestOfAGroupGetsItsOwnOutcome(t *testing.T) {
	const connectionCount = 20
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	var connections []*rawConnection
	for index := range connectionCount {
		connections = append(connections, gateway.openPolledConnection(index+1))
	}
	for index, polled := range connections {
		polled.sendText(gateway.formatPayment("", fmt.Sprint(index), []string{"1", "x"}[index%2]))
	}
	for index, polled := range connections {
		if index%2 == 0 {
			polled.requireResponse(http.StatusOK, fmt.Sprintf(`"id":"%d","status":"settled"`, index))
		} else {
			polled.requireResponse(http.StatusBadRequest, "amount")
		}
		require.NoError(t, polled.connection.Close())
	}
	gateway.waitForPolledCount(0)
	cluster.requireTotalPaid(100 * (1 + connectionCount/2))
}

func TestStoppingGatewayRespondsToPolledRequests(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	polled := gateway.openPolledConnection(1)
	cluster.treatPayments(withhold)
	polled.sendText(gateway.formatPayment("", "withheld", "1"))
	require.WaitUntil(t, 10*time.Second, "a pending payment", func() bool {
		response := gateway.sendRequest(http.MethodGet, "/v1/payments/withheld?fence=false&timeout_ms=100", nil)
		require.NoError(t, response.Body.Close())
		return response.StatusCode == http.StatusAccepted
	})
	gateway.stop()
	require.Equal(t, polled.requireResponse(http.StatusGatewayTimeout, api.CodeOutcomeUnknown).Get("Retry-After"), "1")
	_, err := polled.responses.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

// A stall of the process beyond the timeout of a probe makes the standby abandon its payer. It then forwards nothing,
// and an interrupted request rightly gets 504, so only that case starts another attempt.
func TestStandbyForwardsAGroupAsOneBatch(t *testing.T) {
	const maxAttemptCount = 5
	t.Parallel()
	for range maxAttemptCount {
		if hasKeptPayer := checkForwardedGroups(t, startScriptedCluster(t, nil)); hasKeptPayer {
			return
		}
	}
	t.Fatalf("the standby has abandoned its payer in each of %d attempts", maxAttemptCount)
}

func checkForwardedGroups(t *testing.T, cluster *scriptedCluster) (hasKeptPayer bool) {
	const connectionCount = 20
	var batchCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.directories[0].Settings.Listen.Gateway})
	relay := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == api.BatchesPath {
			batchCount.Add(1)
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer relay.Close()
	defer relay.CloseClientConnections()
	cluster.directories[0].Settings.Gateway.AdvertiseAddress = relay.Listener.Addr().String()
	payer := cluster.startPayer()
	standby := cluster.startStandby(1)
	standby.waitUntilReady()
	peer := standby.gateway.elector.GetRoute().Peer
	payer.requireError(http.MethodGet, "/v1/payments/late", nil, http.StatusNotFound, api.CodeNotFound, "")
	var connections []*rawConnection
	for index := range connectionCount {
		connections = append(connections, standby.openPolledConnection(index+1))
	}
	paidCount := int64(1)
	for _, unusual := range []struct {
		id, amount, text string
		status           int
	}{
		{"first", "1", `"repeated":true`, http.StatusOK},
		{"first", "2", "duplicate_id", http.StatusConflict},
		{"invalid", "x", `"amount is invalid`, http.StatusBadRequest},
		{"late", "1", "to payments?fence=", http.StatusTemporaryRedirect},
	} {
		// Timing decides which requests share a tick.
		for initialCount := batchCount.Load(); batchCount.Load() < initialCount+3; {
			require.Equal(t, paidCount < 1000*connectionCount, true)
			ordinary := connections[1:]
			for index, polled := range ordinary {
				polled.sendText(standby.formatPayment("", fmt.Sprint(paidCount, "-", index), "1"))
			}
			connections[0].sendText(standby.formatPayment("", unusual.id, unusual.amount))
			for _, polled := range connections {
				_, err := polled.responses.Peek(1)
				require.NoError(t, err)
			}
			if peer == nil || standby.gateway.elector.GetRoute().Peer != peer {
				return false
			}
			for index, polled := range ordinary {
				polled.requireResponse(http.StatusOK, fmt.Sprintf(`"id":"%d-%d","status":"settled"`, paidCount, index))
			}
			connections[0].requireResponse(unusual.status, unusual.text)
			paidCount += int64(len(ordinary))
		}
	}
	cluster.requireTotalPaid(100 * paidCount)
	return true
}
