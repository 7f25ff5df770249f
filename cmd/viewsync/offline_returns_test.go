package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// W2007
func TestOfflineStatementMarksEachFalseReturn(t *testing.T) {
	c := startGovernedCluster(t, 0)
	// Each vote moves the close into the past, so the next day begins at once.
	beginNextDay := func(closeTime string) {
		c.decideProposal(fmt.Sprintf("motion close-time %s XXX%+d", closeTime, time.Now().UTC().Hour()-25), 0, 1, 2)
	}
	beginNextDay("24:00")
	c.submitPayment(0, "p", 0, 1)
	paid := parseRows(t, c.runCommand(0, "export payments"), paymentHeader)[0]
	sequence, _ := strconv.ParseUint(paid[0], 10, 64)
	index, _ := strconv.ParseUint(paid[1], 10, 32)
	amount, err := strconv.ParseInt(strings.Replace(paid[6], ".", "", 1), 10, 64)
	require.NoError(t, err)
	// A trial cluster lets this session pay beside the gateway.
	payee, err := client.Open(c.getPath(1))
	require.NoError(t, err)
	defer payee.Close()
	signReturn := func(returnID, originalID string, creditor int, returnedAmount int64) {
		instruction, err := payment.AppendTransfer(nil, payment.Transfer{
			Purpose: payment.PurposeReturn, ID: returnID, Debtor: paid[5], Creditor: payment.GenerateAccount(creditor, 4).ID, Amount: returnedAmount,
			Original: payment.Original{Sequence: sequence, Index: uint32(index), ID: originalID, Amount: amount},
		})
		require.NoError(t, err)
		_, err = payee.Submit(newTestContext(t), instruction)
		require.NoError(t, err)
	}
	signReturn("part", "p", 0, amount-3)
	beginNextDay("00:01")
	signReturn("true", "p", 0, 1)
	signReturn("other-id", "q", 0, 1)
	signReturn("other-account", "p", 4, 1)
	signReturn("excess", "p", 0, 1)

	var online [][]string
	require.WaitUntil(t, testTimeout, "the gateway has checked every return", func() bool {
		online = parseRows(t, c.runCommand(0, "statement --date current"), statementHeader)
		return !strings.Contains(listColumn(online, len(online[0])-1), api.ReturnUnchecked)
	})
	_, err = c.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	require.NoError(t, c.Stop(0))
	offline := parseRows(t, c.runCommand(0, "statement --offline --date "+online[0][1]), statementHeader)
	for _, rows := range [][][]string{online, offline} {
		require.Equal(t, listColumn(rows, len(rows[0])-1), "  unknown_original unknown_original return_exceeds_original ")
	}
}

// H3924
func TestOfflineStatementReadsBlocksFromBeforeTheMemberJoined(t *testing.T) {
	const joiner = 4
	c := startGovernedCluster(t, 1)
	c.submitPayment(0, "before", 0, 1)
	c.decideProposal("add-observer "+c.getPath(joiner, config.DescriptorFileName), 0, 1, 2)
	require.NoError(t, c.Start(joiner))
	// The statement of a later day reads each earlier block only for the check of returns.
	futureDate := time.Now().UTC().AddDate(0, 0, 2).Format(time.DateOnly)
	require.WaitUntil(t, testTimeout, "the joiner has the whole history", func() bool {
		return strings.Contains(runViewsync(t, c.getArguments(joiner, "export payments")...).stdout, "before")
	})
	date := parseRows(t, c.runCommand(0, "statement --date current"), statementHeader)[0][1]
	require.NoError(t, c.Stop(joiner))
	requireFailure(t, futureDate, c.getArguments(joiner, "statement --offline --date "+futureDate)...)
	requireContains(t, c.runCommand(joiner, "statement --offline --date "+date), "opening_balance")
}

// M3925
func TestStatementRefusesAnArchiveThatEndsBeforeTheMemberJoined(t *testing.T) {
	const joiner = 4
	c := startGovernedCluster(t, 1)
	c.submitPayment(0, "before", 0, 1)
	arguments := "statement --archive-only --date " + parseRows(t, c.runCommand(0, "statement --date current"), statementHeader)[0][1]
	c.runCommand(0, "archive")
	c.decideProposal("add-observer "+c.getPath(joiner, config.DescriptorFileName), 0, 1, 2)
	require.NoError(t, c.Start(joiner))
	require.WaitUntil(t, testTimeout, "the joiner has the whole history", func() bool {
		return strings.Contains(runViewsync(t, c.getArguments(joiner, "export payments")...).stdout, "before")
	})
	require.NoError(t, c.Stop(joiner))
	require.NoError(t, os.RemoveAll(c.getPath(joiner, "archive")))
	require.NoError(t, os.CopyFS(c.getPath(joiner, "archive"), os.DirFS(c.getPath(0, "archive"))))
	requireFailure(t, "before member 4 joined", c.getArguments(joiner, arguments)...)
	requireContains(t, c.runCommand(0, arguments), "opening_balance")
}
