package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func getUETR(number int) string { return fmt.Sprintf("8a562c67-ca16-48ba-b074-%012d", number) }

func (c *caller) submitBatch(payments ...api.Payment) []api.Outcome {
	c.t.Helper()
	return callEndpoint[api.BatchOutcome](c, http.MethodPost, "/v1/payment-batches", api.Batch{Payments: payments}, http.StatusOK).Outcomes
}

// requireOutcomes submits a batch. expected has a word for each payment: repeated, its reason, or settled.
func (c *caller) requireOutcomes(expected string, payments ...api.Payment) {
	c.t.Helper()
	var words []string
	for _, outcome := range c.submitBatch(payments...) {
		words = append(words, classifyOutcome(&outcome))
	}
	require.Equal(c.t, strings.Join(words, " "), expected)
}

// newDatedPayment returns a payment of one unit, dated dayOffset days after the cluster's current day.
func (c *scriptedCluster) newDatedPayment(id string, dayOffset int) api.Payment {
	dated := newPayment(id, "1")
	dated.Date = c.chain.GetTime().AddDate(0, 0, dayOffset).Format(time.DateOnly)
	return dated
}

func (c *scriptedCluster) advanceDays(dayCount int) {
	c.chain.SetTime(c.chain.GetTime().AddDate(0, 0, dayCount))
}

func TestRepeatedCallIsMarkedAndKeepsItsTime(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, expectedTime := cluster.startGateway(0), cluster.chain.GetTime()
	for _, expected := range []bool{false, true} {
		for _, submitted := range []api.Payment{newPayment("settled", "1"), newPayment("rejected", "0")} {
			outcome := gateway.submitPayment(submitted, http.StatusOK)
			require.Equal(t, outcome.Repeated, expected)
			require.Equal(t, outcome.Time, expectedTime)
		}
		cluster.advanceDays(1)
	}
	require.Equal(t, callEndpoint[api.OrderedPayment](gateway, http.MethodGet, "/v1/payments?id=settled", nil, http.StatusOK).Time, expectedTime)
	require.Equal(t, callEndpoint[api.StreamPage](gateway, http.MethodGet, "/v1/stream/page", nil, http.StatusOK).Payments[0].Time, expectedTime)
}

func TestRepeatedRowOfABatchIsMarked(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startGateway(0).requireOutcomes("settled repeated duplicate_id repeated duplicate_id",
		newPayment("p", "1"), newPayment("p", "1"), newPayment("p", "2"), newPayment("p", "1"), newPayment("p", "2"))
	cluster.requireTotalPaid(100)
}

func TestEveryFieldIsPartOfTheContent(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, original := cluster.startGateway(0), cluster.newDatedPayment("p", 0)
	original.UETR, original.EndToEndID, original.InstructionID, original.TransactionID = getUETR(1), "e", "i", "t"
	gateway.requireSettled(original)
	for _, changeField := range []func(*api.Payment){
		func(p *api.Payment) { p.Date = cluster.newDatedPayment("", -1).Date },
		func(p *api.Payment) { p.Date = "" },
		func(p *api.Payment) { p.UETR = getUETR(2) },
		func(p *api.Payment) { p.EndToEndID = "other" },
		func(p *api.Payment) { p.InstructionID = "" },
		func(p *api.Payment) { p.TransactionID = "other" },
		func(p *api.Payment) { p.ExpectedCreditorMember = new(protocol.MemberID(1)) },
	} {
		changed := original
		changeField(&changed)
		gateway.requireOutcomes("duplicate_id", changed)
	}
	respelled := original
	respelled.Debtor, respelled.Creditor, respelled.UETR = strings.ToLower(original.Debtor), "ZZ39 0000 0000 0000 0000 01", strings.ToUpper(original.UETR)
	gateway.requireOutcomes("repeated", respelled)
	cluster.requireTotalPaid(100)
}

func TestUETRIsPaidOnce(t *testing.T) {
	withUETR := func(id string, number int) api.Payment {
		submitted := newPayment(id, "1")
		submitted.UETR = getUETR(number)
		return submitted
	}
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	// A duplicate uses up neither of its identifiers.
	gateway.requireOutcomes("settled duplicate_id duplicate_id settled", withUETR("a", 1), withUETR("b", 1), withUETR("a", 2), withUETR("b", 2))
	gateway.stop()
	cluster.removeOutbox()
	gateway = cluster.startGateway(0)
	gateway.requireOutcomes("duplicate_id repeated", withUETR("c", 2), withUETR("a", 1))
	require.Equal(t, callEndpoint[api.OrderedPayment](gateway, http.MethodGet, "/v1/payments?uetr="+strings.ToUpper(getUETR(2)), nil, http.StatusOK).ID, "b")
	gateway.requireError(http.MethodGet, "/v1/payments?uetr="+getUETR(3), nil, http.StatusNotFound, api.CodeNotFound, "")
	cluster.requireTotalPaid(200)
}

func TestFutureDateUsesUpNoID(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, early := cluster.startGateway(0), cluster.newDatedPayment("early", 1)
	gateway.requireOutcomes("future_date future_date settled", early, cluster.newDatedPayment("p", 1), cluster.newDatedPayment("p", 0))
	cluster.advanceDays(1)
	gateway.requireOutcomes("settled", early)
	cluster.requireTotalPaid(200)
}

func TestPaymentOlderThanTheWindowIsNeverReportedRejected(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, dated, undated := cluster.startGateway(0), cluster.newDatedPayment("p", -1), newPayment("undated", "1")
	gateway.requireOutcomes("settled settled", dated, undated)
	gateway.stop()
	restoreOutbox := cluster.copyOutbox()
	requireUnknownStatus := func() {
		t.Helper()
		require.Equal(t, gateway.submitPayment(dated, http.StatusConflict), api.Outcome{ID: "p", Result: api.Result{Status: "unknown", Reason: "expired_date"}})
	}

	// The window runs from the day of execution.
	cluster.advanceDays(windowDays)
	gateway = cluster.startGateway(0)
	gateway.waitUntilReady()
	gateway.requireOutcomes("repeated", dated)
	cluster.advanceDays(1)
	gateway.waitUntilReady()
	requireUnknownStatus()

	reused := cluster.newDatedPayment("p", 0)
	gateway.requireOutcomes("settled repeated", reused, undated)
	requireUnknownStatus()
	gateway.stop()
	restoreOutbox()
	cluster.startGateway(0).requireOutcomes("repeated repeated", reused, undated)
	cluster.requireTotalPaid(300)
}

// fillQueue leaves count instructions unresolved in a paying gateway whose requests are withheld.
func (c *caller) fillQueue(count int) {
	read, err := payment.AppendReadBalance(nil, "a")
	require.NoError(c.t, err)
	paying := c.gateway.elector
	runUntilStopped(c.t, func(ctx context.Context) {
		_, _ = paying.GetRoute().Term.Read(ctx, &dispatch.Attempt{}, slices.Repeat([][]byte{read}, count)...)
	})
	require.WaitUntil(c.t, time.Minute, "the queue is filled", func() bool { return paying.GetStatus().UnresolvedCount >= count })
}

func TestKnownOutcomeDoesNotWaitForTheBacklog(t *testing.T) {
	for _, backlogCount := range []int{dispatch.MaxUnresolved / 2, dispatch.MaxUnresolved} {
		t.Run(fmt.Sprint(backlogCount), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway, payments := cluster.startGateway(0), newPayments("p", 1000)
			gateway.submitBatch(payments...)
			cluster.setScript(func(*protocol.Request) delivery { return withhold })
			gateway.fillQueue(backlogCount)
			requireAscendingOutcomes(t, gateway.submitBatch(payments...))
			gateway.requireSettled(payments[0])
			gateway.submitPayment(newPayment("p1", "5"), http.StatusConflict)
		})
	}
}

func TestOutcomesAndEventsNameTheBusinessDayOfExecution(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, expected := cluster.startGateway(0), payment.GetDate(cluster.chain.GetTime())
	payments := []api.Payment{newPayment("undated", "1"), newPayment("rejected", "0"), cluster.newDatedPayment("dated", -2)}
	for range 2 {
		for _, outcome := range gateway.submitBatch(payments...) {
			require.Equal(t, outcome.BusinessDay, expected)
		}
		events := callEndpoint[api.StreamPage](gateway, http.MethodGet, "/v1/stream/page", nil, http.StatusOK).Payments
		require.Equal(t, [3]payment.Date{events[0].BusinessDay, events[1].BusinessDay, events[2].BusinessDay}, [3]payment.Date{expected, expected, expected})
		cluster.advanceDays(1)
	}
	found, err := cluster.openPaymentClient().FindByID(t.Context(), "undated")
	require.NoError(t, err)
	require.Equal(t, found.BusinessDay, expected)
}

// No replica tells the gateways that the cutoff has moved.
func TestExpiredIDIsFreeAtOnceAndNamesItsNewPaymentEverywhere(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReconciled(payer.requireSettled(cluster.newDatedPayment("p", 0)))
	cluster.hasStaleQueries.Store(true)
	cluster.advanceDays(windowDays + 1)
	standby.requireFound("p", payer.requireSettled(cluster.newDatedPayment("p", 0)))
}
