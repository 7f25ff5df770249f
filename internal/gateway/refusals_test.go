package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// submitWithRetries sends rows as one batch of member 0 to gatewayURL.
func (c *scriptedCluster) submitWithRetries(gatewayURL string, rows ...api.Payment) []api.Outcome {
	c.t.Helper()
	member, err := api.NewClient(c.directories[0], gatewayURL)
	require.NoError(c.t, err)
	defer member.Close()
	return c.retryBatch(member, rows...)
}

func (c *scriptedCluster) retryBatch(member *api.Client, rows ...api.Payment) []api.Outcome {
	c.t.Helper()
	batch, err := api.EncodeBatch(rows)
	require.NoError(c.t, err)
	var answer api.BatchOutcome
	require.WaitUntil(c.t, maxTimeout, "the batch is answered", func() bool {
		return member.Call(c.t.Context(), http.MethodPost, "/v1/payment-batches", batch, &answer) == nil
	})
	return answer.Outcomes
}

func newOwnPayment(id string) api.Payment {
	return api.Payment{ID: id, Debtor: getAccountID(0), Creditor: getAccountID(replicaCount), Amount: "1"}
}

func TestAutomaticRetryDoesNotReturnALaterOwnPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	proxyURL := cluster.startAnswerLosingProxy(func() { payer.requireSettled(newOwnPayment("other-call")) })
	rows := []api.Payment{newReturn("a", "1", api.Original{ID: "other-call"}), newReturn("b", "1", api.Original{ID: "later-row"}), newOwnPayment("later-row")}
	require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, rows...)), "unknown_original unknown_original settled")
	require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, rows...)), "settled settled settled")
}

func TestAutomaticRetryThroughAStandbyKeepsEachKindOfDuplicateRefused(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startStandby(1)
	holder, byUETR := cluster.newDatedRow("holder", "7", 0), newPayment("by-uetr", "1")
	holder.UETR = "8a562c67-ca16-48ba-b074-65581be6f011"
	byUETR.UETR = holder.UETR
	payer.requireOutcomes("settled settled settled", holder, cluster.newDatedRow("by-id", "7", 0), cluster.newDatedRow("return", "7", 0))
	standby := cluster.startGateway(0)
	standby.waitUntilReady()
	cluster.advanceDays(windowDays)
	payer.requireSettled(newOwnPayment("original"))
	proxyURL := cluster.startAnswerLosingProxy(func() { cluster.advanceDays(1) })
	rows := []api.Payment{newPayment("by-id", "1"), byUETR, newReturn("return", "1", api.Original{ID: "original"}), newPayment("last", "1")}
	require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, rows...)), "duplicate_id duplicate_id duplicate_id settled")
	require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, rows...)), "settled settled settled settled")
}

// Whether the payer has read the close of the day before the retry decides whether it can see the successor.
func TestAutomaticRetryDoesNotReturnTheSuccessorOfAnExceededOriginal(t *testing.T) {
	for _, readsCalendar := range []bool{false, true} {
		t.Run(fmt.Sprint("after a read of the calendar: ", readsCalendar), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer := cluster.startPayer()
			cluster.startGateway(1).requireSettled(api.Payment{ID: "shared", Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: "1"})
			cluster.advanceDays(windowDays)
			sender := cluster.startGateway(2)
			proxyURL := cluster.startAnswerLosingProxy(func() {
				cluster.advanceDays(1)
				sender.requireSettled(api.Payment{ID: "shared", Debtor: getAccountID(2), Creditor: getAccountID(0), Amount: "2"})
				if readsCalendar {
					payer.waitUntilReady()
				}
			})
			rows := []api.Payment{newReturn("first", "2", api.Original{ID: "shared"}), newPayment("second", "1")}
			require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, rows...)), "return_exceeds_original settled")
			require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, rows...)), "settled settled")
		})
	}
}

func TestRefusalsOfALaterSegmentDoNotMakeEarlierRowsRepeated(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startGateway(1).requireSettled(newIncomingPayment("shared", 1))
	payer := cluster.startPayer()
	for _, isRepeated := range []bool{false, true} {
		outcomes, err := payer.client.SubmitBatch(t.Context(), []api.Payment{newOwnPayment("shared"), newReturn("r", "1", api.Original{ID: "shared"}), newPayment("last", "1")})
		require.NoError(t, err)
		require.Equal(t, formatReasons(outcomes), "settled ambiguous_original settled")
		require.Equal(t, [2]bool{outcomes[0].Repeated, outcomes[2].Repeated}, [2]bool{isRepeated, isRepeated})
	}
}

func TestLargestBatchOfRefusalsPassesNginx(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer().requireSettled(cluster.newDatedRow("used", "7", 0))
	rows := append(slices.Repeat([]api.Payment{newPayment("used", "1")}, api.MaxBatchPayments-2), cluster.newDatedRow("early", "1", 1), newPayment("last", "1"))
	outcomes := cluster.submitWithRetries(cluster.startNginx("http://"+cluster.directories[0].Settings.Listen.Gateway, "client_max_body_size 16m;"), rows...)
	require.Equal(t, formatReasons(outcomes[len(rows)-3:]), "duplicate_id future_date settled")
}

func TestAutomaticRetryThatOutlastsTheDuplicateWindowKeepsTheBatchInOrder(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	proxyURL := cluster.startAnswerLosingProxy(func() { cluster.advanceDays(windowDays + 1) })
	outcomes := cluster.submitWithRetries(proxyURL, cluster.newDatedRow("p", "7", 0), newPayment("p", "1"), newPayment("last", "1"))
	require.Equal(t, outcomes[2].Repeated, true)
	require.Equal(t, outcomes[1].Reason, "duplicate_id")
	require.Equal(t, formatReasons(cluster.submitWithRetries(proxyURL, newPayment("p", "1"), newPayment("last", "1"))), "settled settled")
}

// sendBatchAttempt copies the fencing token and the pin of the answer to header.
func (c *caller) sendBatchAttempt(header http.Header, rows ...api.Payment) (status int) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "http://"+c.gateway.directory.Settings.Listen.Gateway+"/v1/payment-batches?timeout_ms=60000",
		strings.NewReader(formatJSON(api.Batch{Payments: rows})))
	require.NoError(c.t, err)
	request.Header, request.Close = header.Clone(), true
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	for _, name := range []string{api.FenceHeader, api.BatchSequenceHeader, api.BusinessDayHeader} {
		if value := response.Header.Get(name); value != "" {
			header.Set(name, value)
		}
	}
	return response.StatusCode
}

func TestLateCopyOfAnAttemptWithoutThePinIsRefused(t *testing.T) {
	for _, reason := range []string{"duplicate_id", "future_date", "unknown_original"} {
		t.Run(reason, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer, header := cluster.startPayer(), http.Header{api.FenceHeader: {"0.0"}, api.BatchSequenceHeader: {"0"}}
			payer.requireSettled(cluster.newDatedRow("holder", "7", 0))
			cluster.advanceDays(windowDays)
			payer.waitUntilReady()
			require.Equal(t, payer.sendBatchAttempt(header, newPayment("unused", "1")), http.StatusPreconditionFailed)
			rows := []api.Payment{map[string]api.Payment{
				"duplicate_id": newPayment("holder", "1"), "future_date": cluster.newDatedRow("first", "1", 1),
				"unknown_original": newReturn("first", "1", api.Original{ID: "original"}),
			}[reason], newPayment("last", "1")}
			header.Set(api.BatchSequenceHeader, "0")
			header.Del(api.BusinessDayHeader)
			lateHeader := header.Clone()
			require.Equal(t, payer.sendBatchAttempt(header, rows...), http.StatusPreconditionFailed)
			require.Equal(t, payer.sendBatchAttempt(header, rows...), http.StatusOK)
			cluster.advanceDays(1)
			payer.requireSettled(newOwnPayment("original"))
			require.Equal(t, payer.sendBatchAttempt(lateHeader, rows...), http.StatusPreconditionFailed)
			payer.sendBatchAttempt(header, rows...)
			require.Equal(t, payer.sendBatchAttempt(header, rows...), http.StatusOK)
			payer.requireOutcomes("settled repeated", rows...)
		})
	}
}

func TestFenceOnALaterSegmentMarksNoNewRowAsRepeated(t *testing.T) {
	cluster := newScriptedCluster(t)
	member, err := api.NewClient(cluster.directories[0], cluster.startPayer().baseURL)
	require.NoError(t, err)
	defer member.Close()
	// The client now has a valid fencing token, so only the second segment is refused.
	cluster.retryBatch(member, newPayment("earlier", "1"))
	rows := []api.Payment{
		newOwnPayment("original"), newReturn("return", "1", api.Original{ID: "original"}), cluster.newDatedRow("future", "1", 1), newPayment("last", "1"),
	}
	for _, isRepeated := range []bool{false, true} {
		outcomes := cluster.retryBatch(member, rows...)
		require.Equal(t, formatReasons(outcomes), "settled settled future_date settled")
		for _, index := range []int{0, 1, 3} {
			require.Equal(t, outcomes[index].Repeated, isRepeated)
		}
	}
}

// W2013: the last row is a second match for the original of the returns.
func TestRetryOfABatchRepeatsThatAReturnExceedsItsOriginal(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	original, later := newOwnPayment("original"), newOwnPayment("later")
	original.EndToEndID = "shared"
	later.EndToEndID = "shared"
	payer.requireSettled(original)
	selector := api.Original{EndToEndID: "shared"}
	batch, err := api.EncodeBatch([]api.Payment{newReturn("first", "1", selector), newReturn("second", "1", selector), later})
	require.NoError(t, err)
	for range 2 {
		var response api.BatchOutcome
		require.NoError(t, payer.client.SendWithRetries(t.Context(), api.NewBatchRequest(batch, &response)))
		require.Equal(t, response.Outcomes[1].Reason, "return_exceeds_original")
	}
}
