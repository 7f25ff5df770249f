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

// releasedCluster begins as a cluster of an earlier release. The gateway of member 0 is a process of its own.
type releasedCluster struct {
	governedCluster
	release string
	// upgradedFlags has an entry for each replica that runs this build, with its further flags.
	upgradedFlags map[int][]string
	killGateway   func()
}

// startReleasedCluster starts a cluster of v0.4.0, the oldest release that runs beside this build.
func startReleasedCluster(t *testing.T) *releasedCluster {
	return startClusterOfRelease(t, "VIEWSYNC_RELEASE_BINARY")
}

// startClusterOfRelease starts a cluster of the executable whose path is in the environment variable variableName.
func startClusterOfRelease(t *testing.T, variableName string) *releasedCluster {
	c := &releasedCluster{release: os.Getenv(variableName), upgradedFlags: map[int][]string{}}
	if c.release == "" {
		t.Skip(variableName + " is not set; see scripts/build-commit")
	}
	t.Parallel()
	root := filepath.Join(t.TempDir(), "cluster")
	runProgram(t, c.release, "init", "--dir", root, "--account-count=100", "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	ownCommand, err := getOwnReplicaCommand()
	require.NoError(t, err)
	c.governedCluster = governedCluster{openCluster(t, root, func(id int, directory string) []string {
		if flags, isUpgraded := c.upgradedFlags[id]; isUpgraded {
			return append(ownCommand(id, directory), flags...)
		}
		return localcluster.NewReplicaCommand(c.release)(id, directory)
	}), t}
	require.NoError(t, os.WriteFile(c.getPath(0, config.SettingsFileName), []byte("[gateway]\ndisabled = true\n"), 0o600))
	startAllReplicas(t, c.Cluster)
	c.killGateway = startProcess(t, exec.CommandContext(t.Context(), c.release, c.getArguments(0, "gateway")...))
	return c
}

func (c *releasedCluster) runRelease(member int, line string) string {
	return runProgram(c.t, c.release, c.getArguments(member, line)...)
}

// restartReplica runs this build with flags if isUpgraded, and otherwise the release.
func (c *releasedCluster) restartReplica(id int, isUpgraded bool, flags ...string) {
	require.NoError(c.t, c.Stop(id))
	delete(c.upgradedFlags, id)
	if isUpgraded {
		c.upgradedFlags[id] = flags
	}
	require.NoError(c.t, c.Start(id))
	c.waitForVoters(0, 1, 2, 3)
}

// upgradeNextReplica also waits, after the last one, for the highest protocol version.
func (c *releasedCluster) upgradeNextReplica() {
	c.restartReplica(len(c.upgradedFlags), true)
	if len(c.upgradedFlags) == 4 {
		c.waitForProtocolVersion(protocol.MaxVersion)
	}
}

// upgradeGateway replaces the gateway process of member 0 by this build.
func (c *releasedCluster) upgradeGateway() {
	c.killGateway()
	c.killGateway = startProcess(c.t, newViewsyncCommand(c.t, c.getArguments(0, "gateway")...))
}

// The scenario ci-upgrade covers the replicas. Here member 0 keeps its released gateway until the last replica is upgraded.
func TestReleasedGatewaysAndCommandsWorkThroughAnUpgrade(t *testing.T) {
	c := startReleasedCluster(t)
	// Each call sends a new payment of each member with the released command, and all so far with this build's.
	rows := make([]string, 4)
	payAndRepeat := func(id string) {
		for member := range rows {
			rows[member] += fmt.Sprintf("%s,%s,%s,1.00\n", id, payment.GenerateAccount(member, 4).ID, payment.GenerateAccount(member+1, 4).ID)
			submit, rowCount := "submit "+writeTemporaryFile(t, "id,debtor,creditor,amount\n"+rows[member]), strings.Count(rows[member], "\n")
			output := c.runRelease(member, submit)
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
			c.runRelease(3, proposal)
			c.runCommand(0, proposal)
			requireContains(t, c.runRelease(2, proposal), "The proposal is in force")
		}
		c.upgradeNextReplica()
	}
	c.upgradeGateway()
	payAndRepeat("after")
}

// A gateway of this build is first a standby of the released one, and then replaces it.
func TestReleasedReturnsRepeatAndCountThroughAnUpgrade(t *testing.T) {
	c := startReleasedCluster(t)
	requireContains(t, c.submitPayment(1, "p", 1, 0), "settled")
	newSubmitCommand := func(messageID string) string {
		const transaction = `<TxInf><OrgnlTxId>p</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">0.15</RtrdIntrBkSttlmAmt></TxInf>`
		return "submit " + writeTemporaryFile(t, "<PmtRtr><GrpHdr><MsgId>"+messageID+"</MsgId><NbOfTxs>2</NbOfTxs></GrpHdr>"+transaction+transaction+"</PmtRtr>")
	}
	requireOutcomes := func(output string, expectedSettledCount, expectedRepeatedCount int) {
		t.Helper()
		require.Equal(t, [2]int{strings.Count(output, ",settled,"), strings.Count(output, ",true")}, [2]int{expectedSettledCount, expectedRepeatedCount})
	}
	released, forwarded, mixed := newSubmitCommand("a"), newSubmitCommand("b"), newSubmitCommand("c")
	requireOutcomes(c.runRelease(0, released), 2, 0)
	standby := startGatewayProcess(t, c.Cluster)
	requireOutcomes(c.runCommand(0, forwarded+" --gateway "+standby.url), 2, 0)
	requireOutcomes(c.runRelease(0, forwarded), 2, 2)
	for range 3 {
		c.upgradeNextReplica()
	}
	requireOutcomes(c.runCommand(0, mixed+" --gateway "+standby.url), 2, 0)
	requireOutcomes(c.runRelease(0, mixed), 2, 2)
	receiptPath := writeTemporaryFile(t, c.runCommand(0, "receipt get c/1 --gateway "+standby.url))
	runProgram(t, c.release, "receipt", "verify", "--cluster", c.getPath(0, config.ClusterFileName), receiptPath)
	standby.kill()
	// The released gateway compares the resend by itself.
	requireOutcomes(c.runRelease(0, mixed), 2, 2)
	c.upgradeNextReplica()
	c.upgradeGateway()
	for _, command := range []string{released, forwarded, mixed} {
		requireOutcomes(c.runCommand(0, command), 2, 2)
	}
	c.requireReturnOutcome(0, "--id d --original-id p 0.11", "return_exceeds_original")
	c.requireReturnOutcome(0, "--id d --original-id p 0.10", "settled")
}

func TestReleasedGatewayReadsTheResultsOfUpgradedReplicas(t *testing.T) {
	c := startReleasedCluster(t)
	for range 3 {
		c.upgradeNextReplica()
	}
	account := payment.GenerateAccount(0, 4).ID
	// The gateway of member 3 is also released, so its token has the scopes of that release.
	requireFunding := func(member int, id string, expected ...string) {
		t.Helper()
		output, _ := exec.CommandContext(t.Context(), c.release, c.getArguments(member, "liquidity fund --id "+id+" "+account+" 1.00")...).Output() // A rejection has an exit code.
		requireContains(t, string(output), expected...)
	}
	c.decideProposal("motion settlement-agent 3", 1, 2, 3)
	requireFunding(0, "second", `"rejected"`, "not_authorized")
	requireContains(t, c.runCommand(0, "accounts block "+account), `"blocked"`)
	requireFunding(3, "first", `"rejected"`, "account_blocked")
	requireContains(t, c.runCommand(0, "accounts unblock "+account), `"open"`)
	requireFunding(3, "second", `"settled"`)
	requireContains(t, c.runRelease(1, "accounts block "+payment.GenerateAccount(1, 4).ID), `"blocked"`)
	c.decideProposal("motion settlement-agent 0", 1, 2, 3)
	requireFunding(0, "first", `"rejected"`)
	requireFunding(0, "first", "account_blocked")
	requireFunding(0, "second", `"settled"`, `"repeated": true`)
	requireContains(t, c.runRelease(0, "accounts show "+account), `"10000001.00"`)
	requireContains(t, c.runRelease(0, "statement --date current"), "second")
}

func TestReleasedGatewayRefusesATokenThatIsRevokedAtAnUpgradedOne(t *testing.T) {
	c := startReleasedCluster(t)
	upgraded := startGatewayProcess(t, c.Cluster)
	pay := "submit " + writeTemporaryFile(t, fmt.Sprintf("id,debtor,creditor,amount\np,%s,%s,1.00\n", payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID))
	requireContains(t, c.runCommand(0, pay+" --gateway "+upgraded.url), "p,settled,")
	requireSuccess(t, "tokens", "create", "--dir", upgraded.path, "--scopes", "monitor", "remaining")
	requireSuccess(t, "tokens", "revoke", "--dir", upgraded.path, "gateway.token")
	require.WaitUntil(t, testTimeout, "the upgraded gateway refuses the token", func() bool { return upgraded.getStatus().Role == "" })
	require.WaitUntil(t, testTimeout, "the released gateway refuses the token", func() bool {
		return strings.Contains(runViewsync(t, c.getArguments(0, pay)...).stderr, "Authorization: Bearer")
	})
}
