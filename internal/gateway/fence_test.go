package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// postOnce follows no redirect, as nobody does for a late copy. An empty token omits the header.
func (c *caller) postOnce(target, token string, body any) (status int, _ http.Header) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.baseURL+target, strings.NewReader(formatJSON(body)))
	require.NoError(c.t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.token)
	if token != "" {
		request.Header.Set(api.FenceHeader, token)
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	c.readValidResponse(response)
	return response.StatusCode, response.Header
}

func (c *caller) requireRedirect(target string, body any) (location string) {
	c.t.Helper()
	status, header := c.postOnce(target, "", body)
	require.Equal(c.t, status, http.StatusTemporaryRedirect)
	resolved, err := (&url.URL{Path: target}).Parse(header.Get("Location"))
	require.NoError(c.t, err)
	return resolved.String()
}

func (c *caller) requireStaleToken(token string, submitted api.Payment) (nextToken string) {
	c.t.Helper()
	status, header := c.postOnce("/v1/payments", token, submitted)
	require.Equal(c.t, status, http.StatusPreconditionFailed)
	return header.Get(api.FenceHeader)
}

func (c *caller) requireAccepted(target, token string, body any) {
	c.t.Helper()
	status, _ := c.postOnce(target, token, body)
	require.Equal(c.t, status, http.StatusOK)
}

func TestNotFoundSurvivesATakeoverAndALostOutbox(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer, byID, byUETR := cluster.startPayer(), newPayment("p", "1"), newPayment("q", "1")
		byUETR.UETR = getUETR(1)
		payer.requireNotFound("/v1/payments/p")
		payer.requireNotFound("/v1/payments?uetr=" + byUETR.UETR)
		payer.stop()
		cluster.removeOutbox()
		cluster.advanceDays(windowDays)
		for _, receiver := range []*caller{cluster.startStandby(1), cluster.startGateway(0)} {
			receiver.requireRedirect("/v1/payments", byID)
			receiver.requireRedirect("/v1/payment-batches", api.Batch{Payments: []api.Payment{newPayment("unrelated", "1"), byUETR}})
		}
		cluster.requireTotalPaid(0)
	})
}

// L531: the resend passes whatever connection or gateway it takes.
func TestPaymentAfterNotFoundNeedsOneRedirect(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateways := []*caller{cluster.startPayer(), cluster.startStandby(1)}
	for index, receiver := range gateways {
		submitted := newPayment(fmt.Sprint("p", index), "1")
		receiver.requireNotFound(api.GetPaymentPath(submitted.ID))
		location := receiver.requireRedirect("/v1/payments?timeout_ms=30000", submitted)
		require.Equal(t, strings.Contains(location, "timeout_ms=30000"), true)
		receiver.requireRedirect("/v1/payments", submitted)
		cluster.requireTotalPaid(int64(100 * index))
		gateways[1-index].requireAccepted(location, "", submitted)
		receiver.requireAccepted("/v1/payments", "", submitted)
		cluster.requireTotalPaid(int64(100 * (index + 1)))
	}
}

func TestEveryNegativeResponseMakesEarlierRedirectsStale(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, early := cluster.startPayer(), cluster.newDatedRow("early", "1", 1)
	payer.requireNotFound("/v1/payments/p")
	payer.submitPayment(early, http.StatusConflict)
	location := payer.requireRedirect("/v1/payments", newPayment("p", "1"))
	payer.requireNotFound("/v1/payments/p")
	// A refusal that still holds is repeated without a redirect.
	status, _ := payer.postOnce("/v1/payments", "", early)
	require.Equal(t, status, http.StatusConflict)
	require.Equal(t, payer.requireRedirect(location, newPayment("p", "1")) != location, true)
	payer.requireRedirect(location, newPayment("early", "1"))
	cluster.requireTotalPaid(0)
}

func TestTokenOutlastsATakeoverButNotTheExpiryOfARecord(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	token := payer.requireStaleToken("9f.1200", newPayment("a", "1"))
	payer.stop()
	payer = cluster.startStandby(1)
	payer.requireAccepted("/v1/payments", token, newPayment("a", "1"))
	payer.requireNotFound("/v1/payments/p")
	cluster.advanceDays(windowDays + 1)
	payer.waitUntilReady()
	payer.requireStaleToken(token, newPayment("p", "1"))
	payer.stop()
	payer = cluster.startPayer()
	token = payer.requireStaleToken(token, newPayment("p", "1"))
	cluster.requireTotalPaid(100)
	payer.requireAccepted("/v1/payments", token, newPayment("p", "1"))
}

func TestLookupRecordsItsAbsenceAlthoughTheGatewayHasMissedAWholeWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	cluster.hasStaleQueries.Store(true)
	cluster.advanceDays(windowDays + 1)
	payer.requireNotFound("/v1/payments/p")
	payer.requireRedirect("/v1/payments", newPayment("p", "1"))
}

func TestLookupWithoutAFenceOrdersNothing(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	lastSequence := cluster.chain.GetLastSequence()
	for _, path := range []string{"/v1/payments/p?fence=false", "/v1/payments?id=p&fence=false"} {
		payer.requireError(http.MethodGet, path, nil, http.StatusNotFound, api.CodeNotFound, "may still")
	}
	require.Equal(t, cluster.chain.GetLastSequence(), lastSequence)
	payer.requireAccepted("/v1/payments", "", newPayment("p", "1"))
	require.Equal(t, callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/p?fence=false", nil, http.StatusOK).Status, "settled")
	payer.requireError(http.MethodGet, "/v1/payments/p?fence=0", nil, http.StatusBadRequest, api.CodeInvalidRequest, "expected true or false")
}

func TestPollingDoesNotStarveAPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	for range 4 {
		runUntilStopped(t, func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = payer.client.Call(ctx, http.MethodGet, "/v1/payments/p", nil, nil)
			}
		})
	}
	payer.requireNotFound("/v1/payments/p")
	payer.requireSettled(newPayment("p", "1"))
}

func TestUncleanIDIsRefusedUnlessAnEarlierReleaseHasSavedIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.executeAsEarlierGateway(0, newTransfer("saved "))
	payer := cluster.startPayer()
	payer.requireOutcomes("repeated repeated", newPayment("saved ", "1"), newPayment("saved", "1"))
	for _, id := range []string{" saved", "new ", "NULL"} {
		for _, path := range []string{"/v1/payments", api.CancellationsPath} {
			payer.requireError(http.MethodPost, path, newPayment(id, "1"), http.StatusBadRequest, api.CodeInvalidRequest, "id ")
		}
		batch := api.Batch{Payments: []api.Payment{newPayment("valid", "1"), newPayment(id, "1")}}
		payer.requireError(http.MethodPost, "/v1/payment-batches", batch, http.StatusBadRequest, api.CodeInvalidRequest, "payments[1].id ")
	}
	payer.requireError(http.MethodGet, api.GetPaymentPath("new "), nil, http.StatusBadRequest, api.CodeInvalidRequest, "spaces")
	require.Equal(t, callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/saved", nil, http.StatusOK).ID, "saved ")
	cluster.requireTotalPaid(100)
}

func TestGatewayWaitsForProtocolVersion4(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version3)
	gateway := cluster.startGateway(0)
	gateway.requireError(http.MethodGet, "/readyz?timeout_ms=2000", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "pays from version 4 on")
	cluster.chain.ActivateVersion(protocol.Version4)
	gateway.requireSettled(newPayment("p", "1"))
}
