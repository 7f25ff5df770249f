package gateway

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

// readAdmin calls the admin address, without a token.
func (c *caller) readAdmin(path string) (statusCode int, body string) {
	c.t.Helper()
	admin := caller{t: c.t, baseURL: "http://" + c.gateway.server.GetAdminAddress().String()}
	response := admin.sendRequest(http.MethodGet, path, nil)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func (c *caller) requireAdminText(path, expected string) {
	c.t.Helper()
	if _, body := c.readAdmin(path); !strings.Contains(body, expected) {
		c.t.Errorf("%s lacks %q: %.500s", path, expected, body)
	}
}

// waitForProblem requires a critical problem to appear in the readiness check, the status and the metrics.
func (c *caller) waitForProblem(name, cause string) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "/readyz names "+name+" and "+cause, func() bool {
		statusCode, body := c.readAdmin("/readyz")
		return statusCode == http.StatusServiceUnavailable && strings.Contains(body, name) && strings.Contains(body, cause)
	})
	c.requireAdminText("/v1/status", name)
	c.requireAdminText("/metrics", fmt.Sprintf(`viewsync_problem{problem=%q,severity="critical"} 1`, name))
}

func (c *caller) waitUntilHealthy() {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "/readyz succeeds", func() bool {
		statusCode, _ := c.readAdmin("/readyz")
		return statusCode == http.StatusOK
	})
}

func TestMetricsCountCallsAndOutcomes(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	gateway.requireSettled(newPayment("p", "1"))
	gateway.submitPayment(newPayment("p", "2"), http.StatusConflict)
	gateway.waitUntilReady()
	for _, sample := range []string{
		`viewsync_gateway_payments_total{outcome="settled"} 1`, `viewsync_gateway_payments_total{outcome="duplicate_id"} 1`,
		`viewsync_gateway_calls_total{code="409",route="POST /v1/payments"} 1`, `viewsync_gateway_call_duration_seconds_count{route="POST /v1/payments"} 2`,
	} {
		gateway.requireAdminText("/metrics", sample)
	}
}

func (c *caller) waitForWarning(name string) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "the status names "+name, func() bool {
		return slices.ContainsFunc(callEndpoint[httpserver.Status](c, http.MethodGet, "/v1/status", nil, http.StatusOK).Problems,
			func(problem health.Problem) bool { return problem.Name == name && problem.Severity == health.Warning })
	})
}

func TestMissingHistoryIsAProblemWithoutACall(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.payAndStop(newPayment("p", "1"))
	cluster.removeOutbox()
	cluster.pruneHistory()
	gateway, cause := cluster.startGateway(0), fmt.Sprint("it needs block ", position.Sequence)
	gateway.waitForProblem("gateway_cannot_pay", cause)
	gateway.requireError(http.MethodPost, "/v1/payments?timeout_ms=50", newPayment("q", "1"), http.StatusGatewayTimeout, api.CodeOutcomeUnknown, cause)
	cluster.firstStored[1].Store(0)
	gateway.waitUntilHealthy()
}

func TestOutboxThatCannotBeOpenedIsAProblemWithoutACall(t *testing.T) {
	cluster := newScriptedCluster(t)
	path := cluster.directories[0].GetGatewayPath()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	gateway := cluster.startGateway(0)
	gateway.waitForProblem("gateway_cannot_pay", "not a directory")
	gateway.requireError(http.MethodGet, "/readyz?timeout_ms=50", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "not a directory")
	require.NoError(t, os.Remove(path))
	gateway.waitUntilHealthy()
	gateway.requireSettled(newPayment("p", "1"))
}

func TestPayingGatewayIsNotReadyWithoutAQuorum(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	gateway.waitUntilReady()
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	gateway.requireError(http.MethodGet, "/readyz?timeout_ms=50", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "too few replicas")
	gateway.waitForProblem("gateway_cannot_pay", "too few replicas")
	cluster.setScript(nil)
	gateway.waitUntilHealthy()
}

func TestStartingGatewayIsNotReadyBeforeItHasCaughtUp(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.payAndStop(newPayment("p", "1"))
	cluster.removeOutbox()
	cluster.pruneHistory()
	gateway := cluster.startGateway(0)
	statusCode, _ := gateway.readAdmin("/readyz")
	require.Equal(t, statusCode, http.StatusServiceUnavailable)
	cluster.firstStored[1].Store(0)
	gateway.waitUntilHealthy()
}
