package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// readAdmin calls the admin address, without a token.
func (c *caller) readAdmin(path string) (statusCode int, body string) {
	c.t.Helper()
	admin := caller{t: c.t, baseURL: "http://" + c.gateway.adminListener.Addr().String()}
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
