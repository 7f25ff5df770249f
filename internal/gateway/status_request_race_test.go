package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// The request has found no payment by its UETR, and the payment executes before the search by TxId ends.
func TestStatusRequestFindsAPaymentThatExecutesBetweenItsSearches(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	payer.requireSettled(newPayment("before", "1"))
	fences := map[protocol.Hash]bool{}
	cluster.setScript(func(request *protocol.Request) delivery {
		if hasInstruction(request, payment.KindRefusal) {
			fences[request.Digest] = true
		}
		if len(fences) == 2 {
			return withhold
		}
		return executeAndReply
	})
	reports := make(chan string, 1)
	go func() {
		defer close(reports)
		request := formatStatusRequestOf("json", transactionElement+formatElement(isoUETR, "OrgnlUETR"))
		response := payer.sendRequest(http.MethodPost, api.ISO20022Path, request)
		defer response.Body.Close()
		reports <- summarizeReport(t, payer.readValidResponse(response))
	}()
	require.WaitUntil(t, time.Minute, "the second lookup record has arrived", func() bool { return cluster.countRequests(payment.KindRefusal) >= 2 })
	submitted := newPaymentOfTransaction("json", "1")
	submitted.UETR = isoUETR
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
	cluster.waitForRequests(2)
	cluster.setScript(nil)
	cluster.releaseWithheld()
	require.Equal(t, waitForOutcome().Status, payment.StatusSettled)
	require.Equal(t, <-reports, "tx ACSC")
}
