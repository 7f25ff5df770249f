package gateway

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// W1150: Python's http.client and Node.js's http.request send a number sign in a query as it is.
func TestStandbyForwardsANumberSignInAQuery(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	payer.requireSettled(newPayment("INV#1", "1"))
	for _, receiver := range []*caller{payer, standby} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, receiver.baseURL+"/v1/payments", nil)
		require.NoError(t, err)
		request.URL.RawQuery = "id=INV#1"
		request.Close = true
		request.Header.Set("Authorization", "Bearer "+receiver.token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, response.StatusCode, http.StatusOK)
	}
}

// H1151
func TestRedirectKeepsThePathPrefixOfAProxy(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	upstream, err := url.Parse(payer.baseURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.StripPrefix("/viewsync", httputil.NewSingleHostReverseProxy(upstream)))
	defer proxy.Close()
	payer.baseURL = proxy.URL + "/viewsync"
	payer.requireNotFound("/v1/payments/p")
	payer.requireSettled(newPayment("p", "1"))
}
