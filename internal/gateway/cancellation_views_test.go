package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestStreamAndReceiptShowACancellationAndNoRefusal(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer := cluster.startPayer()
		payer.requireNotFound("/v1/payments/p")
		payer.cancelPayment(cluster.newDatedRow("p", "12.50", 1), http.StatusConflict, "future_date")
		payer.cancelPayment(newPayment("p", "12.50"), http.StatusOK, "cancelled")

		page := callEndpoint[api.StreamPage](payer, http.MethodGet, "/v1/stream/page", nil, http.StatusOK)
		require.Equal(t, len(page.Payments), 1)
		issued := callEndpoint[receipt.Receipt](payer, http.MethodGet, "/v1/payments/p/receipt", nil, http.StatusOK)
		_, err := issued.Verify(cluster.directories[0].Cluster.GetEpochs(), payment.Currency{Code: "EUR", Exponent: 2})
		require.NoError(t, err)
		for _, shown := range []*api.OrderedPayment{page.Payments[0], &issued.Payment} {
			require.Equal(t, shown.ID+" "+shown.Amount+" "+shown.Status+" "+shown.Reason, "p 12.50 rejected cancelled")
		}
		incomingIDs, _ := cluster.startGateway(1).readStream("incoming=true")
		require.Equal(t, incomingIDs, "")
	})
}
