package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// submitBatches settles batchCount batches of 1,000 payments from member 0 to member 1.
func (c *caller) submitBatches(batchCount int) {
	for number := range batchCount {
		_, err := c.client.SubmitBatch(c.t.Context(), newPayments(fmt.Sprint(number, "-"), 1000))
		require.NoError(c.t, err)
	}
}

// startTruncatingProxy returns the URL of a proxy that ends each statement without an error, after the number of
// bytes that getSize returns for its content.
func (c *caller) startTruncatingProxy(getSize func(content string) int) string {
	upstream, err := url.Parse(c.baseURL)
	require.NoError(c.t, err)
	proxy := httputil.NewSingleHostReverseProxy(upstream)
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.HasPrefix(response.Request.URL.Path, "/v1/statements/") {
			return nil
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		response.Header.Del("Content-Length")
		response.Body = io.NopCloser(strings.NewReader(string(content[:getSize(string(content))])))
		return err
	}
	server := httptest.NewServer(proxy)
	c.t.Cleanup(server.Close)
	return server.URL
}

// volatilePattern matches what differs between two camt.053 documents with the same entries.
var volatilePattern = regexp.MustCompile(`<GrpHdr>.*|<Stmt><Id>[^<]*`)

func TestStatementClientResumesEachTruncatedAnswer(t *testing.T) {
	const maxAnswerSize = 600_000
	for _, format := range []paymentclient.StatementFormat{paymentclient.StatementCSV, paymentclient.StatementCamt053} {
		t.Run(string(format), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startPayer()
			gateway.submitBatches(10)
			var expected, actual strings.Builder
			require.NoError(t, cluster.openPaymentClient().WriteStatement(t.Context(), &expected, payment.CurrentDay, format))
			var answerCount, shortAnswerCount atomic.Int64
			proxyURL := gateway.startTruncatingProxy(func(content string) int {
				// The statement of the open day keeps its end while further payments settle.
				if _, err := gateway.client.SubmitPayment(t.Context(), newPayment(fmt.Sprint("later-", answerCount.Add(1)), "1")); err != nil {
					t.Error(err)
				}
				if len(content) <= maxAnswerSize && shortAnswerCount.Add(1) == 1 {
					return len(content) - 1
				}
				return min(len(content), maxAnswerSize)
			})
			require.NoError(t, cluster.openPaymentClient(proxyURL).WriteStatement(t.Context(), &actual, payment.CurrentDay, format))
			if volatilePattern.ReplaceAllString(actual.String(), "") != volatilePattern.ReplaceAllString(expected.String(), "") {
				t.Errorf("%d answers gave a statement of %d bytes, expected the one of %d bytes", answerCount.Load(), actual.Len(), expected.Len())
			}
		})
	}
}

func TestFailedDownloadIsAnErrorBehindNginx(t *testing.T) {
	for _, path := range []string{"/v1/statements/current", "/v1/stream"} {
		t.Run(path, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startPayer()
			gateway.gateway.statements.Timeout = time.Minute
			gateway.submitBatches(2)
			cluster.missingSequence.Store(uint64(gateway.requireSettled(newPayment("lost", "1")).Sequence))
			gateway.baseURL = cluster.startNginx(gateway.baseURL, "")
			response := gateway.sendRequest(http.MethodGet, path, nil)
			defer response.Body.Close()
			require.Equal(t, response.StatusCode, http.StatusOK)
			gateway.stop()
			_, err := io.Copy(io.Discard, response.Body)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		})
	}
}

func TestCompleteDownloadPassesThroughNginx(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	gateway.submitBatches(10)
	gateway.baseURL = cluster.startNginx(gateway.baseURL, "")
	for path, expected := range map[string]string{"/v1/statements/current": "provisional_closing_balance", "/v1/stream": `"type":"end"`, "/metrics": "viewsync_"} {
		response := gateway.sendRequest(http.MethodGet, path, nil)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, strings.Contains(string(content), expected), true)
	}
}

func TestStatementOverTLSAndHTTP10StatesItsSize(t *testing.T) {
	cluster := newScriptedCluster(t)
	writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
	gateway := cluster.startGateway(0)
	gateway.submitBatches(2)
	gateway.baseURL = cluster.startNginx("https://"+cluster.directories[0].Settings.Listen.Gateway, "proxy_ssl_protocols TLSv1.3;")
	for _, format := range []string{"csv", "camt.053"} {
		response := gateway.sendRequest(http.MethodGet, "/v1/statements/current?format="+format, nil)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, response.StatusCode, http.StatusOK)
		require.Equal(t, response.ContentLength, int64(len(content)))
	}
}

func TestStatementOverTLSAndHTTP10BeginsWithinTheReadTimeoutOfNginx(t *testing.T) {
	cluster := newScriptedCluster(t)
	writeCertificate(t, cluster.directories[0], -time.Hour, time.Hour)
	gateway := cluster.startGateway(0)
	gateway.submitBatches(2)
	gateway.gateway.statements.Timeout = time.Minute
	slow, err := gateway.client.SubmitPayment(t.Context(), newPayment("slow", "1"))
	require.NoError(t, err)
	cluster.missingSequence.Store(uint64(slow.Sequence))
	gateway.baseURL = cluster.startNginx("https://"+cluster.directories[0].Settings.Listen.Gateway, "proxy_ssl_protocols TLSv1.3; proxy_read_timeout 2s;")
	response := gateway.sendRequest(http.MethodGet, "/v1/statements/current", nil)
	cluster.missingSequence.Store(0)
	require.NoError(t, response.Body.Close())
	knownbug.ExpectFailure(t, "H230", func(t testing.TB) { require.Equal(t, response.StatusCode, http.StatusOK) })
}

func TestStatementBeginsOrFailsWithinItsTimeout(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.missingSequence.Store(uint64(gateway.requireSettled(newPayment("lost", "1")).Sequence))
	gateway.requireError(http.MethodGet, "/v1/statements/current?timeout_ms=1500", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "within timeout_ms")
}
