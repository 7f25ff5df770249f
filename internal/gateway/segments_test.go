package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestBatchOfReturnsKeepsItsProgressWhenALaterOriginalIsSlow(t *testing.T) {
	const returnCount = 1000
	cluster := newScriptedCluster(t)
	cluster.directories[1].Settings.Gateway.DeferIncomingIndex = true
	payer := cluster.startPayer()
	fast, slow := selectPosition(payer.requireSettled(newPayment("fast", "10"))), selectPosition(payer.requireSettled(newPayment("slow", "1")))
	var rows []api.Payment
	for number := range returnCount {
		rows = append(rows, api.Payment{ID: fmt.Sprint("r", number), Purpose: "return", Amount: "0.01", Original: &fast})
	}
	rows = append(rows, api.Payment{ID: "last", Purpose: "return", Amount: "1", Original: &slow})
	cluster.missingSequence.Store(uint64(slow.Sequence))
	payee := cluster.startGateway(1)
	payee.waitUntilReady()
	payee.requireError(http.MethodPost, "/v1/payment-batches?timeout_ms=5000", api.Batch{Payments: rows}, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
	cluster.missingSequence.Store(0)
	outcomes := payee.submitPlainBatch(rows...)
	require.Equal(t, [2]bool{outcomes[returnCount-1].Repeated, outcomes[returnCount].Repeated}, [2]bool{true, false})
	cluster.requireTotalPaid(0)
}

func TestRecordOfAnEarlierSegmentDoesNotMakeItsOwnBatchStale(t *testing.T) {
	cluster := newScriptedCluster(t)
	outcomes := cluster.startPayer().submitPlainBatch(
		cluster.newDatedRow("p", "1", 1), newOwnPayment("own"), newReturn("r", "1", api.Original{ID: "own"}), newPayment("p", "1"),
	)
	require.Equal(t, formatReasons(outcomes), "future_date settled settled settled")
}

func TestLookupOfALaterSegmentPrecedesOrFollowsTheWholeBatch(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	rows := []api.Payment{newOwnPayment("own"), newReturn("r", "1", api.Original{ID: "own"}), newPayment("last", "1")}
	payer.requireNotFound("/v1/payments/last")
	payer.requireRedirect("/v1/payment-batches", api.Batch{Payments: rows})
	payer.requireNotFound("/v1/payments/own?fence=false")
	cluster.treatPayments(withhold)
	responses := make(chan []api.Outcome, 1)
	go func() {
		defer close(responses)
		responses <- payer.submitPlainBatch(rows...)
	}()
	cluster.waitForRequests(1)
	callEndpoint[api.Outcome](payer, http.MethodGet, "/v1/payments/last", nil, http.StatusAccepted)
	cluster.setScript(nil)
	cluster.releaseWithheld()
	outcomes := <-responses
	require.Equal(t, formatReasons(outcomes), "settled settled settled")
	require.Equal(t, outcomes[0].Repeated, false)
}
