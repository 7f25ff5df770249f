package gateway

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPayeeStreamWithReadOwnOmitsAnExpiredReservation(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	require.Equal(t, payer.startPayment(api.NewPaymentRequest, newInstantPayment("expires", 2*time.Second))().Reason, "expired")
	payer.requireSettled(newPayment("settles", "1"))
	listIDs := func(reader *caller) (ids string) {
		for _, ordered := range reader.listPayments() {
			ids += ordered.ID + " "
		}
		return ids
	}
	require.Equal(t, listIDs(payee.newScopedCaller(access.ScopeReadOwn)), "settles ")
	require.Equal(t, listIDs(payer.newScopedCaller(access.ScopeReadOwn)), "expires settles ")
	require.Equal(t, listIDs(payee), "expires settles ")
}
