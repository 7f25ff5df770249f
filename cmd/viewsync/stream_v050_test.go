package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// A paying gateway of v0.5.0 takes the lines that a standby forwards for an ordinary batch.
func TestStreamThroughAStandbyOfAPayerOfV050(t *testing.T) {
	c := startClusterOfV050(t)
	ctx := newTestContext(t)
	_, err := submitByHTTP(ctx, openGatewayClient(t, c.Cluster, 0), "used")
	require.NoError(t, err)
	standby := startGatewayProcess(t, c.Cluster)
	_, err = submitByHTTP(ctx, standby.client, "used")
	require.NoError(t, err)

	var lines []api.Payment
	for _, paymentID := range []string{"first", "padded ", "early", "used", "last"} {
		lines = append(lines, api.NewPayment(newEuroTransfer(paymentID), payment.Currency{Code: "EUR", Exponent: 2}))
	}
	lines[2].Date = "2100-01-01"
	lines[3].Amount = "2.00"
	batch, err := api.EncodeBatch(lines)
	require.NoError(t, err)
	stream, err := standby.client.OpenPaymentStream(ctx, api.OrderSequential, time.Minute)
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, stream.WriteLines(batch.GetLines()))
	var answers []string
	for _, line := range lines {
		outcome, err := stream.ReadOutcome(line.ID)
		if failure, isResponse := errors.AsType[*api.Error](err); isResponse {
			outcome.Reason = failure.Code
		}
		answers = append(answers, cmp.Or(outcome.Reason, outcome.Status, fmt.Sprint(err)))
	}
	require.Equal(t, strings.Join(answers, " "), "settled invalid_request future_date duplicate_id settled")
	require.Equal(t, standby.getStatus().Role, "standby")
}
