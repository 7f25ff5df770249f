package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func startClusterOfV050(t *testing.T) *releasedCluster {
	return startClusterOfRelease(t, "VIEWSYNC_V050_BINARY")
}

// newPrivatePaymentCommand returns a command that pays from payer to payee with the reference "private-ID".
func newPrivatePaymentCommand(t *testing.T, id string, payer, payee int) string {
	const format = "id,debtor,creditor,amount,reference\n%[1]s,%[2]s,%[3]s,1.00,private-%[1]s\n"
	return "submit " + writeTemporaryFile(t, fmt.Sprintf(format, id, payment.GenerateAccount(payer, 4).ID, payment.GenerateAccount(payee, 4).ID))
}

// Member 0 keeps its released gateway and commands beyond the activation.
func TestV050GatewayPaysAndReceivesUnderTheNewVersion(t *testing.T) {
	c := startClusterOfV050(t)
	var ids []string
	exchangePayments := func() {
		id := fmt.Sprint("p-", len(ids))
		ids = append(ids, id)
		requireContains(t, c.runRelease(0, newPrivatePaymentCommand(t, id, 0, 1)), id+",settled,", ",false\n")
		requireContains(t, c.runCommand(1, newPrivatePaymentCommand(t, id, 1, 0)), id+",settled,", ",false\n")
	}
	requireRecorded := func(runCommand func(member int, line string) string) {
		t.Helper()
		statement := runCommand(0, "statement --date current")
		for _, id := range ids {
			requireContains(t, runCommand(0, newPrivatePaymentCommand(t, id, 0, 1)), id+",settled,", ",true\n")
			require.Equal(t, strings.Count(statement, "private-"+id), 2)
		}
	}
	for range 4 {
		exchangePayments()
		c.upgradeNextReplica()
	}
	exchangePayments()
	c.runCommand(1, "keys rotate")
	exchangePayments()
	requireContains(t, c.runRelease(0, "return --id r --original-id p-5 --payer 1 0.50"), "settled")
	receiptPath := writeTemporaryFile(t, c.runRelease(0, "receipt get p-5"))
	runProgram(t, c.release, "receipt", "verify", "--cluster", c.getPath(0, config.ClusterFileName), receiptPath)
	requireRecorded(c.runRelease)
	c.upgradeGateway()
	requireRecorded(c.runCommand)
}

func TestV050ResumesAfterAnUpgradeWithAVersionLimit(t *testing.T) {
	c := startClusterOfV050(t)
	requireContains(t, c.runRelease(1, newPrivatePaymentCommand(t, "released", 1, 2)), "released,settled,")
	for _, id := range c.ListIDs() {
		c.restartReplica(id, true, "--max-protocol-version", "5")
	}
	requireContains(t, c.runCommand(1, newPrivatePaymentCommand(t, "upgraded", 1, 2)), "upgraded,settled,")
	for _, id := range c.ListIDs() {
		c.restartReplica(id, false)
	}
	c.waitForProtocolVersion(protocol.Version5)
	requireContains(t, c.runCommand(1, "status"), "v0.5.0")
	for _, id := range []string{"released", "upgraded"} {
		requireContains(t, c.runRelease(1, newPrivatePaymentCommand(t, id, 1, 2)), id+",settled,", ",true\n")
	}
	require.NoError(t, c.Stop(1))
	c.runRelease(1, "verify")
}

// The motion stops the paying session of the released gateway.
func TestV050GatewayPaysAfterItInheritsAccounts(t *testing.T) {
	c := startClusterOfV050(t)
	for range 4 {
		c.upgradeNextReplica()
	}
	c.decideProposal("add-participants "+createParticipantKeys(t, "leaver").getDescriptorPath(), 1, 2, 3)
	requireContains(t, c.runRelease(0, newPrivatePaymentCommand(t, "before", 0, 1)), "before,settled,")
	c.decideProposal("remove 1024", 1, 2, 3)
	c.decideProposal("motion reassign-accounts 1024 0", 1, 2, 3)
	requireContains(t, c.runRelease(0, newPrivatePaymentCommand(t, "after", 0, 1)), "after,settled,", ",false\n")
}

// The links in a participant's results are masked from version 6 on.
func TestV050ParticipantReadsItsPaymentsAcrossTheActivation(t *testing.T) {
	c := startClusterOfV050(t)
	participant := createParticipantKeys(t, "participant")
	c.decideProposal("add-participants "+participant.getDescriptorPath(), 1, 2, 3)
	runRelease := func(line string) string { return runProgram(t, c.release, participant.getArguments(line)...) }
	runRelease(c.getJoinLine())
	startProcess(t, exec.CommandContext(t.Context(), c.release, participant.getArguments("gateway")...))
	runRelease("accounts open own")
	const paymentCount = 7
	for index := range paymentCount {
		if index < 4 {
			c.upgradeNextReplica()
		}
		row := fmt.Sprintf("id,debtor,creditor,amount,expected_creditor_member\nincoming-%d,%s,own,1.00,1024\n", index, payment.GenerateAccount(0, 4).ID)
		requireContains(t, c.runRelease(0, "submit "+writeTemporaryFile(t, row)), ",settled,")
	}
	require.Equal(t, strings.Count(runRelease("statement --date current"), "incoming-"), paymentCount)
	require.NoError(t, c.Stop(1))
	c.runCommand(1, "verify")
}
