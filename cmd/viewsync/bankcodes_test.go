package main

import (
	"fmt"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestBanksPayBetweenIBANsThatTheLedgerNeverSees(t *testing.T) {
	// The packed form of debtor has its characters up to the letter, so a search of the disks would find it.
	const debtor, creditor = "FR1420041010050500013M02606", "IT60X0542811101000000123456"
	c := startGovernedCluster(t, 0)
	requireFailure(t, "code is not a country code", c.getArguments(0, "bank-codes map FR2004 a")...)
	for member, iban := range []string{debtor, creditor} {
		account := payment.GenerateAccount(member, 4).ID
		requireContains(t, c.runCommand(member, "bank-codes map "+payment.GetBankCode(iban)+" "+account), account)
	}
	requireFailure(t, "not assigned to this member", c.getArguments(2, "bank-codes map FR20041 "+payment.GenerateAccount(2, 4).ID)...)
	requireContains(t, strings.Join(strings.Fields(c.runCommand(2, "bank-codes list")), " "), "IT05428 1 "+c.Config.Replicas[1].Name+" true")

	file := writeTemporaryFile(t, fmt.Sprintf("id,debtor,creditor,amount\np,%s,%s,1.00\n", debtor, creditor))
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+file)...).stdout, "p,settled,")
	requireContains(t, runViewsync(t, c.getArguments(1, "return --id r --payer 0 --original-id p 0.25")...).stdout, "settled")
	requireContains(t, c.runCommand(1, "position"), `"net_position": "0.75"`)
	for member, id := range []string{"p", "r"} {
		requireContains(t, c.runCommand(member, "statement --date current"), debtor+","+creditor, creditor+","+debtor)
		requireContains(t, c.runCommand(member, "statement --date current --format camt.053"), "<IBAN>"+debtor, "<IBAN>"+creditor)
		requireContains(t, c.runCommand(member, "export payments"), debtor+","+creditor)
		c.requireNodeVerifiesReceipt(member, id, debtor, creditor)
	}
	exported := c.runCommand(2, "export payments")
	requireContains(t, exported, "FR20041,IT05428", "IT05428,FR20041")
	paid := parseRows(t, exported, paymentHeader)[0]
	c.requireNodeVerifiesReceipt(2, fmt.Sprintf("--position %s-%s", paid[0], paid[1]), "FR20041", "sealed")
	for _, id := range c.ListIDs() {
		require.NoError(t, c.Stop(id))
	}
	require.Equal(t, strings.Contains(readAllFiles(t, c.Directory), "0500013M"), false)
}
