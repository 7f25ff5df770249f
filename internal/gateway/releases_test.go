package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// shortDeadline leaves a test the time to see the payment wait.
const shortDeadline = 5 * time.Second

// reservePayment returns the position of a payment that no call waits for.
func reservePayment(payer, payee *caller, paymentID string, timeout time.Duration) api.Position {
	ctx, cancel := context.WithCancel(payer.t.Context())
	defer cancel()
	request := api.NewPaymentRequest(new(newInstantPayment(paymentID, timeout)), &api.Outcome{})
	go func() { _ = payer.client.SendWithRetries(ctx, request) }()
	return payee.waitForReservation(paymentID)
}

// withholdInstructions withholds the requests with an instruction of kind, and lets block time follow the clock.
func (c *scriptedCluster) withholdInstructions(kind payment.Kind) {
	c.setScript(func(request *protocol.Request) delivery {
		c.chain.SetTime(time.Now())
		if hasInstruction(request, kind) {
			return withhold
		}
		return executeAndReply
	})
}

func (c *caller) waitForReservedCount(expected uint32) {
	c.t.Helper()
	require.WaitUntil(c.t, 25*time.Second, "the overdue payment is released", func() bool { return c.getPosition().ReservedCount == expected })
}

func TestAbandonedReservationIsReleasedWhileTheOwnReplicaHidesIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	cluster.withholdInstructions(payment.KindDecision)
	reservePayment(payer, payee, "p", shortDeadline)
	payee.stop()
	payer.stop()
	cluster.followWallClock(0)
	cluster.hasStaleOwnReplica.Store(true)
	cluster.startGateway(0).waitForReservedCount(0)
}

func TestUnrecordedOutcomeDelaysNoRelease(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	decided := reservePayment(payer, payee, "decided", longDeadline)
	reservePayment(payer, payee, "abandoned", 7*time.Second)
	payer.stop()
	payee.decidePayment(decided, true, "")
	payee.stop()
	cluster.withholdInstructions(payment.KindRecordOutcome)
	cluster.startGateway(0).waitForReservedCount(0)
}

func TestOfflineReservationBlocksNeitherTheStreamNorOtherReleases(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	cluster.withholdInstructions(payment.KindDecision)
	offline := reservePayment(payer, payee, "o", shortDeadline)
	reservePayment(payer, payee, "a", shortDeadline)
	reservePayment(payer, payee, "w", longDeadline)
	payee.stop()
	payer.stop()
	cluster.followWallClock(0)
	cluster.missingSequence.Store(uint64(offline.Sequence))
	payee = startGateway(t, cluster.newGatewayDirectory(1, cluster.directories[2].Settings.Listen.Gateway))
	require.WaitUntil(t, time.Minute, "the readable payment is released", func() bool { return payee.getPosition().IncomingReservedCount == 2 })
	waiting, _ := payee.readStream("reserved=true")
	require.Equal(t, waiting, "w")
}

// H3206
func TestPayerReleasesAnUndatedReservationWhoseBlockIsOffline(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	cluster.withholdInstructions(payment.KindDecision)
	payer.requireSettled(newPayment("before", "1"))
	offline := reservePayment(payer, payee, "o", shortDeadline)
	reservePayment(payer, payee, "w", longDeadline)
	payee.stop()
	payer.stop()
	cluster.followWallClock(0)
	cluster.missingSequence.Store(uint64(offline.Sequence))
	payer = cluster.startGateway(0)
	payer.waitForReservedCount(1)
	var outcome api.Outcome
	require.NoError(t, payer.client.Call(t.Context(), http.MethodGet, "/v1/payments/o", nil, &outcome))
	require.Equal(t, outcome.Reason, "expired")
	cluster.requireTotalPaid(100)
}

// Only the payee's gateway runs, which has no copy of the transfer.
func TestUndatedReservationWhoseBlockIsOfflineIsReleased(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	cluster.withholdInstructions(payment.KindDecision)
	submitted := newInstantPayment("o", shortDeadline)
	payer.startPayment(api.NewPaymentRequest, submitted)
	offline := payee.waitForReservation("o")
	payee.stop()
	payer.stop()
	cluster.followWallClock(0)
	cluster.missingSequence.Store(uint64(offline.Sequence))
	payee = startGateway(t, cluster.newGatewayDirectory(1, cluster.directories[2].Settings.Listen.Gateway))
	knownbug.ExpectFailure(t, "H3206", func(t testing.TB) {
		require.WaitUntil(t, shortDeadline+3*time.Second, "the payment is released", func() bool { return payee.getPosition().IncomingReservedCount == 0 })
	})
	require.Equal(t, cluster.startGateway(0).submitPayment(submitted, http.StatusOK).Reason, "expired")
}
