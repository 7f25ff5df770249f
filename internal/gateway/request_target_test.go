package gateway

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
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

// W3007: the redirect to the clean path escaped the ID again, and so led to a final 404.
func TestUncleanPathNamesTheSamePayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	payer.requireSettled(newPayment("INV/2027/001", "1"))
	payer.requireSettled(newPayment(".", "1"))
	for _, receiver := range []*caller{payer, standby} {
		for path, expectedID := range map[string]string{
			"//v1/payments/INV%2F2027%2F001": "INV/2027/001",
			"/v1//payments/INV%2F2027%2F001": "INV/2027/001",
			"/v1/payments/.":                 ".",
		} {
			require.Equal(t, callEndpoint[api.OrderedPayment](receiver, http.MethodGet, path, nil, http.StatusOK).ID, expectedID)
		}
		callEndpoint[any](receiver, http.MethodGet, "/v1/payments/./receipt", nil, http.StatusOK)
		receiver.requireError(http.MethodGet, "/v1/payments/a/../b", nil, http.StatusNotFound, api.CodeUnknownRoute, "")
		require.Equal(t, receiver.sendWithoutRedirect("//v1/payments", newPayment("p", "1")), http.StatusOK)
	}
}
