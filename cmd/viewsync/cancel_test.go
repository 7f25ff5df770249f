package main

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func TestCancelGivesUpOnlyThePaymentsWithoutAnOutcome(t *testing.T) {
	c := startGovernedCluster(t, 0)
	ctx := newTestContext(t)
	c.decideProposal("motion settlement-agent 0", 0, 1, 2)
	c.submitPayment(1, "incoming", 1, 0)
	member, err := paymentclient.Open(c.getPath(0))
	require.NoError(t, err)
	defer member.Close()
	paid, err := member.Pay(ctx, newEuroTransfer("paid"))
	require.NoError(t, err)
	account := newEuroTransfer("").Debtor
	expectedBalance, err := member.GetBalance(ctx, account)
	require.NoError(t, err)

	t.Run("file", func(t *testing.T) {
		// The summary precedes the line with the cause.
		requireCancelFailure := func(path, expected string) {
			t.Helper()
			result := runViewsync(t, c.getArguments(0, "cancel "+path)...)
			require.Equal(t, result.exitCode, 1)
			requireContains(t, result.stderr, expected)
		}
		path := writeTemporaryFile(t, formatPaymentFile("paid", "second", "third"))
		requireFailure(t, `no payment with the ID "fourth"; nothing was cancelled`, c.getArguments(0, "cancel --id third --id fourth "+path)...)
		require.Equal(t, listColumn(parseRows(t, requireSuccess(t, c.getArguments(0, "cancel --id second "+path)...), outcomeHeader), 2), "cancelled")
		_, err := member.PollByID(ctx, "third")
		require.ErrorIs(t, err, paymentclient.ErrOutcomeUnknown)
		requireCancelFailure(path, "1 of the payments had settled")
		outcomes := parseRows(t, requireSuccess(t, c.getArguments(0, "submit "+path)...), outcomeHeader)
		require.Equal(t, listColumn(outcomes, 1)+listColumn(outcomes, 2), "settled rejected rejected cancelled cancelled")
		changed := writeTemporaryFile(t, strings.Replace(formatPaymentFile("paid"), "1.00", "2.00", 1))
		requireCancelFailure(changed, "were not cancelled and may have settled")
	})
	t.Run("return and funding", func(t *testing.T) {
		for _, line := range []string{"return --id return --original-id incoming 0.10", "liquidity fund --id funding " + account + " 1.00"} {
			requireContains(t, requireSuccess(t, c.getArguments(0, line+" --cancel")...), `"cancelled"`)
			requireFailure(t, "rejected: cancelled", c.getArguments(0, line)...)
		}
		// These use up no ID, so a waiting run may still settle them (W3006).
		for _, line := range []string{"return --id early --original-id absent 0.10", "liquidity fund --id early --date 2100-01-01 " + account + " 1.00"} {
			requireFailure(t, "were not cancelled", c.getArguments(0, line+" --cancel")...)
		}
	})
	t.Run("paymentclient", func(t *testing.T) {
		outcome, err := member.Cancel(ctx, newEuroTransfer("paid"))
		require.NoError(t, err)
		require.Equal(t, outcome.Status, payment.StatusSettled)
		require.Equal(t, outcome.Sequence, paid.Sequence)

		transfer := newEuroTransfer("a/../b")
		transfer.UETR = "8A562C67-CA16-48BA-B074-65581BE6F011"
		request := payment.Return{ID: "second return", Amount: 10, Original: payment.Selector{ID: "incoming"}}
		requireCancelled := func(outcome paymentclient.Outcome, err error) {
			t.Helper()
			require.NoError(t, err)
			require.Equal(t, outcome.Reason, payment.ReasonCancelled)
		}
		requireCancelled(member.Cancel(ctx, transfer))
		requireCancelled(member.Pay(ctx, transfer))
		requireCancelled(member.PollByID(ctx, transfer.ID))
		requireCancelled(member.PollByUETR(ctx, transfer.UETR))
		requireCancelled(member.CancelReturn(ctx, request))
		requireCancelled(member.ReturnPayment(ctx, request))
	})
	actualBalance, err := member.GetBalance(ctx, account)
	require.NoError(t, err)
	require.Equal(t, actualBalance, expectedBalance)
}
