package main

import (
	"os/exec"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// W3007: the standby could not decode the record, and responded with 200 and the body null.
func TestReleasedStandbyIsRefusedAfterTheActivation(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	c.killGateway()
	upgraded := startGatewayProcess(t, c.Cluster).client
	_, err := submitByHTTP(ctx, upgraded, "version-4")
	require.NoError(t, err)
	startProcess(t, exec.CommandContext(t.Context(), c.release, c.getArguments(0, "gateway")...))
	standby := openGatewayClient(t, c.Cluster, 0)
	var found api.OrderedPayment
	require.NoError(t, standby.SendWithRetries(ctx, api.NewLookupByID("version-4", &found)))
	require.Equal(t, found.Status, payment.StatusSettled)

	for range 4 {
		c.upgradeNextReplica()
	}
	_, err = submitByHTTP(ctx, upgraded, "version-5")
	require.NoError(t, err)
	lookup := api.NewLookupByID("version-5", &found)
	lookup.SetParameter("timeout_ms", "1000")
	require.Equal(t, api.HasCode(standby.Send(ctx, lookup), api.CodeUnavailable), true)
}
