package main

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func TestPaddedIDDoesNotPayAgainAtAGatewayOfV040(t *testing.T) {
	c := startReleasedCluster(t)
	ctx, gateway := newTestContext(t), openGatewayClient(t, c.Cluster, 0)
	released := createGatewayDirectory(t, c.Cluster, 0)
	submitID := func(target *api.Client, paymentID string) api.Outcome {
		outcome, err := submitByHTTP(ctx, target, paymentID)
		require.NoError(t, err)
		require.Equal(t, outcome.Status, payment.StatusSettled)
		return outcome
	}
	first := submitID(gateway, "ORD-7  ")
	c.upgradeGateway()
	require.Equal(t, *submitID(gateway, "ORD-7").Position, *first.Position)

	c.killGateway()
	startProcess(t, exec.CommandContext(t.Context(), c.release, "gateway", "--dir", released.path))
	_, standby, err := (&gatewayOptions{directoryPath: released.path}).openGateway()
	require.NoError(t, err)
	defer standby.Close()
	require.Equal(t, *submitID(standby, "ORD-7  ").Position, *first.Position)
	resent := submitID(standby, "ORD-7")
	knownbug.ExpectFailure(t, "W3017", func(t testing.TB) { require.Equal(t, *resent.Position, *first.Position) })
}

func TestStrictStreamOfAV050GatewayStopsAtARefusal(t *testing.T) {
	c := startClusterOfV050(t)
	ctx, gateway := newTestContext(t), openGatewayClient(t, c.Cluster, 0)
	member := openPaymentClient(t, c.getPath(0))
	// isSettledAfterRefusal sends a duplicate_id, and then the line with paymentID.
	isSettledAfterRefusal := func(paymentID string) bool {
		// The outcome also gives the client a fencing token of the current term.
		_, err := submitByHTTP(ctx, gateway, "used-"+paymentID)
		require.NoError(t, err)
		later := api.NewPayment(newEuroTransfer(paymentID), payment.Currency{Code: "EUR", Exponent: 2})
		refused := later
		refused.ID = "used-" + paymentID
		refused.Amount = "5.00"
		stream, err := gateway.OpenPaymentStream(ctx, api.OrderStrict, time.Minute)
		require.NoError(t, err)
		defer stream.Close()
		require.NoError(t, stream.WriteLines(api.AppendJSONLine(api.AppendJSONLine(nil, &refused), &later)))
		refusal, err := stream.ReadOutcome(refused.ID)
		require.NoError(t, err)
		require.Equal(t, refusal.Reason, "duplicate_id")
		_, _ = stream.ReadOutcome(later.ID) // The stream may have ended, so the lookup decides.
		found, err := member.FindByID(ctx, paymentID)
		if errors.Is(err, paymentclient.ErrNotFound) {
			return false
		}
		require.NoError(t, err)
		return found.Status == payment.StatusSettled
	}
	// The released gateway may stop if it happens to read the two lines apart, so one stream does not suffice.
	countSettledLines := func(prefix string) (settledCount int) {
		const streamCount = 10
		for index := range streamCount {
			if isSettledAfterRefusal(fmt.Sprint(prefix, index)) {
				settledCount++
			}
		}
		return settledCount
	}
	releasedCount := countSettledLines("released-")
	c.upgradeGateway()
	require.Equal(t, countSettledLines("upgraded-"), 0)
	knownbug.ExpectFailure(t, "W3009", func(t testing.TB) { require.Equal(t, releasedCount, 0) })
}
