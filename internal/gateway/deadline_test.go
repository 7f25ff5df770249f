package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newPaymentWithDeadline(id string, deadline time.Time) api.Payment {
	submitted := newPayment(id, "1")
	submitted.ExpiresAt = payment.NewDeadline(deadline).String()
	return submitted
}

// followWallClock gives each later block the current time plus offset.
func (c *scriptedCluster) followWallClock(offset time.Duration) {
	c.setScript(func(*protocol.Request) delivery {
		c.chain.SetTime(time.Now().Add(offset))
		return executeAndReply
	})
}

func TestDeadlineIsAPartOfThePayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.followWallClock(0)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	timely := newPayment("timely", "1")
	timely.ExpiresAt = "2999-01-01T01:00:00.1239+01:00"
	standby.requireSettled(timely)
	found := callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments/timely", nil, http.StatusOK)
	require.Equal(t, found.ExpiresAt, "2999-01-01T00:00:00.123Z")
	payer.requireOutcomes("repeated duplicate_id duplicate_id", found.Payment, newPayment("timely", "1"), newPaymentWithDeadline("timely", time.Now()))

	timely.ExpiresAt = "2999-01-01T00:00:00"
	payer.requireError(http.MethodPost, "/v1/payments", timely, http.StatusBadRequest, api.CodeInvalidRequest, "expires_at is not a time")
	returned := api.Payment{ID: "r", Amount: "1", Purpose: "return", Original: &api.Original{ID: "p"}, ExpiresAt: found.ExpiresAt}
	payer.requireError(http.MethodPost, "/v1/payments", returned, http.StatusBadRequest, api.CodeInvalidRequest, "takes only")
	cluster.requireTotalPaid(100)
}

func TestSignedPaymentExpiresInALaterBlock(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.followWallClock(0)
	payer, deadline := cluster.startPayer(), time.Now().Add(time.Hour)
	payer.requireSettled(newPaymentWithDeadline("timely", deadline))
	late := newPaymentWithDeadline("late", deadline)
	cluster.treatPayments(withhold)
	payer.requireUnknownOutcome(late)
	cluster.waitForRequests(2)
	cluster.setScript(nil)
	cluster.chain.SetTime(deadline.Add(time.Millisecond))
	cluster.releaseWithheld()
	require.Equal(t, payer.submitPayment(late, http.StatusOK).Reason, "expired")
	payer.cancelPayment(late, http.StatusOK, "expired")
	cluster.requireTotalPaid(100)
}

func TestUnsignedPaymentExpiresAlthoughBlockTimeLags(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, blockTime := cluster.startPayer(), cluster.chain.GetTime()
	// Block time never decreases, so it lags only from here on.
	time.Sleep(time.Until(blockTime.Add(time.Second)))
	cluster.followWallClock(-time.Second)
	late := newPaymentWithDeadline("late", time.Now().Add(-time.Millisecond))
	outcome := payer.submitPayment(late, http.StatusOK)
	require.Equal(t, outcome.Status+" "+outcome.Reason, "rejected expired")
	payer.stop()
	cluster.removeOutbox()
	payer = cluster.startPayer()
	require.Equal(t, *payer.cancelPayment(late, http.StatusOK, "expired").Position, *outcome.Position)
	paymentIDs, _ := payer.readStream("")
	require.Equal(t, strings.TrimSpace(paymentIDs), "late")
	cluster.requireTotalPaid(0)
}

func TestNewDeadlineIsRefusedWhileBlockTimeDiffers(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.followWallClock(0)
	payer, deadline := cluster.startPayer(), time.Now().Add(time.Hour)
	earlier, refused := newPaymentWithDeadline("earlier", deadline), newPaymentWithDeadline("refused", deadline)
	payer.requireSettled(earlier)
	cluster.followWallClock(time.Minute)
	payer.requireSettled(newPayment("plain", "1"))
	payer.requireError(http.MethodPost, "/v1/payments", refused, http.StatusServiceUnavailable, api.CodeUnavailable, "block time differs")
	payer.requireOutcomes("repeated", earlier)
	payer.cancelPayment(refused, http.StatusOK, "cancelled")
	cluster.requireTotalPaid(200)
}

func TestDeadlineNeedsVersion5(t *testing.T) {
	t.Parallel()
	cluster := startScriptedClusterOfVersion(t, protocol.Version4, nil)
	refused := newPaymentWithDeadline("p", time.Now().Add(time.Hour))
	payer := cluster.startPayer()
	for _, path := range []string{"/v1/payments", "/v1/cancellations"} {
		payer.requireError(http.MethodPost, path, refused, http.StatusServiceUnavailable, api.CodeUnavailable, "need protocol version 5")
	}
	payer.requireSettled(newPayment("p", "1"))
}
