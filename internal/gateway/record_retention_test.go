package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestMemberWithOnlyDatedPaymentsRebuildsItsOutboxFromTheDuplicateWindow(t *testing.T) {
	for name, sendRequest := range map[string]func(*scriptedCluster, *caller){
		"lookup": func(_ *scriptedCluster, payer *caller) { payer.requireNotFound("/v1/payments/absent") },
		"future date": func(cluster *scriptedCluster, payer *caller) {
			payer.submitPayment(cluster.newDatedRow("early", "1", 1), http.StatusConflict)
		},
		"status change": func(_ *scriptedCluster, payer *caller) {
			callEndpoint[api.Account](payer, http.MethodPut, "/v1/accounts/"+getAccountID(replicaCount)+"/status", api.AccountStatusRequest{Status: "blocked"}, http.StatusOK)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer := cluster.startPayer()
			sendRequest(cluster, payer)
			payer.stop()
			cluster.advanceDays(2 * windowDays)
			for index := range cluster.firstStored {
				cluster.firstStored[index].Store(uint64(cluster.chain.GetLastSequence()) + 1)
			}
			cluster.advanceDays(windowDays + 1)
			cluster.removeOutbox()
			payer = cluster.startGateway(0)
			require.NoError(t, payer.client.Call(t.Context(), http.MethodGet, "/readyz?timeout_ms=10000", nil, nil))
		})
	}
}
