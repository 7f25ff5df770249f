package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// formatPaymentFile returns a CSV file in which member 0 pays 1.00 under each of paymentIDs.
func formatPaymentFile(paymentIDs ...string) string {
	text := "id,debtor,creditor,amount\n"
	for _, paymentID := range paymentIDs {
		transfer := newEuroTransfer(paymentID)
		text += fmt.Sprintf("\"%s\",%s,%s,1.00\n", strings.ReplaceAll(paymentID, `"`, `""`), transfer.Debtor, transfer.Creditor)
	}
	return text
}

// newEuroTransfer returns the payment of a row of formatPaymentFile.
func newEuroTransfer(paymentID string) payment.Transfer {
	return payment.Transfer{ID: paymentID, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 100}
}

// submitByHTTP sends newEuroTransfer without the checks of paymentclient.
func submitByHTTP(ctx context.Context, gateway *api.Client, paymentID string) (outcome api.Outcome, err error) {
	submitted := api.NewPayment(newEuroTransfer(paymentID), payment.Currency{Code: "EUR", Exponent: 2})
	err = gateway.SendWithRetries(ctx, api.NewPaymentRequest(&submitted, &outcome))
	return outcome, err
}

func TestIDsThatAReleaseSavedRepeatInBothSpellings(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	gateway := openGatewayClient(t, c.Cluster, 0)
	member, err := paymentclient.Open(c.getPath(0))
	require.NoError(t, err)
	defer member.Close()

	// The clients apply the rule although this gateway does not.
	_, err = member.Pay(ctx, newEuroTransfer("padded  "))
	require.ErrorIs(t, err, paymentclient.ErrRefused)
	requireFailure(t, `line 2: id "NULL" marks a missing value`, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPaymentFile("NULL")))...)
	_, err = member.PollByID(ctx, "absent")
	require.ErrorIs(t, err, paymentclient.ErrOutcomeUnknown)
	_, err = member.FindByID(ctx, "absent")
	require.ErrorIs(t, err, paymentclient.ErrNotFound)

	savedIDs := []string{"padded  ", "hidden\u200b", "Mu\u0308ller", `="0042"`, "NULL", "twice ", "twice"}
	positions := map[string]api.Position{}
	for _, paymentID := range savedIDs {
		outcome, err := submitByHTTP(ctx, gateway, paymentID)
		require.NoError(t, err)
		positions[payment.CleanPaymentID(paymentID)] = *outcome.Position
		positions[paymentID] = *outcome.Position
	}
	expectedBalance, err := member.GetBalance(ctx, newEuroTransfer("").Debtor)
	require.NoError(t, err)

	c.upgradeGateway()
	// A new, equal order has the same bytes as the resend (W1002).
	marked, err := member.Pay(ctx, newEuroTransfer("NULL"))
	require.NoError(t, err)
	require.Equal(t, marked.Status+" "+marked.Reason.String(), "unknown duplicate_id")
	delete(positions, "NULL")
	for paymentID, position := range positions {
		repeat, err := member.Pay(ctx, newEuroTransfer(paymentID))
		require.NoError(t, err)
		found, err := member.FindByID(ctx, paymentID)
		require.NoError(t, err)
		if !repeat.Repeated || repeat.Sequence != uint64(position.Sequence) || found.Sequence != repeat.Sequence {
			t.Errorf("%+q: the repeat is %+v and the lookup %+v, expected sequence %d", paymentID, repeat, found, position.Sequence)
		}
	}
	output := c.runCommand(0, "submit "+writeTemporaryFile(t, formatPaymentFile(slices.Collect(maps.Keys(positions))...)))
	require.Equal(t, strings.Count(output, ",true\n"), len(positions))
	_, err = c.WaitForAgreement(ctx)
	require.NoError(t, err)
	output = c.runCommand(0, "submit "+writeTemporaryFile(t, c.runCommand(0, "export payments")))
	require.Equal(t, strings.Count(output, ",true\n"), len(savedIDs))
	requireContains(t, c.runCommand(0, "receipt get padded"), `"padded  "`)
	actualBalance, err := member.GetBalance(ctx, newEuroTransfer("").Debtor)
	require.NoError(t, err)
	require.Equal(t, actualBalance, expectedBalance)
}

func TestEveryEntryRefusesAnUncleanID(t *testing.T) {
	c := startGovernedCluster(t, 0)
	ctx := newTestContext(t)
	gateway := openGatewayClient(t, c.Cluster, 0)
	member, err := paymentclient.Open(c.getPath(0))
	require.NoError(t, err)
	defer member.Close()
	c.runCommand(0, "submit "+writeTemporaryFile(t, formatPaymentFile("paid  ")))
	expectedBalance, err := member.GetBalance(ctx, newEuroTransfer("").Debtor)
	require.NoError(t, err)

	for paymentID, problem := range map[string]string{
		"paid  ": "trailing spaces", "paid\u200b": "U+200B", "Mu\u0308ller": "NFC", `="0042"`: "text formula", "NONREF": "missing value",
	} {
		submitted := api.NewPayment(newEuroTransfer(paymentID), payment.Currency{Code: "EUR", Exponent: 2})
		returned := api.Payment{ID: paymentID, Purpose: "return", Amount: "1.00", Original: &api.Original{ID: "p"}}
		for _, request := range []*api.Request{
			api.NewPaymentRequest(&submitted, &api.Outcome{}),
			api.NewCancellationRequest(&submitted, &api.Outcome{}),
			api.NewPaymentRequest(&returned, &api.Outcome{}),
			api.NewPaymentRequest(&api.Payment{ID: paymentID, Purpose: "funding", Creditor: submitted.Debtor, Amount: "1.00"}, &api.Outcome{}),
			{Method: http.MethodPost, Path: api.BatchesPath, Body: api.Batch{Payments: api.PaymentList{
				{ID: "clean", Debtor: submitted.Debtor, Creditor: submitted.Creditor, Amount: "1.00"}, submitted,
			}}},
		} {
			err := gateway.SendWithRetries(ctx, request)
			require.ErrorContains(t, err, problem)
			require.Equal(t, api.HasCode(err, api.CodeInvalidRequest), true)
		}
		_, err := member.Pay(ctx, newEuroTransfer(paymentID))
		require.ErrorIs(t, err, paymentclient.ErrRefused)
		require.ErrorContains(t, err, problem)
		if strings.TrimSpace(paymentID) == paymentID {
			requireFailure(t, problem, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPaymentFile("clean", paymentID)))...)
		}
		found, err := member.FindByID(ctx, paymentID)
		if payment.CleanPaymentID(paymentID) == "paid" {
			require.NoError(t, err)
			require.Equal(t, found.ID, "paid")
		} else {
			require.ErrorContains(t, err, problem)
		}
	}
	actualBalance, err := member.GetBalance(ctx, newEuroTransfer("").Debtor)
	require.NoError(t, err)
	require.Equal(t, actualBalance, expectedBalance)
}
