package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func formatReasons(outcomes []api.Outcome) string {
	var reasons []string
	for _, outcome := range outcomes {
		reasons = append(reasons, cmp.Or(outcome.Reason, outcome.Status))
	}
	return strings.Join(reasons, " ")
}

// submitPlainBatch sends no fencing token.
func (c *caller) submitPlainBatch(payments ...api.Payment) []api.Outcome {
	c.t.Helper()
	return callEndpoint[api.BatchOutcome](c, http.MethodPost, "/v1/payment-batches?timeout_ms=60000", api.Batch{Payments: payments}, http.StatusOK).Outcomes
}

func (c *scriptedCluster) newDatedRow(id, amount string, dayOffset int) api.Payment {
	dated := c.newDatedPayment(id, dayOffset)
	dated.Amount = amount
	return dated
}

func TestSecondUseOfAFreeIDExecutesBeforeLaterRows(t *testing.T) {
	for reason, dayOffset := range map[string]int{"future_date": 1, "expired_date": -2 * windowDays} {
		t.Run(reason, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			balance := modelCurrency.FormatAmount(payment.GeneratedBalance)
			outcomes := cluster.startPayer().submitPlainBatch(cluster.newDatedRow("p", balance, dayOffset), newPayment("p", balance), newPayment("q", balance))
			require.Equal(t, formatReasons(outcomes), reason+" settled insufficient_funds")
		})
	}
}

func TestSecondReturnOfAnOriginalExecutesBeforeLaterRows(t *testing.T) {
	cluster := newScriptedCluster(t)
	original := selectPosition(cluster.startPayer().requireSettled(newPayment("p", "1")))
	outcomes := cluster.startGateway(1).submitPlainBatch(
		api.Payment{ID: "first", Purpose: "return", Amount: "1", Original: &original, Debtor: getAccountID(2)},
		api.Payment{ID: "second", Purpose: "return", Amount: "1", Original: &original},
		api.Payment{ID: "q", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: modelCurrency.FormatAmount(payment.GeneratedBalance + 100)},
	)
	require.Equal(t, formatReasons(outcomes), "not_authorized settled insufficient_funds")
}

func TestDuplicateRowsOfABatchNeedNoFurtherRequest(t *testing.T) {
	cluster := newScriptedCluster(t)
	outcomes := cluster.startPayer().submitPlainBatch(
		newPayment("p", "1"), newPayment("p", "2"),
		cluster.newDatedRow("q", "1", -2*windowDays), cluster.newDatedRow("q", "2", -2*windowDays), newPayment("r", "1"),
	)
	require.Equal(t, formatReasons(outcomes), "settled duplicate_id expired_date expired_date settled")
	require.Equal(t, outcomes[4].Sequence, outcomes[0].Sequence)
}

func TestRefusedRowStaysRefusedInATakeoverAcrossADayClose(t *testing.T) {
	for _, current := range []struct {
		reason     string
		usesClient bool
	}{{"future_date", false}, {"future_date", true}, {"duplicate_id", false}} {
		t.Run(fmt.Sprintf("%+v", current), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer, standby := cluster.startPayer(), cluster.startStandby(1)
			standby.waitUntilReconciled(payer.requireSettled(cluster.newDatedRow("used", "1", 0)))
			rows := []api.Payment{cluster.newDatedRow("early", "2", 1), newPayment("later", "4")}
			if current.reason == "duplicate_id" {
				rows[0] = newPayment("used", "2")
				cluster.chain.SetTime(cluster.chain.GetTime().AddDate(0, 0, windowDays))
			}
			cluster.treatPayments(executeWithoutReply)
			answers := make(chan []api.Outcome, 1)
			go func() {
				defer close(answers)
				if !current.usesClient {
					answers <- standby.submitPlainBatch(rows...)
				} else if outcomes, err := standby.client.SubmitBatch(t.Context(), rows); err == nil {
					answers <- outcomes
				}
			}()
			cluster.waitForRequests(2)
			cluster.chain.SetTime(cluster.chain.GetTime().Add(24 * time.Hour))
			payer.stop()
			cluster.setScript(nil)
			require.Equal(t, formatReasons(<-answers), current.reason+" settled")
			cluster.requireTotalPaid(500)
		})
	}
}

func TestReturnSeesTheEarlierRowsOfItsBatch(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startGateway(1).requireSettled(api.Payment{ID: "shared", Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: "1"})
	var rows []api.Payment
	for _, id := range []string{"unique", "shared"} {
		rows = append(rows, api.Payment{ID: id, Debtor: getAccountID(0), Creditor: getAccountID(replicaCount), Amount: "1"},
			api.Payment{ID: "return-" + id, Purpose: "return", Amount: "1", Original: &api.Original{ID: id}})
	}
	gateway := cluster.startPayer()
	for range 2 {
		require.Equal(t, formatReasons(gateway.submitPlainBatch(rows...)), "settled settled settled ambiguous_original")
	}
}

func TestSupersededPayerGivesANewBatchNoSequenceBeforeAnEarlierRefusal(t *testing.T) {
	for _, usesClient := range []bool{false, true} {
		t.Run(fmt.Sprint("with the client: ", usesClient), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			cluster.directories[0].Settings.Gateway.AdvertiseAddress = cluster.directories[3].Settings.Listen.Gateway
			superseded := cluster.startPayer()
			cluster.hasStaleQueries.Store(true)
			successor := cluster.startStandby(1)
			successor.requireSettled(cluster.newDatedRow("used", "1", 0))
			rows := []api.Payment{newPayment("used", "2"), newPayment("q", "1"), newPayment("q", "2"), newPayment("last", "1")}
			successor.requireOutcomes("duplicate_id", rows[0])
			cluster.advanceDays(windowDays + 1)
			submitRows := superseded.submitPlainBatch
			if usesClient {
				submitRows = func(rows ...api.Payment) []api.Outcome { return cluster.retryBatch(superseded.client, rows...) }
			}
			require.Equal(t, formatReasons(submitRows(rows...)), "settled settled duplicate_id settled")
		})
	}
}
