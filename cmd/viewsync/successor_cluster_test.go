package main

import (
	"path/filepath"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestSuccessorClusterKeepsAccountStatuses(t *testing.T) {
	previous := startGovernedCluster(t, 0)
	previous.runCommand(0, "accounts block --only-debits "+payment.GenerateAccount(0, 4).ID)
	previous.runCommand(0, "accounts open former")
	previous.runCommand(0, "accounts close former")
	exported := previous.runCommand(0, "export accounts")
	require.NoError(t, previous.Stop(previous.ListIDs()...))
	require.Equal(t, previous.runCommand(0, "export accounts --offline"), exported)

	root := filepath.Join(t.TempDir(), "successor")
	requireFailure(t, "is closed, but the balance is 1", "init", "--dir", root, "--accounts", writeTemporaryFile(t, "account,member,balance,status\na,0,1,closed\n"))
	requireSuccess(t, "init", "--dir", root, "--accounts", writeTemporaryFile(t, exported), "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	command, err := getOwnReplicaCommand()
	require.NoError(t, err)
	successor := governedCluster{openCluster(t, root, command), t}
	startAllReplicas(t, successor.Cluster)
	require.Equal(t, successor.runCommand(0, "export accounts"), exported)
	requireContains(t, successor.submitPayment(0, "debit", 0, 1), "account_blocked")
	requireContains(t, successor.submitPayment(1, "credit", 1, 0), "settled")
	requireFailure(t, "account_closed", successor.getArguments(0, "accounts unblock former")...)
}
