package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// requireNodeVerifiesReceipt runs the independent verifier on the receipt of paymentID, if Node.js is installed.
func (c *governedCluster) requireNodeVerifiesReceipt(member int, paymentID string, expected ...string) {
	c.t.Helper()
	clusterPath := filepath.Join(c.Directory, config.ClusterFileName)
	document := c.runCommand(member, "receipt get "+paymentID)
	requireContains(c.t, document, expected...)
	path := writeTemporaryFile(c.t, document)
	requireSuccess(c.t, "receipt", "verify", "--cluster", clusterPath, path)
	if _, err := exec.LookPath("node"); err == nil {
		requireContains(c.t, runProgram(c.t, "node", filepath.Join(examplesPath, "node/receipt.mjs"), clusterPath, path), expected...)
	}
}

func TestDeadlineInFilesStatementsAndReceipts(t *testing.T) {
	const deadline, frenchIBAN = "2999-01-01T00:00:00.5Z", "FR1420041010050500013M02606"
	c := startGovernedCluster(t, 0)
	debtor, creditor := payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID
	file := strings.Join([]string{
		"id,debtor,creditor,amount,expires_at",
		fmt.Sprintf("timely,%s,%s,1.00,%s", debtor, creditor, deadline),
		fmt.Sprintf("late,%s,%s,1.00,2001-01-01T00:00:00Z\n", debtor, frenchIBAN),
	}, "\n")
	report := filepath.Join(t.TempDir(), "pacs002.xml")
	output := runViewsync(t, c.getArguments(0, "submit --status-report "+report+" "+writeTemporaryFile(t, file))...).stdout
	requireContains(t, output, "timely,settled,", "late,rejected,expired,")
	reportContent, err := os.ReadFile(report)
	require.NoError(t, err)
	requireContains(t, string(reportContent), "<Cd>AB06</Cd>")

	exported := c.runCommand(0, "export payments")
	requireContains(t, exported, deadline)
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, exported))...).stderr, "2 repeated")
	requireFailure(t, "checksum does not match", c.getArguments(0, "submit "+writeTemporaryFile(t, strings.Replace(exported, "2001-01-01", "2998-01-01", 1)))...)

	requireContains(t, c.runCommand(1, "statement --date current"), deadline)
	requireContains(t, c.runCommand(1, "statement --date current --format camt.053"), "XpryDtTm "+deadline)
	c.requireNodeVerifiesReceipt(0, "timely", deadline, creditor)
	c.requireNodeVerifiesReceipt(0, "late", "expired", frenchIBAN)
}
