package main

import (
	"os/exec"
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestReleasedStandbyPassesNoNewUncleanID(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	c.killGateway()
	upgraded := startGatewayProcess(t, c.Cluster)
	_, err := submitByHTTP(ctx, upgraded.client, "saved")
	require.NoError(t, err)
	startProcess(t, exec.CommandContext(t.Context(), c.release, c.getArguments(0, "gateway")...))
	standby := openGatewayClient(t, c.Cluster, 0)

	repeat, err := submitByHTTP(ctx, standby, "saved")
	require.NoError(t, err)
	require.Equal(t, repeat.Repeated, true)
	_, err = submitByHTTP(ctx, standby, "new ")
	knownbug.ExpectFailure(t, "W1105", func(t testing.TB) { require.ErrorContains(t, err, "trailing spaces") })
}
