package main

import (
	"net/http"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestOnlyARemovedParticipantIsToldToStopRetrying(t *testing.T) {
	c := startGovernedCluster(t, 0)
	removed, suspended, _ := c.admitParticipants()
	openGateway := func(p *testParticipant) *api.Client {
		_, gateway, err := (&gatewayOptions{directoryPath: p.path}).openGateway()
		require.NoError(t, err)
		t.Cleanup(gateway.Close)
		return gateway
	}
	isToldOfRemoval := func(gateway *api.Client, debtor string) bool {
		submitted := api.Payment{ID: "after", Debtor: debtor, Creditor: payment.GenerateAccount(0, 4).ID, Amount: "1.00"}
		err := gateway.Call(t.Context(), http.MethodPost, "/v1/payments?timeout_ms=1000", submitted, nil)
		return api.HasCode(err, api.CodeMemberRemoved)
	}
	removedGateway, suspendedGateway := openGateway(removed), openGateway(suspended)
	c.decideProposal("suspend 1025", 0, 1, 2)
	c.decideProposal("remove 1024", 0, 1, 2)
	require.WaitUntil(t, testTimeout, "the gateway responds with 410", func() bool { return isToldOfRemoval(removedGateway, removed.account) })

	require.WaitUntil(t, testTimeout, "the suspended gateway reports its refused key", func() bool {
		var status gatewayStatus
		require.NoError(t, suspendedGateway.Call(t.Context(), http.MethodGet, "/v1/status", nil, &status))
		return slices.ContainsFunc(status.Problems, func(problem health.Problem) bool { return problem.Name == "gateway_key_refused" })
	})
	require.Equal(t, isToldOfRemoval(suspendedGateway, suspended.account), false)

	removed.kill()
	result := runViewsync(t, removed.getArguments("gateway")...)
	require.Equal(t, result.exitCode, exitCodePermanent)
	requireContains(t, result.stderr, "the member has left the cluster")
}
