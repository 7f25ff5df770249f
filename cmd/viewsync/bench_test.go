package main

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

func TestRealisticLoadAgreesWithTheChecker(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	requireSuccess(t, "init", "--dir", directory, "--realistic-accounts", "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	command, err := getOwnReplicaCommand()
	require.NoError(t, err)
	cluster, err := localcluster.Open(directory, localcluster.Options{Command: command})
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	requireSuccess(t, "bench", "--dir", directory, "--rate", "10000", "--duration", "1s")
	_, err = cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)

	path, rejectedCount := config.GetReplicaPath(directory, 0), 0
	for _, row := range parseRows(t, requireSuccess(t, "export", "payments", "--dir", path), paymentHeader) {
		if row[7] == payment.StatusRejected {
			rejectedCount++
		}
	}
	if rejectedCount < 400 || rejectedCount > 700 {
		t.Errorf("%d of 10000 payments were rejected, expected about 500", rejectedCount)
	}
	checkWithIndependentLedger(t, cluster, 1, 2, 3)
}

func TestInstantLoadIsDecidedAndLeavesNoReservation(t *testing.T) {
	c := startGovernedCluster(t, 0)
	output := requireSuccess(t, "bench", "--dir", c.Directory, "--gateways", "--instant", "--request-size", "1", "--rate", "100", "--duration", "1s", "--json")
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, result.Saved, 100)
	require.Equal(t, result.Reserved > result.Undecided+result.TimedOut, true)
	for member := range 4 {
		requireContains(t, c.runCommand(member, "position"), `"reserved": "0.00"`, `"acceptance_mode": "automatic"`)
	}
}
