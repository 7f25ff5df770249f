package main

import (
	"fmt"
	"testing"

	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func TestRestartedReplicaReportsARecoveryRiskUntilItsGatewayHasProbedItsHistory(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 4), newTestContext(t)
	waitForRisk := func(expected string) {
		_, err := cluster.WaitUntil(ctx, []int{0}, func(samples []localcluster.Sample) error {
			if sample := &samples[0]; sample.Err != nil || sample.GatewayRecoveryRisk != expected {
				return fmt.Errorf("%s; its gateway's recovery risk is %q, expected %q", sample, sample.GatewayRecoveryRisk, expected)
			}
			return nil
		})
		require.NoError(t, err)
	}
	cluster.Kill(cluster.ListIDs()...)
	require.NoError(t, cluster.Start(0))
	waitForRisk(checkpoint.ErrRecoveryUnchecked.Error())
	require.NoError(t, cluster.Start(1, 2, 3))
	waitForRisk("")
}

func TestOfflineHistoryOfAGatewayForbidsOnlyADiskReplacement(t *testing.T) {
	status := &localcluster.Status{}
	status.History.IsRedundant = true
	status.History.Archived.IsRedundant = true
	status.Problems = []health.Problem{{Name: "gateway_recovery_slow"}}
	report := statusReport{rows: []statusRow{{Status: status}}, observer: status}
	require.NoError(t, report.checkDiskReplacement())

	status.GatewayRecoveryRisk = "block 23 is offline"
	require.ErrorContains(t, report.checkDiskReplacement(), "replica 0: block 23 is offline")
	require.NoError(t, report.checkRemoval())
}
