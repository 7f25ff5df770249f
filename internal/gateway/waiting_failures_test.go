package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestStandbyTakesOverFromACutOffPayerWhileItsOnlyRequestIsDeferred(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, standby := cluster.startManualPayee(), cluster.startPayer(), cluster.startStandby(2)
	standby.waitUntilReconciled(payer.requireSettled(newPayment("before", "1")))
	var payingSession uint64
	cluster.setScript(func(request *protocol.Request) delivery {
		cluster.chain.SetTime(time.Now())
		if payingSession != 0 && request.Session == payingSession {
			return withhold
		}
		if payingSession == 0 && hasInstruction(request, payment.KindTransfer) {
			payingSession = request.Session
		}
		return executeAndReply
	})
	waitForOutcome := standby.startPayment(api.NewPaymentRequest, newInstantPayment("p", longDeadline))
	reservation := payee.waitForReservation("p")
	require.WaitUntil(t, longDeadline/2, "the standby has taken over", func() bool { return standby.getStatus().Role == election.RolePaying })
	payee.decidePayment(reservation, true, "")
	require.Equal(t, waitForOutcome().Status, payment.StatusSettled)
	cluster.requireTotalPaid(200)
}

// H3206
func TestCallGetsExpiredAfterAHaltThatOutlastsTheDuplicateWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	submitted := newInstantPayment("p", shortDeadline)
	submitted.Date = cluster.chain.GetTime().UTC().Format(time.DateOnly)
	var haltDays int
	cluster.setScript(func(request *protocol.Request) delivery {
		cluster.chain.SetTime(time.Now().AddDate(0, 0, haltDays))
		if hasInstruction(request, payment.KindTransfer) {
			haltDays = windowDays + 2
		}
		return executeAndReply
	})
	require.Equal(t, payer.submitPayment(submitted, http.StatusOK).Reason, "expired")
	require.Equal(t, payee.getPosition().IncomingReservedCount, 0)
	cluster.requireTotalPaid(0)
}

func TestCallEndsOnceTheLedgerHasRefundedItsReservation(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	submitted := newInstantPayment("p", shortDeadline)
	submitted.Date = cluster.chain.GetTime().UTC().Format(time.DateOnly)
	// The block after the reservation is the first after a halt that outlasts the duplicate window, and the next one follows a second halt.
	var haltDays int
	cluster.setScript(func(request *protocol.Request) delivery {
		cluster.chain.SetTime(time.Now().AddDate(0, 0, haltDays))
		if hasInstruction(request, payment.KindTransfer) || haltDays == windowDays+2 {
			haltDays += windowDays + 2
		}
		return executeAndReply
	})
	response := payer.sendRequest(http.MethodPost, "/v1/payments?timeout_ms=30000", submitted)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, payee.getPosition().IncomingReservedCount, 0)
	cluster.requireTotalPaid(0)
	if !strings.Contains(string(body), "no longer reserved") {
		t.Fatalf("the response is %s, expected that the amount is no longer reserved", body)
	}
	require.Equal(t, cluster.countRequests(payment.KindRecordOutcome), 1)
	require.Equal(t, response.StatusCode, http.StatusGatewayTimeout)
}

// countRequests returns the number of distinct requests with an instruction of kind that have arrived.
func (c *scriptedCluster) countRequests(kind payment.Kind) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	digests := map[protocol.Hash]bool{}
	for _, request := range c.received {
		if hasInstruction(request, kind) {
			digests[request.Digest] = true
		}
	}
	return len(digests)
}
