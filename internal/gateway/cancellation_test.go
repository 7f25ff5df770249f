package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// cancelPayment requires the cancellation to get expectedResult, which is a reason or the status settled.
func (c *caller) cancelPayment(cancelled api.Payment, expectedStatus int, expectedResult string) api.Outcome {
	c.t.Helper()
	outcome := callEndpoint[api.Outcome](c, http.MethodPost, api.GetPaymentPath(cancelled.ID)+"/cancellation?timeout_ms=60000", cancelled, expectedStatus)
	require.Equal(c.t, formatReasons([]api.Outcome{outcome}), expectedResult)
	return outcome
}

func TestCancelledPaymentNeverExecutes(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer, standby := cluster.startPayer(), cluster.startStandby(1)
		cancelled, sameUETR := newPayment("p", "1"), newPayment("q", "1")
		cancelled.UETR, sameUETR.UETR = getUETR(1), getUETR(1)
		// The record of a lookup makes no cancellation stale.
		payer.requireNotFound("/v1/payments/p")
		expected := standby.cancelPayment(cancelled, http.StatusOK, "cancelled")
		require.Equal(t, fmt.Sprint(expected.Status, " ", expected.Repeated), "rejected false")
		expected.Repeated = true
		standby.stop()
		for range 2 {
			require.Equal(t, formatJSON(payer.submitPayment(cancelled, http.StatusOK)), formatJSON(expected))
			require.Equal(t, formatJSON(payer.cancelPayment(cancelled, http.StatusOK, "cancelled")), formatJSON(expected))
			found := callEndpoint[api.OrderedPayment](payer, http.MethodGet, "/v1/payments?uetr="+cancelled.UETR, nil, http.StatusOK)
			require.Equal(t, found.Amount+" "+found.Reason, "1.00 cancelled")
			payer.requireOutcomes("duplicate_id duplicate_id", newPayment("p", "2"), sameUETR)
			payer.stop()
			cluster.removeOutbox()
			cluster.advanceDays(windowDays + 1)
			payer = cluster.startPayer()
		}
		cluster.requireTotalPaid(0)
	})
}

func TestCancellationReturnsTheOutcomeOfAnExecutedOrPendingPayment(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer, executed, pending := cluster.startPayer(), newPayment("executed", "1"), newPayment("pending", "2")
		position := payer.requireSettled(executed)
		require.Equal(t, *payer.cancelPayment(executed, http.StatusOK, "settled").Position, position)
		cluster.treatPayments(withhold)
		payer.requireUnknownOutcome(pending)
		payer.requireError(http.MethodPost, "/v1/cancellations?timeout_ms=100", pending, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
		cluster.setScript(nil)
		cluster.releaseWithheld()
		payer.cancelPayment(pending, http.StatusOK, "settled")
		cluster.requireTotalPaid(300)
	})
}

func TestWithheldRequestDoesNotExecuteAfterACancellationAtTheNextPayer(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer, submitted := cluster.startPayer(), newPayment("p", "1")
		cluster.withholdPayment(submitted.ID)
		payer.requireUnknownOutcome(submitted)
		payer.stop()
		cluster.startStandby(1).cancelPayment(submitted, http.StatusOK, "cancelled")
		cluster.releaseWithheld()
		cluster.requireTotalPaid(0)
	})
}

func TestPaymentAndItsConcurrentCancellationGetOneOutcome(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	var paid, cancelled [50]api.Outcome
	var requests sync.WaitGroup
	for index := range paid {
		submitted := newPayment(fmt.Sprint("p", index), "1")
		for path, outcome := range map[string]*api.Outcome{"/v1/payments": &paid[index], api.CancellationsPath: &cancelled[index]} {
			requests.Go(func() {
				if err := payer.client.Call(t.Context(), http.MethodPost, path, submitted, outcome); err != nil {
					t.Error(err)
				}
			})
		}
	}
	requests.Wait()
	require.Equal(t, formatReasons(cancelled[:]), formatReasons(paid[:]))
	cluster.requireTotalPaid(100 * int64(strings.Count(formatReasons(paid[:]), "settled")))
}

func TestCancellationPassesTheChecksOfItsPayment(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		payer, dated, early := cluster.startPayer(), cluster.newDatedRow("dated", "1", 0), cluster.newDatedRow("early", "1", 1)
		payer.requireSettled(newPayment("used", "1"))
		payer.cancelPayment(newPayment("used", "2"), http.StatusConflict, "duplicate_id")
		require.Equal(t, payer.cancelPayment(early, http.StatusConflict, "future_date").Status, api.StatusUnknown)
		payer.cancelPayment(dated, http.StatusOK, "cancelled")
		payer.requireError(http.MethodPost, "/v1/payments/other/cancellation", dated, http.StatusBadRequest, api.CodeInvalidRequest, `expected "other"`)
		cluster.advanceDays(windowDays)
		payer.requireRedirect("/v1/payments", early)
		cluster.advanceDays(1)
		payer.waitUntilReady()
		if cluster.directories[0].Cluster.FormatVersion < int(protocol.Version6) {
			require.Equal(t, payer.cancelPayment(dated, http.StatusConflict, "expired_date").Status, api.StatusUnknown)
		} else {
			require.Equal(t, payer.cancelPayment(dated, http.StatusOK, "cancelled").Repeated, true)
		}
		cluster.requireTotalPaid(100)
	})
}

func TestEveryIDCanBeCancelled(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	for _, id := range []string{".", "..", "/", "a//b", "a/cancellation", "50%?#", "ü"} {
		byBody := callEndpoint[api.Outcome](payer, http.MethodPost, api.CancellationsPath, newPayment(id, "1"), http.StatusOK)
		require.Equal(t, *standby.cancelPayment(newPayment(id, "1"), http.StatusOK, "cancelled").Position, *byBody.Position)
	}
}

func TestCancelledReturnLeavesItsOriginalReturnable(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		cluster.startGateway(1).requireSettled(newIncomingPayment("p", 1))
		payee, cancelled := cluster.startPayer(), newReturn("r", "10", api.Original{ID: "p"})
		payee.cancelPayment(newReturn("r", "10", api.Original{ID: "absent"}), http.StatusConflict, "unknown_original")
		payee.cancelPayment(cancelled, http.StatusOK, "cancelled")
		outcomes := payee.submitPlainBatch(cancelled, newReturn("other", "10", api.Original{ID: "p"}))
		require.Equal(t, formatReasons(outcomes), "cancelled settled")
		payee.cancelPayment(newReturn("other", "10", api.Original{ID: "p"}), http.StatusOK, "settled")
	})
}

func TestCancellationOfAFundingNeverHidesItsExecutionByAnotherAgent(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		newFunding := func(id string) api.Payment {
			return api.Payment{Purpose: "funding", ID: id, Creditor: getAccountID(1), Amount: "5"}
		}
		first, second := cluster.startPayer(), cluster.startGateway(2)
		cluster.nameAgent("0")
		callEndpoint[api.Outcome](first, http.MethodPost, api.LiquidityPath, newFunding("executed"), http.StatusOK)
		first.cancelPayment(newFunding("cancelled"), http.StatusOK, "cancelled")
		require.Equal(t, callEndpoint[api.Outcome](first, http.MethodPost, api.LiquidityPath, newFunding("cancelled"), http.StatusOK).Reason, "cancelled")
		cluster.nameAgent("2")
		if cluster.directories[0].Cluster.FormatVersion == int(protocol.Version4) {
			second.requireError(http.MethodPost, api.CancellationsPath, newFunding("executed"), http.StatusServiceUnavailable, api.CodeUnavailable, "resend the transfer")
			callEndpoint[api.Outcome](second, http.MethodPost, api.LiquidityPath, newFunding("cancelled"), http.StatusConflict)
		} else {
			second.cancelPayment(newFunding("executed"), http.StatusOK, "settled")
			require.Equal(t, callEndpoint[api.Outcome](second, http.MethodPost, api.LiquidityPath, newFunding("cancelled"), http.StatusOK).Reason, "cancelled")
		}
		cluster.requireTotalPaid(500)
	})
}
