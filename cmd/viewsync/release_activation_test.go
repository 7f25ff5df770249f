package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var versionLimitFlags = []string{"--max-protocol-version", "4"}

func (c governedCluster) waitForProtocolVersion(version protocol.Version) {
	require.WaitUntil(c.t, testTimeout, fmt.Sprint("protocol version ", version, " is in force"), func() bool {
		status, err := c.WaitForAgreement(newTestContext(c.t))
		return err == nil && status.ProtocolVersion == int(version)
	})
}

// The released gateway is paying when the new version activates, and its standby of this build has the load.
func TestReleasedGatewayIsRefusedOnceTheNewVersionIsActive(t *testing.T) {
	c := startReleasedCluster(t)
	c.killGateway()
	logPath := filepath.Join(t.TempDir(), "gateway.log")
	c.killGateway = startProcess(t, exec.CommandContext(t.Context(), "sh", "-c", `exec "$0" gateway --dir "$1" 2>"$2"`, c.release, c.getPath(0), logPath))
	for range 3 {
		c.upgradeNextReplica()
	}
	firstRow := fmt.Sprintf("id,debtor,creditor,amount\n0,%s,%s,0.01\n", payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID)
	requireContains(t, c.runRelease(0, "submit "+writeTemporaryFile(t, firstRow)), "0,settled,")
	load := startRepeatingLoad(newTestContext(t), t, c.Cluster, startGatewayProcess(t, c.Cluster))
	load.waitForProgress()
	c.upgradeNextReplica()
	load.waitForProgress()
	load.requireExactlyOnce(c.Cluster)

	require.WaitUntil(t, testTimeout, "the gateway logs its refusal", func() bool {
		logged, err := os.ReadFile(logPath)
		require.NoError(t, err)
		return strings.Contains(string(logged), "this program is viewsync v0.4.0, expected v0.5.0 or later")
	})
	status := requireSuccess(t, "status", "--dir", c.Directory)
	requireContains(t, status, "Replica 0 has the warning problem client_outdated", "is viewsync v0.4.0")
	require.Equal(t, strings.Count(status, "problem client_outdated"), 1)
}

func TestReleasedBuildResumesAfterAnUpgradeWithAVersionLimit(t *testing.T) {
	const member = 1
	c := startReleasedCluster(t)
	settings := fmt.Sprintf("[gateway]\ncheckpoint_directory = %q\ncheckpoint_interval = '1s'\n", t.TempDir())
	require.NoError(t, os.WriteFile(c.getPath(member, config.SettingsFileName), []byte(settings), 0o600))
	account := payment.GenerateAccount(member, 4).ID
	newSubmitCommand := func(id string) string {
		return "submit " + writeTemporaryFile(t, fmt.Sprintf("id,debtor,creditor,amount\n%s,%s,%s,1.00\n", id, account, payment.GenerateAccount(2, 4).ID))
	}
	const returnCommand = "return --id r --original-id upgraded --payer 1 0.60"
	c.runRelease(member, newSubmitCommand("released"))

	for _, id := range c.ListIDs() {
		c.restartReplica(id, true, versionLimitFlags...)
	}
	c.runCommand(member, "keys rotate")
	requireContains(t, c.runCommand(member, newSubmitCommand("upgraded")), "upgraded,settled,")
	requireContains(t, c.runCommand(2, returnCommand), "settled")
	c.runCommand(member, "accounts block "+account)
	c.runCommand(member, "accounts unblock "+account)
	_, gateway, err := (&gatewayOptions{directoryPath: c.getPath(member)}).openGateway()
	require.NoError(t, err)
	defer gateway.Close()
	refusal, _ := errors.AsType[*api.Error](gateway.Call(t.Context(), http.MethodGet, "/v1/payments/absent", nil, &api.Outcome{}))
	require.Equal(t, refusal.HTTPStatus, http.StatusNotFound)
	cancelled := api.Payment{ID: "cancelled", Debtor: account, Creditor: payment.GenerateAccount(2, 4).ID, Amount: "1.00"}
	require.NoError(t, gateway.SendWithRetries(newTestContext(t), api.NewCancellationRequest(&cancelled, &api.Outcome{})))
	c.runCommand(member, "archive")
	require.WaitUntil(t, testTimeout, "a checkpoint is committed", func() bool { return c.hasCheckpoint(member) })
	requireContains(t, c.runCommand(member, "status"), "protocol version 4.", "protocol versions up to 4): replicas 0, 1, 2, 3.")
	statement := c.runCommand(member, "statement --date current")

	for _, id := range c.ListIDs() {
		c.restartReplica(id, false)
	}
	// This build's statement has further columns after those of the release.
	requireStoredColumns(t, statement, writeTemporaryFile(t, c.runRelease(member, "statement --date current")))
	requireContains(t, c.runRelease(member, newSubmitCommand("absent")), "absent,settled,", ",false\n")
	requireRepeats := func(runCommand func(member int, line string) string) {
		t.Helper()
		for _, id := range []string{"released", "upgraded", "absent"} {
			requireContains(t, runCommand(member, newSubmitCommand(id)), id+",settled,", ",true\n")
		}
		requireContains(t, runCommand(2, returnCommand), "settled", "true")
		requireContains(t, runCommand(member, newSubmitCommand(cancelled.ID)), "cancelled,rejected,")
	}
	requireRepeats(c.runRelease)
	c.runRelease(member, "archive")
	// The released build audits the log, and restores its outbox from the checkpoint.
	require.NoError(t, c.Stop(member))
	c.runRelease(member, "verify")
	require.NoError(t, os.RemoveAll(c.getPath(member, "data", "gateway")))
	require.NoError(t, c.Start(member))
	c.waitForVoters(c.ListIDs()...)
	requireRepeats(c.runRelease)

	for range 4 {
		c.upgradeNextReplica()
	}
	requireRepeats(c.runCommand)
}

func TestReleasedClusterVotesForTheNewVersionDespiteOneVersionLimit(t *testing.T) {
	c := startReleasedCluster(t)
	requireFailure(t, "expected a number from 4 to", c.getArguments(3, "replica --max-protocol-version 3")...)
	for range 3 {
		c.upgradeNextReplica()
	}
	c.restartReplica(3, true, versionLimitFlags...)
	requireContains(t, c.submitPayment(3, "before", 3, 0), "settled")
	requireContains(t, c.runCommand(1, "status"), "protocol version 4.", "protocol versions up to 4): replicas 3.")
	c.decideProposal("parameter protocol_version 5", 0, 1, 2)
	c.waitForProtocolVersion(protocol.Version5)
	c.Kill(0) // The next epoch needs the approval of replica 3.
	c.runCommand(3, "keys rotate")
	requireContains(t, c.submitPayment(3, "after", 3, 0), "settled")
}
