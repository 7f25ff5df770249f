package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// startFormedCluster forms and starts a production cluster of four firms, as docs/operating/deployment.md describes it.
func startFormedCluster(t *testing.T, accounts string) governedCluster {
	directories, assemblerDirectory := formCluster(t, 4, accounts)
	for id, directory := range directories {
		require.NoError(t, os.Rename(directory, config.GetReplicaPath(assemblerDirectory, id)))
	}
	runReplica, err := getOwnReplicaCommand()
	require.NoError(t, err)
	cluster, err := localcluster.Open(assemblerDirectory, localcluster.Options{Command: runReplica})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	c := governedCluster{cluster, t}
	require.NoError(t, c.Start(0, 1, 2, 3))
	c.waitForVoters(0, 1, 2, 3)
	return c
}

func (c governedCluster) admitParticipantWithBankCode(bankCode string) *testParticipant {
	participant := createParticipantKeys(c.t, "Zeta")
	c.decideProposal("add-participants "+participant.getDescriptorPath(), 0, 1, 2)
	participant.joinAndStart(c, protocol.MaxReplicas)
	c.decideProposal(fmt.Sprintf("motion bank-code %s %d", bankCode, participant.member), 0, 1, 2)
	return participant
}

func requireBalance(t *testing.T, owner *paymentclient.Client, accountID string, expected int64) {
	t.Helper()
	balance, err := owner.GetBalance(newTestContext(t), accountID)
	require.NoError(t, err)
	require.Equal(t, balance, expected)
}

// The numbered steps are those of "More than f disks are lost for good" in docs/operating/runbook.md.
func TestNewClusterKeepsParticipantsSettingsAndReservedMoney(t *testing.T) {
	t.Parallel()
	const bankCode, customer = "DE37040044", "DE89370400440532013000"
	convertExport := loadRenumberingScript(t, `{0: "Bank 0", 1: "Bank 1", 2: "Bank 2", 3: "Bank 3"}`)
	newInstantPayment := func(id string, timeout time.Duration) payment.Transfer {
		return payment.Transfer{ID: id, Debtor: "A0", Creditor: "A1", Amount: 100, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(time.Now().Add(timeout))}
	}
	ctx := newTestContext(t)
	old := startFormedCluster(t, "account,member,balance\nA0,0,100000\nA1,1,1000\nA2,2,1000\nA3,3,1000\n")
	participant, payer := old.admitParticipantWithBankCode(bankCode), openPaymentClient(t, old.getPath(0))
	require.NoError(t, participant.OpenAccount(ctx, participant.account))
	participant.runCommand("bank-codes map " + bankCode + " " + participant.account)
	old.runCommand(1, "acceptance mode manual")
	old.runCommand(2, "acceptance mode offline")
	requireOutcome(t, payer, payment.Transfer{ID: "to-customer", Debtor: "A0", Creditor: customer, Amount: 12_345}, payment.ReasonNone, false)
	go func() { _, _ = payer.Pay(ctx, newInstantPayment("undecided", 50*time.Second)) }() // Its cluster ends first.
	require.WaitUntil(t, time.Minute, "the payment is reserved", func() bool {
		position, err := payer.GetPosition(ctx)
		return err == nil && position.Reserved == "1.00"
	})
	onlineExport := old.runCommand(0, "export accounts")
	participant.kill()
	old.Kill(2, 3)

	// Steps 1 to 3.
	require.NoError(t, old.Stop(0, 1))
	old.runCommand(0, "verify")
	export := old.runCommand(0, "export accounts --offline")
	settings := parseRows(t, old.runCommand(0, "export settings --offline"), "member,member_name,acceptance_mode,bank_code,settlement_account")
	require.Equal(t, export, onlineExport)
	requireContains(t, export, "A0,0,87655,Bank 0,open", participant.account+",1024,12345,Zeta,open")
	requireContains(t, old.runCommand(0, "export payments --offline"), "to-customer")
	require.Equal(t, fmt.Sprint(settings), "[[1 Bank 1 manual  ] [2 Bank 2 offline  ] [1024 Zeta  DE37040044 account-of-Zeta]]")

	// Steps 4 to 7.
	root := convertExport(export)
	accounts, err := os.ReadFile(filepath.Join(root, "accounts.csv"))
	require.NoError(t, err)
	next := startFormedCluster(t, string(accounts))
	participant, payer = next.admitParticipantWithBankCode(bankCode), openPaymentClient(t, next.getPath(0))
	participant.runCommand("accounts load " + filepath.Join(root, "accounts-1024.csv"))
	next.runCommand(0, "submit "+filepath.Join(root, "payouts-1024.csv"))

	// Step 8.
	for _, row := range settings {
		member, err := strconv.Atoi(row[0])
		require.NoError(t, err)
		directory, line := next.getPath(member), "acceptance mode "+row[2]
		if member == participant.member {
			directory = participant.path
		}
		if row[3] != "" {
			line = "bank-codes map " + row[3] + " " + row[4]
		}
		requireSuccess(t, append(strings.Fields(line), "--dir", directory)...)
	}

	requireBalance(t, payer, "A0", 87_655)
	requireBalance(t, payer, "HOLDING-1024", 0)
	requireOutcome(t, payer, payment.Transfer{ID: "again", Debtor: "A0", Creditor: customer, Amount: 5}, payment.ReasonNone, false)
	requireBalance(t, participant.Client, participant.account, 12_350)
	requireOutcome(t, payer, newInstantPayment("unasked", 3*time.Second), payment.ReasonExpired, false)
}
