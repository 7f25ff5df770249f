package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// releasedCluster begins as a cluster of the last release. The gateway of member 0 is a process of its own.
type releasedCluster struct {
	governedCluster
	release       string
	upgradedCount int
	killGateway   func()
}

// runWithEachRelease calls test with a cluster of each executable that VIEWSYNC_RELEASE_BINARY lists.
func runWithEachRelease(t *testing.T, test func(*testing.T, *releasedCluster)) {
	releases := filepath.SplitList(os.Getenv("VIEWSYNC_RELEASE_BINARY"))
	if len(releases) == 0 {
		t.Skip("VIEWSYNC_RELEASE_BINARY is not set; see scripts/build-commit")
	}
	t.Parallel()
	for _, release := range releases {
		t.Run(filepath.Base(release), func(t *testing.T) { test(t, startReleasedCluster(t, release)) })
	}
}

func startReleasedCluster(t *testing.T, release string) *releasedCluster {
	c := &releasedCluster{release: release}
	root := filepath.Join(t.TempDir(), "cluster")
	runProgram(t, c.release, "init", "--dir", root, "--account-count=100", "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	ownCommand, err := getOwnReplicaCommand()
	require.NoError(t, err)
	c.governedCluster = governedCluster{openCluster(t, root, func(id int, directory string) []string {
		if id < c.upgradedCount {
			return ownCommand(id, directory)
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

func (c *releasedCluster) isVersion2Release() bool {
	return strings.Contains(runProgram(c.t, c.release, "version"), "protocol versions up to 2")
}

// upgradeNextReplica also waits, after the last one, for the highest protocol version.
func (c *releasedCluster) upgradeNextReplica() {
	c.upgradedCount++
	require.NoError(c.t, c.Stop(c.upgradedCount-1))
	require.NoError(c.t, c.Start(c.upgradedCount-1))
	if c.waitForVoters(0, 1, 2, 3); c.upgradedCount == 4 {
		require.WaitUntil(c.t, testTimeout, "the highest protocol version is in force", func() bool {
			status, err := c.WaitForAgreement(newTestContext(c.t))
			return err == nil && status.ProtocolVersion == int(protocol.MaxVersion)
		})
	}
}

// The scenario ci-upgrade covers the replicas. Here member 0 keeps its released gateway, also under the new version.
func TestReleasedGatewaysAndCommandsWorkThroughAnUpgrade(t *testing.T) {
	runWithEachRelease(t, checkReleasedGatewaysAndCommands)
}

func checkReleasedGatewaysAndCommands(t *testing.T, c *releasedCluster) {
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
	payAndRepeat("after")
}

// A gateway of this build is first a standby of the released one, and then replaces it.
func TestReleasedReturnsRepeatAndCountThroughAnUpgrade(t *testing.T) {
	runWithEachRelease(t, checkReleasedReturns)
}

func checkReleasedReturns(t *testing.T, c *releasedCluster) {
	requireContains(t, c.submitPayment(1, "p", 1, 0), "settled")
	newSubmitCommand := func(messageID, element string) string {
		transaction := fmt.Sprintf(`<TxInf><%[1]s>p</%[1]s><RtrdIntrBkSttlmAmt Ccy="EUR">0.15</RtrdIntrBkSttlmAmt></TxInf>`, element)
		return "submit " + writeTemporaryFile(t, "<PmtRtr><GrpHdr><MsgId>"+messageID+"</MsgId><NbOfTxs>2</NbOfTxs></GrpHdr>"+transaction+transaction+"</PmtRtr>")
	}
	requireOutcomes := func(output string, expectedSettledCount, expectedRepeatedCount int) {
		t.Helper()
		require.Equal(t, [2]int{strings.Count(output, ",settled,"), strings.Count(output, ",true")}, [2]int{expectedSettledCount, expectedRepeatedCount})
	}
	released, version2, version3 := newSubmitCommand("a", "OrgnlTxId"), newSubmitCommand("b", "OrgnlTxId"), newSubmitCommand("c", "OrgnlTxId")
	isVersion2Release := c.isVersion2Release()
	if isVersion2Release { // It took an EndToEndId for the payment's ID.
		released = newSubmitCommand("a", "OrgnlEndToEndId")
	}
	requireOutcomes(c.runRelease(0, released), 2, 0)
	standby := startGatewayProcess(t, c.Cluster)
	requireOutcomes(c.runCommand(0, version2+" --gateway "+standby.url), 2, 0)
	requireOutcomes(c.runRelease(0, version2), 2, 2)
	for range 4 {
		c.upgradeNextReplica()
	}
	requireOutcomes(c.runCommand(0, version3+" --gateway "+standby.url), 2, 0)
	requireOutcomes(c.runRelease(0, version3), 2, 2)
	receiptPath := writeTemporaryFile(t, c.runCommand(0, "receipt get c/1 --gateway "+standby.url))
	runProgram(t, c.release, "receipt", "verify", "--cluster", c.getPath(0, config.ClusterFileName), receiptPath)
	standby.kill()
	// The released gateway takes over, and compares the resend by itself.
	if output := c.runRelease(0, version3); isVersion2Release {
		knownbug.ExpectFailure(t, "W24", func(t testing.TB) { require.Equal(t, strings.Count(output, ",settled,"), 2) })
	} else {
		requireOutcomes(output, 2, 2)
	}
	c.killGateway()
	startProcess(t, newViewsyncCommand(t, c.getArguments(0, "gateway")...))
	for _, command := range []string{released, version2, version3} {
		requireOutcomes(c.runCommand(0, command), 2, 2)
	}
	c.requireReturnOutcome(0, "--id d --original-id p 0.11", "return_exceeds_original")
	c.requireReturnOutcome(0, "--id d --original-id p 0.10", "settled")
}

func TestReleasedGatewayReadsTheResultsOfTheHighestVersion(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, c *releasedCluster) {
		for range 4 {
			c.upgradeNextReplica()
		}
		account := payment.GenerateAccount(0, 4).ID
		requireFunding := func(member int, id string, expected ...string) {
			t.Helper()
			requireContains(t, runViewsync(t, c.getArguments(member, "liquidity fund --id "+id+" "+account+" 1.00")...).stdout, expected...)
		}
		c.decideProposal("motion settlement-agent 1", 1, 2, 3)
		requireFunding(0, "second", `"rejected"`, "not_authorized")
		requireContains(t, c.runCommand(0, "accounts block "+account), `"blocked"`)
		requireFunding(1, "first", `"rejected"`, "account_blocked")
		requireContains(t, c.runCommand(0, "accounts unblock "+account), `"open"`)
		requireFunding(1, "second", `"settled"`)
		requireContains(t, c.runRelease(1, "accounts block "+payment.GenerateAccount(1, 4).ID), `"blocked"`)
		c.decideProposal("motion settlement-agent 0", 1, 2, 3)
		requireFunding(0, "first", `"rejected"`)
		resent := runViewsync(t, c.getArguments(0, "liquidity fund --id first "+account+" 1.00")...).stdout
		knownbug.ExpectFailure(t, "W421", func(t testing.TB) { require.Equal(t, strings.Contains(resent, "account_blocked"), true) })
		requireFunding(0, "second", `"settled"`, `"repeated": true`)
		requireContains(t, c.runRelease(0, "accounts show "+account), `"10000001.00"`)
		requireContains(t, c.runRelease(0, "statement --date current"), "second")
	})
}

func TestReleasedGatewayRefusesATokenThatIsRevokedAtAnUpgradedOne(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, c *releasedCluster) {
		upgraded := startGatewayProcess(t, c.Cluster)
		pay := "submit " + writeTemporaryFile(t, fmt.Sprintf("id,debtor,creditor,amount\np,%s,%s,1.00\n", payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID))
		requireContains(t, c.runCommand(0, pay+" --gateway "+upgraded.url), "p,settled,")
		requireSuccess(t, "tokens", "create", "--dir", upgraded.path, "--scopes", "monitor", "remaining")
		requireSuccess(t, "tokens", "revoke", "--dir", upgraded.path, "gateway.token")
		require.WaitUntil(t, testTimeout, "the upgraded gateway refuses the token", func() bool { return upgraded.getStatus().Role == "" })
		output := runViewsync(t, c.getArguments(0, pay)...).stdout
		knownbug.ExpectFailure(t, "X420", func(t testing.TB) { require.Equal(t, strings.Contains(output, "p,settled,"), false) })
	})
}

// failoverTransport sends each request after a 504 to nextAddress.
type failoverTransport struct {
	nextAddress string
	hasFailed   bool
}

func (f *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request = request.Clone(request.Context()); f.hasFailed {
		request.URL.Host = f.nextAddress
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	f.hasFailed = f.hasFailed || err == nil && response.StatusCode == http.StatusGatewayTimeout
	return response, err
}

func TestResendThroughAReleasedGatewayReportsNoNewRowAsRepeated(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, c *releasedCluster) {
		if c.isVersion2Release() {
			t.Skip("this release cannot select an original by end_to_end_id")
		}
		for range 4 {
			c.upgradeNextReplica()
		}
		upgraded := startGatewayProcess(t, c.Cluster)
		// Rows 1 and 2 make the return ambiguous, so the upgraded gateway requests a resend after they have executed.
		isReportedAsRepeated := func(prefix string, resendAddress string) bool {
			first := api.Payment{ID: prefix + "1", EndToEndID: prefix, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(4, 4).ID, Amount: "1.00"}
			second := first
			second.ID = prefix + "2"
			batch, err := api.EncodeBatch([]api.Payment{
				first, second, {ID: prefix + "3", Purpose: "return", ReturnReason: "AC04", Amount: "1.00", Original: &api.Original{EndToEndID: prefix}},
			})
			require.NoError(t, err)
			client := upgraded.client.WithTransport(func(*tls.Config) http.RoundTripper { return &failoverTransport{nextAddress: resendAddress} })
			var answer api.BatchOutcome
			require.NoError(t, api.Retry(newTestContext(t), func() error {
				return client.Call(t.Context(), http.MethodPost, "/v1/payment-batches", batch, &answer)
			}))
			require.Equal(t, answer.Outcomes[0].Status, payment.StatusSettled)
			return answer.Outcomes[0].Repeated
		}
		require.Equal(t, isReportedAsRepeated("upgraded", strings.TrimPrefix(upgraded.url, "http://")), false)
		isRepeated := isReportedAsRepeated("released", c.Config.Replicas[0].GatewayAddress)
		knownbug.ExpectFailure(t, "L867", func(t testing.TB) { require.Equal(t, isRepeated, false) })
	})
}

func TestReleasedStandbyReturnsAnEarlierRowOfTheBatch(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, c *releasedCluster) {
		if c.isVersion2Release() {
			t.Skip("this release cannot select an original by end_to_end_id")
		}
		c.killGateway()
		for range 4 {
			c.upgradeNextReplica()
		}
		upgraded := startGatewayProcess(t, c.Cluster)
		payAndReturn := func(client *api.Client, id string) string {
			batch, err := api.EncodeBatch([]api.Payment{
				{ID: id, EndToEndID: id, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(4, 4).ID, Amount: "1.00"},
				{ID: id + "-return", Purpose: "return", ReturnReason: "AC04", Amount: "1.00", Original: &api.Original{EndToEndID: id}},
			})
			require.NoError(t, err)
			var answer api.BatchOutcome
			require.NoError(t, api.Retry(newTestContext(t), func() error {
				return client.Call(t.Context(), http.MethodPost, "/v1/payment-batches", batch, &answer)
			}))
			require.Equal(t, answer.Outcomes[0].Status, payment.StatusSettled)
			return answer.Outcomes[1].Status
		}
		require.Equal(t, payAndReturn(upgraded.client, "upgraded"), payment.StatusSettled)
		startProcess(t, exec.CommandContext(t.Context(), c.release, c.getArguments(0, "gateway")...))
		status := payAndReturn(upgraded.client.WithTransport(func(*tls.Config) http.RoundTripper {
			return &failoverTransport{nextAddress: c.Config.Replicas[0].GatewayAddress, hasFailed: true}
		}), "released")
		knownbug.ExpectFailure(t, "W875", func(t testing.TB) { require.Equal(t, status, payment.StatusSettled) })
	})
}
