package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// The decisions take several of a participant's requests.
func TestParticipantDecidesManyPaymentsInOneCall(t *testing.T) {
	const paymentCount = 250
	first, second, _ := startGovernedCluster(t, 0).admitParticipants()
	ctx := newTestContext(t)
	require.NoError(t, second.SetAcceptanceMode(ctx, payment.AcceptanceManual))
	var batch []payment.Transfer
	for index := range paymentCount {
		instant := second.newTransferTo(fmt.Sprint("instant-", index), first.account, 1)
		instant.RequiresAcceptance = true
		instant.ExpiresAt = payment.NewDeadline(time.Now().Add(50 * time.Second))
		batch = append(batch, instant)
	}
	var outcomes []paymentclient.Outcome
	paid := make(chan error, 1)
	go func() {
		var err error
		outcomes, err = first.PayBatch(ctx, batch)
		paid <- err
	}()

	reserved := make(chan payment.Position, paymentCount)
	followContext, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	go func() {
		_ = second.FollowReserved(followContext, func(next paymentclient.ReservedPayment) error { // It ends with followContext.
			reserved <- next.Reservation
			return nil
		})
	}()
	var decisions []paymentclient.Decision
	for len(decisions) < paymentCount {
		select {
		case reservation := <-reserved:
			decisions = append(decisions, paymentclient.Decision{Reservation: reservation, Accept: true})
		case <-ctx.Done():
			t.Fatalf("the payee has seen %d reservations, expected %d", len(decisions), paymentCount)
		}
	}
	_, err := second.Decide(ctx, decisions)
	require.NoError(t, err)
	require.NoError(t, <-paid)
	for _, outcome := range outcomes {
		require.Equal(t, outcome.Status, payment.StatusSettled)
	}
}
