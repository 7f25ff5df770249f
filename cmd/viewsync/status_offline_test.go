package main

import (
	"testing"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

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
