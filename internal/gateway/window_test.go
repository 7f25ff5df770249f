package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// acceptAfterTheClose reserves submitted, closes the business day, whose date it returns, and accepts the payment.
func (c *scriptedCluster) acceptAfterTheClose(payer, payee *caller, submitted api.Payment) (reservationDate string) {
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
	reservation := payee.waitForReservation(submitted.ID)
	reservationDay := c.ledger.GetDay(payment.CurrentDay).Date
	// In this zone it is already tomorrow.
	c.ledger.ApplyMotion(application.Context{Time: c.chain.GetTime()}, application.Motion{"close-time", "24:00", "<+24>-24"})
	payee.decidePayment(reservation, true, "")
	outcome := waitForOutcome()
	require.Equal(c.t, outcome.Status == payment.StatusSettled && outcome.BusinessDay > reservationDay, true)
	return reservationDay.String()
}

func TestAcceptedPaymentIsHeldForTheWindowAfterItsDecision(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, submitted := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("p", time.Minute)
	submitted.Date = cluster.newDatedPayment("p", 0).Date
	cluster.acceptAfterTheClose(payer, payee, submitted)
	cluster.waitUntilNoReservationIsLeft(payer)
	cluster.setScript(func(*protocol.Request) delivery { return executeAndReply })
	cluster.advanceDays(windowDays)
	payer.requireOutcomes("duplicate_id repeated", cluster.newDatedPayment("p", 0), submitted)

	payer.stop()
	cluster.removeOutbox()
	payer = cluster.startPayer()
	payer.requireOutcomes("duplicate_id repeated", cluster.newDatedPayment("p", 0), submitted)
	cluster.advanceDays(1)
	payer.requireOutcomes("settled", cluster.newDatedPayment("p", 0))
}

func TestReturnMayNameTheDayOfTheReservation(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, submitted := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("p", time.Minute)
	submitted.TransactionID = "0001"
	reservationDate := cluster.acceptAfterTheClose(payer, payee, submitted)
	// This payment has the same transaction ID, and was reserved on the day on which the first one settled.
	later := submitted
	later.ID = "later"
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, later)
	payee.decidePayment(payee.waitForReservation(later.ID), true, "")
	waitForOutcome()

	returned := newReturn("r", "1", api.Original{TransactionID: "0001", Date: reservationDate})
	payee.requireOutcomes("settled repeated", returned, returned)
	payee.requireOutcomes("return_exceeds_original settled", newReturn("r2", "1", api.Original{ID: "p"}), newReturn("r3", "1", api.Original{ID: "later"}))
}

func TestCancelledIDStaysUsedAfterTheWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, cancelled := cluster.startPayer(), cluster.newDatedPayment("p", 0)
	first := payer.cancelPayment(cancelled, http.StatusOK, "cancelled")
	cluster.advanceDays(windowDays + 1)
	payer.requireSettled(cluster.newDatedPayment("other", 0))
	payer.stop()
	cluster.removeOutbox()
	payer = cluster.startPayer()
	payer.requireOutcomes("duplicate_id duplicate_id", cluster.newDatedPayment("p", 0), newPayment("p", "1"))
	require.Equal(t, *payer.cancelPayment(cancelled, http.StatusOK, "cancelled").Position, *first.Position)
	cluster.requireTotalPaid(100)
}

func TestRefusedCancellationStopsACopyWhoseDateIsBeyondTheWindow(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer, early := cluster.startPayer(), cluster.newDatedPayment("early", windowDays+3)
		payer.cancelPayment(early, http.StatusConflict, "future_date")
		cluster.advanceDays(windowDays + 3)
		payer.requireSettled(cluster.newDatedPayment("other", 0))
		location := payer.requireRedirect("/v1/payments", early)
		cluster.requireTotalPaid(100)
		payer.requireAccepted(location, "", early)
		cluster.requireTotalPaid(200)
	})
}

func TestCopyWithoutATokenStaysStoppedAfterA404(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, late := cluster.startPayer(), newPayment("late", "1")
	payer.requireNotFound("/v1/payments/late")
	payer.requireRedirect("/v1/payments", late)
	cluster.advanceDays(windowDays + 1)
	payer.requireSettled(cluster.newDatedPayment("other", 0))
	status, _ := payer.postOnce("/v1/payments", "", late)
	knownbug.ExpectFailure(t, "W3017", func(t testing.TB) { require.Equal(t, status, http.StatusTemporaryRedirect) })
}

func TestCopyWithoutATokenStaysStoppedAfterAFutureDate(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, early := cluster.startPayer(), cluster.newDatedPayment("early", windowDays)
	payer.requireOutcomes("future_date", early)
	cluster.advanceDays(windowDays)
	payer.requireRedirect("/v1/payments", early)
	cluster.advanceDays(1)
	payer.requireSettled(cluster.newDatedPayment("other", 0))
	status, _ := payer.postOnce("/v1/payments", "", early)
	knownbug.ExpectFailure(t, "W3017", func(t testing.TB) { require.Equal(t, status, http.StatusTemporaryRedirect) })
}

func TestCopyOfAStatusChangeWithoutATokenStaysStoppedAfterALaterChange(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	sendLateCopy := func() int {
		response := payer.sendRequest(http.MethodPut, api.GetAccountStatusPath(getAccountID(0)), api.AccountStatusRequest{Status: "open"})
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, payer.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
	cluster.advanceDays(windowDays)
	require.Equal(t, sendLateCopy(), http.StatusPreconditionFailed)
	cluster.advanceDays(1)
	payer.requireOutcomes("account_blocked", cluster.newDatedPayment("other", 0))
	status := sendLateCopy()
	knownbug.ExpectFailure(t, "W3017", func(t testing.TB) { require.Equal(t, status, http.StatusPreconditionFailed) })
}
