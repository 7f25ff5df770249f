package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/authority"
	"mirova.example/viewsync/internal/testing/require"
)

// replaceFile atomically sets the content of path to that of sourcePaths.
func replaceFile(t *testing.T, path string, sourcePaths ...string) {
	var content []byte
	for _, sourcePath := range sourcePaths {
		part, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		content = append(content, part...)
	}
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

// M3402. The removal of an authority ends a connection's certificate as its expiry does.
func TestClientFollowsTheRenewalOfItsCertificate(t *testing.T) {
	cluster := newScriptedCluster(t)
	first, second := authority.New(t), authority.New(t)
	server, expiring, renewed := first.Issue(t, time.Hour), first.Issue(t, time.Hour), second.Issue(t, time.Hour)
	settings := &cluster.directories[0].Settings.Gateway
	settings.TLSCertificate = server.Path
	settings.TLSKey = server.KeyPath
	settings.ClientCertificate = expiring.Path
	settings.ClientKey = expiring.KeyPath
	settings.ClientCA = filepath.Join(t.TempDir(), "clients.pem")
	replaceFile(t, settings.ClientCA, first.Path, second.Path)
	gateway := cluster.startGateway(0)
	requireSettled := func() {
		var outcome api.Outcome
		require.NoError(t, gateway.client.SendWithRetries(t.Context(), api.NewPaymentRequest(new(newPayment("p", "1")), &outcome)))
		require.Equal(t, outcome.Status, "settled")
	}
	requireSettled()

	replaceFile(t, settings.ClientKey, renewed.KeyPath)
	replaceFile(t, settings.ClientCertificate, renewed.Path)
	replaceFile(t, settings.ClientCA, second.Path)
	require.WaitUntil(t, time.Minute, "the first authority is removed", func() bool {
		requireSettled()
		return gateway.callWithIssuer(first, first) != nil
	})
	requireSettled()
}

// delayedBody holds each part of a response back.
type delayedBody struct{ io.ReadCloser }

func (b delayedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	time.Sleep(time.Second)
	return count, err
}

// M3402
func TestConcurrentCallsUseNoStreamThatAProxyDelays(t *testing.T) {
	cluster := newScriptedCluster(t)
	target, err := url.Parse(cluster.startPayer().baseURL)
	require.NoError(t, err)
	var isDelayed atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == api.PaymentStreamPath && isDelayed.Load() {
			response.Body = delayedBody{response.Body}
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).EnableFullDuplex() // Without it, no stream opens and the test fails.
		request.Body = io.NopCloser(request.Body)                 // Close would wait for the next line.
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	client, err := api.NewClient(cluster.directories[0], server.URL)
	require.NoError(t, err)
	defer client.Close()
	for _, expected := range []bool{true, false} {
		isDelayed.Store(!expected)
		require.WaitUntil(t, time.Minute, "only the prompt stream is used", func() bool {
			multiplexer, err := client.OpenPaymentMultiplexer(t.Context(), time.Minute)
			if err == nil {
				multiplexer.Close()
			}
			return (err == nil) == expected
		})
	}
}
