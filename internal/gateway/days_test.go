package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestBusinessDayIgnoresAWeakQuorumOfStaleReplicas(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	readCloseTime := func() int64 {
		return callEndpoint[api.CurrentDay](gateway, http.MethodGet, "/v1/business-day", nil, http.StatusOK).CloseTime.UnixNano()
	}
	expected := readCloseTime()
	staleDay := cluster.ledger.GetDay(payment.CurrentDay)
	require.Equal(t, staleDay.CloseTime, expected)
	staleDay.CloseTime -= 1e9
	cluster.staleOpenDay.Store(&query.StateAnswer{Data: staleDay.AppendSummary(nil)})
	for range 2 * replicaCount {
		require.Equal(t, readCloseTime(), expected)
	}
}
