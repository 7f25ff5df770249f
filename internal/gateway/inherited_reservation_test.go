package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestGatewayReleasesAnInheritedReservation(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	reserved := newInstantPayment("p", 5*time.Second)
	payer.startPayment(api.NewPaymentRequest, reserved)
	require.WaitUntil(t, time.Minute, "the payment is reserved", func() bool { return payee.getPosition().IncomingReservedCount == 1 })
	payer.stop()
	payee.stop()
	cluster.reassignAccounts(protocol.MaxVersion)

	successor := cluster.startSuccessor()
	cluster.waitUntilNoReservationIsLeft(successor)
	require.Equal(t, callEndpoint[api.Account](successor, http.MethodGet, api.GetAccountPath(getAccountID(0)), nil, http.StatusOK).Reserved, "")
	require.Equal(t, successor.listPayments()[0].Reason, "expired")
	resent := callEndpoint[api.BatchOutcome](successor, http.MethodPost, "/v1/payment-batches", api.Batch{Payments: []api.Payment{reserved}}, http.StatusOK)
	knownbug.ExpectFailure(t, "M3765", func(t testing.TB) { require.Equal(t, resent.Outcomes[0].Reason, "expired") })
}
