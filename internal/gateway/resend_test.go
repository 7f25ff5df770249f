package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// startProxy sends each call to the result of selectAddress, and returns its own URL. modifyResponse may be nil.
func startProxy(t *testing.T, selectAddress func() string, modifyResponse func(*http.Response) error) string {
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "http", Host: selectAddress()}) },
		Transport: &http.Transport{DisableKeepAlives: true}, ModifyResponse: modifyResponse,
	})
	t.Cleanup(server.Close)
	return server.URL
}

func TestClientPaysThroughALoadBalancerOfGatewaysThatCannotReachEachOther(t *testing.T) {
	cluster := newScriptedCluster(t)
	directories := []*config.Directory{cluster.directories[0], cluster.newStandbyDirectory(1), cluster.newStandbyDirectory(2)}
	for _, directory := range directories {
		directory.Settings.Gateway.AdvertiseAddress = cluster.directories[3].Settings.Listen.Gateway
		startGateway(t, directory).waitUntilReady()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var callCount atomic.Int64
	token, err := directories[0].ReadGatewayToken()
	require.NoError(t, err)
	member, err := api.NewClientWithToken(startProxy(t, func() string {
		return directories[int(callCount.Add(1))%len(directories)].Settings.Listen.Gateway
	}, nil), token, nil)
	require.NoError(t, err)
	defer member.Close()
	for _, id := range []string{"a", "b", "c", "a"} {
		_, err := member.SubmitPayment(ctx, newPayment(id, "1"))
		require.NoError(t, err)
	}
	cluster.requireTotalPaid(300)
}

func TestLookupsOfSuccessiveRowsDoNotStarveTheirBatch(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	var transfers []payment.Transfer
	for _, row := range newPayments("p", 10) {
		transfers = append(transfers, newTransfer(row.ID))
	}
	var callCount atomic.Int64
	member := cluster.openPaymentClient(startProxy(t, func() string {
		if index := int(callCount.Add(1)); index < len(transfers) {
			payer.getStatusCode(http.MethodGet, "/v1/payments?timeout_ms=300&id="+transfers[index].ID)
		}
		return cluster.directories[0].Settings.Listen.Gateway
	}, nil))
	_, err := member.PayBatch(t.Context(), transfers)
	require.NoError(t, err)
	if count := int(callCount.Load()); count >= len(transfers) {
		t.Fatalf("the batch took %d calls, expected its acceptance before the lookups ended", count)
	}
}

// startAnswerLosingProxy replaces the first successful answer of member 0's gateway to a POST by 502, after afterLoss has run.
func (c *scriptedCluster) startAnswerLosingProxy(afterLoss func()) string {
	var once sync.Once
	return startProxy(c.t, func() string { return c.directories[0].Settings.Listen.Gateway }, func(response *http.Response) error {
		if response.Request.Method == http.MethodPost && response.StatusCode == http.StatusOK {
			once.Do(func() {
				afterLoss()
				response.StatusCode = http.StatusBadGateway
			})
		}
		return nil
	})
}

func TestAutomaticRetryAcrossADayCloseKeepsTheBatchInOrder(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	tomorrow := cluster.chain.GetTime().Add(24 * time.Hour)
	member := cluster.openPaymentClient(cluster.startAnswerLosingProxy(func() { cluster.chain.SetTime(tomorrow) }))
	transfers := []payment.Transfer{newTransfer("first"), newTransfer("second")}
	transfers[0].Date = payment.GetDate(tomorrow)
	for _, expected := range []payment.Reason{payment.ReasonFutureDate, payment.ReasonNone} {
		outcomes, err := member.PayBatch(t.Context(), transfers)
		require.NoError(t, err)
		require.Equal(t, outcomes[0].Reason, expected)
		require.Equal(t, outcomes[1].Status, payment.StatusSettled)
	}
}

func TestAutomaticRetryAfterTheArrivalOfAnOriginalKeepsTheBatchInOrder(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	sender := cluster.startGateway(1)
	sender.requireSettled(newIncomingPayment("early", 1))
	member := cluster.openPaymentClient(cluster.startAnswerLosingProxy(func() { sender.requireSettled(newIncomingPayment("late", 1)) }))
	for _, expected := range []payment.Reason{payment.ReasonUnknownOriginal, payment.ReasonNone} {
		outcomes, err := member.ReturnBatch(t.Context(), []payment.Return{
			{ID: "first", Amount: 1, Original: payment.Selector{ID: "late"}}, {ID: "second", Amount: 1, Original: payment.Selector{ID: "early"}},
		})
		require.NoError(t, err)
		require.Equal(t, outcomes[0].Reason, expected)
		require.Equal(t, outcomes[1].Status, payment.StatusSettled)
	}
}

func TestPinnedBatchReturnsItsOwnEarlierRow(t *testing.T) {
	outcomes, err := newScriptedCluster(t).startPayer().client.SubmitBatch(t.Context(), []api.Payment{
		{ID: "own", Debtor: getAccountID(0), Creditor: getAccountID(replicaCount), Amount: "1"}, newReturn("settled", "1", api.Original{ID: "own"}),
		newReturn("refused", "1", api.Original{ID: "absent"}),
	})
	require.NoError(t, err)
	require.Equal(t, formatReasons(outcomes), "settled settled unknown_original")
	require.Equal(t, outcomes[0].Repeated, false)
}

func TestAutomaticRetryAfterTheExpiryOfAnIDKeepsTheBatchInOrder(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer().requireSettled(cluster.newDatedRow("first", "7", 0))
	member := cluster.openPaymentClient(cluster.startAnswerLosingProxy(func() { cluster.advanceDays(windowDays + 1) }))
	outcomes, err := member.PayBatch(t.Context(), []payment.Transfer{newTransfer("first"), newTransfer("second")})
	require.NoError(t, err)
	require.Equal(t, outcomes[0].Reason, payment.ReasonDuplicateID)
}

func TestAutomaticRetryAfterTheExpiryOfAnAmbiguousOriginalKeepsTheBatchInOrder(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	cluster.startGateway(1).requireSettled(newIncomingPayment("shared", 1))
	cluster.advanceDays(windowDays)
	sender := cluster.startGateway(2)
	sender.requireSettled(newIncomingPayment("unique", 2))
	sender.requireSettled(newIncomingPayment("shared", 2))
	payer.requireOutcomes("ambiguous_original", newReturn("control", "1", api.Original{ID: "shared"}))
	member := cluster.openPaymentClient(cluster.startAnswerLosingProxy(func() { cluster.advanceDays(1) }))
	outcomes, err := member.ReturnBatch(t.Context(), []payment.Return{
		{ID: "first", Amount: 1, Original: payment.Selector{ID: "shared"}}, {ID: "second", Amount: 1, Original: payment.Selector{ID: "unique"}},
	})
	require.NoError(t, err)
	require.Equal(t, outcomes[1].Status, payment.StatusSettled)
	require.Equal(t, outcomes[0].Reason, payment.ReasonAmbiguousOriginal)
}

func TestRetryAfterACloseDoesNotShareAnEarlierFutureDate(t *testing.T) {
	for name, action := range map[string]delivery{"executed": executeWithoutReply, "withheld": withhold} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer, row := cluster.startPayer(), cluster.newDatedRow("p", "1", 1)
			var hasSentRecord atomic.Bool
			cluster.setScript(func(request *protocol.Request) delivery {
				if !hasInstruction(request, payment.KindRefusal) {
					return executeAndReply
				}
				hasSentRecord.Store(true)
				return action
			})
			for _, dayCount := range []int{1, 0} {
				payer.requireError(http.MethodPost, "/v1/payments?timeout_ms=300", row, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
				require.WaitUntil(t, time.Minute, "the refusal is sent", hasSentRecord.Load)
				cluster.advanceDays(dayCount)
			}
			responses := make(chan []api.Outcome, 1)
			go func() {
				defer close(responses)
				responses <- payer.submitPlainBatch(newPayment("other", "1"), row)
			}()
			cluster.setScript(nil)
			cluster.replayRequests()
			outcomes := <-responses
			require.Equal(t, formatReasons(outcomes), "settled settled")
			require.Equal(t, outcomes[1].Repeated, false)
			cluster.requireTotalPaid(200)
		})
	}
}

func TestRetriesWithAlternatingBusinessDaysAddBoundedBacklog(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, row := cluster.startPayer(), cluster.newDatedRow("p", "1", 0)
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	for _, dayOffset := range []int{0, -1, 0, -1, 0, -2} {
		request := payer.newRequest(http.MethodPost, "/v1/payment-batches?timeout_ms=200", api.Batch{Payments: []api.Payment{row}})
		request.Header.Set(api.BusinessDayHeader, cluster.newDatedRow("p", "1", dayOffset).Date)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.WaitUntil(t, time.Minute, "the payment is unresolved", func() bool { return payer.getStatus().UnresolvedCount > 0 })
		require.Equal(t, response.StatusCode, http.StatusGatewayTimeout)
	}
	require.Equal(t, payer.getStatus().UnresolvedCount, 1)
}
