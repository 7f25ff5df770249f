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
