package main

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestCleanStopStoresEveryExecutedBlock(t *testing.T) {
	t.Parallel()
	// With this status interval, a tick seldom writes the commit before the stop.
	options := newTestInitOptions(4)
	options.Protocol.BaseTimeout.Duration, options.Protocol.StatusInterval.Duration = 4*time.Second, 2*time.Second
	ctx, cluster := newTestContext(t), startClusterWithoutGateways(t, options, 0, 1, 2, 3)
	_, err := cluster.WaitForAgreement(ctx)
	require.NoError(t, err)
	executeWithoutResending(ctx, t, cluster, 1)
	require.NoError(t, cluster.Stop(0))
	require.Equal(t, verifyFromFirstBlock(t, config.GetReplicaPath(cluster.Directory, 0)).InstructionCount, 1)
}
