package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// The scenario ci-upgrade covers the replicas. Here member 0 keeps its released gateway, also under the new version.
func TestReleasedGatewaysAndCommandsWorkThroughAnUpgrade(t *testing.T) {
	release := os.Getenv("VIEWSYNC_RELEASE_BINARY")
	if release == "" {
		t.Skip("VIEWSYNC_RELEASE_BINARY is not set; see scripts/build-commit")
	}
	t.Parallel()
	root := filepath.Join(t.TempDir(), "cluster")
	runProgram(t, release, "init", "--dir", root, "--account-count=100", "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	ownCommand, err := getOwnReplicaCommand()
	require.NoError(t, err)
	upgradedCount := 0
	c := governedCluster{openCluster(t, root, func(id int, directory string) []string {
		if id < upgradedCount {
			return ownCommand(id, directory)
		}
		return localcluster.NewReplicaCommand(release)(id, directory)
	}), t}
	runRelease := func(member int, line string) string { return runProgram(t, release, c.getArguments(member, line)...) }
	require.NoError(t, os.WriteFile(c.getPath(0, config.SettingsFileName), []byte("[gateway]\ndisabled = true\n"), 0o600))
	startAllReplicas(t, c.Cluster)
	startProcess(t, exec.CommandContext(t.Context(), release, c.getArguments(0, "gateway")...))

	// Each call sends a new payment of each member with the released command, and all so far with this build's.
	rows := make([]string, 4)
	payAndRepeat := func(id string) {
		for member := range rows {
			rows[member] += fmt.Sprintf("%s,%s,%s,1.00\n", id, payment.GenerateAccount(member, 4).ID, payment.GenerateAccount(member+1, 4).ID)
			submit, rowCount := "submit "+writeTemporaryFile(t, "id,debtor,creditor,amount\n"+rows[member]), strings.Count(rows[member], "\n")
			output := runRelease(member, submit)
			requireContains(t, output, id+",settled,")
			require.Equal(t, strings.Count(output, ",true\n"), rowCount-1)
			require.Equal(t, strings.Count(c.runCommand(member, submit), ",true\n"), rowCount)
		}
	}
	joiner := filepath.Join(t.TempDir(), "joiner")
	requireSuccess(t, "setup", "keys", "--dir", joiner, "--name", "Auditor", "--host", config.LoopbackHost, "--base-port", strconv.Itoa(reserveBasePort(t, 1)))
	for id := range 4 {
		if payAndRepeat(fmt.Sprint("before-", id)); id == 2 {
			proposal := "members propose add-observer " + filepath.Join(joiner, config.DescriptorFileName)
			runRelease(3, proposal)
			c.runCommand(0, proposal)
			requireContains(t, runRelease(2, proposal), "The proposal is in force")
		}
		upgradedCount++
		require.NoError(t, c.Stop(id))
		require.NoError(t, c.Start(id))
		c.waitForVoters(0, 1, 2, 3)
	}
	require.WaitUntil(t, testTimeout, "the highest protocol version is in force", func() bool {
		status, err := c.WaitForAgreement(newTestContext(t))
		return err == nil && status.ProtocolVersion == int(protocol.MaxVersion)
	})
	payAndRepeat("after")
}
