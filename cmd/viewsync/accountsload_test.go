package main

import (
	"fmt"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestLoadOpensAccountsUpToTheQuotaAndCanBeRepeated(t *testing.T) {
	const newCount = api.MaxBatchAccounts + 10
	c := startGovernedCluster(t, 0)
	c.runCommand(0, "accounts open former")
	c.runCommand(0, "accounts close former")
	foreign := payment.GenerateAccount(1, 4).ID
	file := []string{"IBAN", "former", foreign, payment.GenerateAccount(0, 4).ID, "de89 3704 0044 0532 0130 00"}
	for index := range newCount - 1 {
		file = append(file, fmt.Sprint("new-", index))
	}
	content := strings.Join(file, "\n") + "\n"
	accounts := c.runCommand(0, "export accounts")
	for expected, invalid := range map[string]string{
		"wrong check digits": content + "DE00370400440532013000\n", "balance": "account,balance\na,5\n", "line 2": "account\n" + strings.Repeat("a", 35) + "\n",
	} {
		requireFailure(t, expected, c.getArguments(0, "accounts load "+writeTemporaryFile(t, invalid))...)
	}
	require.Equal(t, c.runCommand(0, "export accounts"), accounts)

	arguments := c.getArguments(0, "accounts load "+writeTemporaryFile(t, content))
	refusals := "account,reason\nformer,account_closed\n" + foreign + ",account_exists\n"
	c.decideProposal(fmt.Sprint("motion account-quota 0 ", newCount), 0, 1, 2)
	first := runViewsync(t, arguments...)
	require.Equal(t, first.exitCode, 1)
	require.Equal(t, first.stdout, refusals+fmt.Sprint("new-", newCount-2, ",account_limit\n"))
	requireContains(t, first.stderr, fmt.Sprint(newCount-1, " opened, 1 existing, 3 refused"))

	c.decideProposal(fmt.Sprint("motion account-quota 0 ", newCount+1), 0, 1, 2)
	second := runViewsync(t, arguments...)
	require.Equal(t, second.stdout, refusals)
	requireContains(t, second.stderr, fmt.Sprint(" 1 opened, ", newCount, " existing, 2 refused"))
	requireContains(t, c.runCommand(0, "accounts show DE89370400440532013000"), `"open"`)
	c.runCommand(0, "accounts load "+writeTemporaryFile(t, "account\nnew-0\n"))
}
