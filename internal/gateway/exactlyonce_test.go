package gateway

import (
	"fmt"
	"net/http"
	"reflect"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRepeatedIDReturnsTheOriginalOutcome(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	position := gateway.requireSettled(newPayment("p", "12.50"))
	rejected := gateway.submitPayment(newPayment("r", "99999999.00"), http.StatusOK)
	if rejected.Status != "rejected" || rejected.Reason != "insufficient_funds" {
		t.Fatalf("outcome is %+v", rejected)
	}
	rejected.Repeated = true
	for _, prepare := range []func(){func() {}, cluster.removeOutbox} {
		gateway.stop()
		prepare()
		gateway = cluster.startGateway(0)
		if repeated := gateway.requireSettled(newPayment("p", "12.5")); repeated != position {
			t.Errorf("the repeated payment is at %v, expected %v", repeated, position)
		}
		if repeated := gateway.submitPayment(newPayment("r", "99999999.00"), http.StatusOK); !reflect.DeepEqual(repeated, rejected) {
			t.Errorf("the repeated rejection is %+v, expected %+v", repeated, rejected)
		}
		expected := api.Outcome{ID: "p", Result: api.Result{Status: "unknown", Reason: "duplicate_id"}}
		if actual := gateway.submitPayment(newPayment("p", "12.51"), http.StatusConflict); actual != expected {
			t.Errorf("other content has outcome %+v, expected %+v", actual, expected)
		}
	}
	// An ID is unique per member.
	cluster.startGateway(2).requireSettled(api.Payment{ID: "p", Debtor: getAccountID(2), Creditor: getAccountID(1), Amount: "1"})
	cluster.requireTotalPaid(1350)
}

func TestConcurrentCallsWithOneIDExecuteOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for index := range 100 {
				if outcome, err := gateway.client.SubmitPayment(t.Context(), newPayment(fmt.Sprint(index), "0.01")); err != nil || outcome.Status != "settled" {
					t.Errorf("payment %d has outcome %+v and error %v", index, outcome, err)
				}
			}
		})
	}
	group.Wait()
	cluster.requireTotalPaid(100)
}

// A faulty origin withholds a signed request. The outbox is lost and rebuilt without it, the member
// retries, and the origin releases the request.
func TestWithheldRequestCannotExecuteAfterTheOutboxIsLost(t *testing.T) {
	for _, isReleasedBeforeFence := range []bool{false, true} {
		t.Run(fmt.Sprint("released before the fence: ", isReleasedBeforeFence), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startPayer()
			cluster.treatPayments(withhold)
			gateway.requireUnknownOutcome(newPayment("p", "1"))
			cluster.waitForRequests(1)
			if outcome := callEndpoint[api.Outcome](gateway, http.MethodGet, "/v1/payments/p", nil, http.StatusAccepted); outcome.Status != "pending" {
				t.Errorf("status is %q, expected pending", outcome.Status)
			}
			gateway.stop()
			cluster.removeOutbox()
			cluster.setScript(nil)
			if isReleasedBeforeFence {
				cluster.releaseWithheld()
				cluster.requireTotalPaid(100)
			}
			cluster.startGateway(0).requireSettled(newPayment("p", "1"))
			cluster.releaseWithheld()
			cluster.requireTotalPaid(100)
		})
	}
}

// A restored outbox must neither reuse a request number or a fence, whose cached replies belong to
// other payments, nor stop reading history at an old fence.
func TestRestoredOutboxLearnsLaterPayments(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	gateway.requireSettled(newPayment("before", "1"))
	gateway.stop()
	restoreOutbox := cluster.copyOutbox()
	positions := make(map[string]api.Position)
	for round := range 3 {
		restoreOutbox()
		gateway = cluster.startGateway(0)
		id := fmt.Sprint("new-", round)
		positions[id] = gateway.requireSettled(newPayment(id, "10"))
		for id, expected := range positions {
			if actual := gateway.requireSettled(newPayment(id, "10")); actual != expected {
				t.Errorf("payment %s is at %v, expected %v", id, actual, expected)
			}
		}
		gateway.stop()
		cluster.requireTotalPaid(100 + 1000*int64(round+1))
	}
}

// closeGatewaySession closes every session of member 0's gateway key.
func (c *scriptedCluster) closeGatewaySession() {
	key, err := c.directories[0].ReadGatewayKey()
	require.NoError(c.t, err)
	other, err := client.New(c.directories[0].Cluster, key)
	require.NoError(c.t, err)
	defer other.Close()
	_, err = other.OpenSession(c.t.Context(), client.SessionOptions{Fence: true})
	require.NoError(c.t, err)
}

// A payment executes, its reply is lost, and its session closes before the retry.
func TestPaymentOfAClosedSessionIsResolvedFromHistory(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.treatPayments(executeWithoutReply)
	gateway.requireUnknownOutcome(newPayment("p", "1"))
	cluster.waitForRequests(1)
	cluster.closeGatewaySession()
	cluster.setScript(nil)
	gateway.requireSettled(newPayment("p", "1"))
	cluster.requireTotalPaid(100)
}

func TestReplayedRegistrationsAndRequestsHaveNoEffect(t *testing.T) {
	cluster := newScriptedCluster(t)
	for round := range 3 {
		gateway := cluster.startGateway(0)
		gateway.requireSettled(newPayment(fmt.Sprint("a", round), "1"))
		cluster.replayRequests()
		gateway.requireSettled(newPayment(fmt.Sprint("b", round), "1"))
		gateway.stop()
	}
	cluster.requireTotalPaid(600)
}

func newPayments(prefix string, count int) []api.Payment {
	payments := make([]api.Payment, count)
	for index := range payments {
		payments[index] = newPayment(fmt.Sprint(prefix, index), "0.01")
	}
	return payments
}

func requireAscendingOutcomes(t *testing.T, outcomes []api.Outcome) {
	t.Helper()
	var previous api.Position
	for _, outcome := range outcomes {
		if outcome.Status != "settled" || !previous.Precedes(*outcome.Position) {
			t.Fatalf("payment %s is %s at %v, after one at %v", outcome.ID, outcome.Status, outcome.Position, previous)
		}
		previous = *outcome.Position
	}
}

// Pipelined requests are dropped, overtaken by later ones, and finally lose their session.
func TestBatchKeepsItsOrderThroughRetries(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.withholdPayment("row-2000")
	payments := newPayments("row-", 5000)
	gateway.requireError(http.MethodPost, "/v1/payment-batches?timeout_ms=4000", api.Batch{Payments: payments},
		http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
	cluster.waitForRequests(5)
	cluster.requireTotalPaid(2000)
	cluster.closeGatewaySession()
	cluster.setScript(nil)
	cluster.releaseWithheld()
	outcomes, err := gateway.client.SubmitBatch(t.Context(), payments)
	require.NoError(t, err)
	requireAscendingOutcomes(t, outcomes)
	cluster.requireTotalPaid(5000)
}

// The outbox records the first of two requests that executed in one block, and the gateway stops.
func TestSecondRequestOfABlockIsNotForgotten(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.treatPayments(withhold)
	// One batch makes both requests at once. After a timeout the client would resend only the first.
	gateway.requireError(http.MethodPost, "/v1/payment-batches?timeout_ms=4000", api.Batch{Payments: newPayments("p", 2*client.MaxInstructions)},
		http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
	cluster.waitForRequests(2)
	cluster.mutex.Lock()
	cluster.sendReplies(cluster.chain.AppendBlock(cluster.withheld...)[:1])
	cluster.mutex.Unlock()
	gateway.requireSettled(newPayment("p0", "0.01"))
	gateway.stop()
	cluster.setScript(nil)
	cluster.startGateway(0).requireSettled(newPayment("p1999", "0.01"))
	cluster.requireTotalPaid(2000)
}

func TestTimeoutNamesAFenceThatIsNotCommitted(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	// The timeout must outlast the opening of the outbox, which has its own message.
	cluster.startGateway(0).requireError(http.MethodPost, "/v1/payments?timeout_ms=2000", newPayment("p", "1"),
		http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "too few replicas")
}

func TestIdleGatewayOrdersNothingAndAnIntactOutboxReadsNoHistory(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	require.WaitUntil(t, time.Minute, "the gateway polls twice", func() bool { return cluster.pollCount.Load() >= 2 })
	require.Equal(t, cluster.chain.GetLastSequence(), 0)
	position := gateway.requireSettled(newPayment("p", "1"))
	gateway.stop()
	cluster.startGateway(1).requireSettled(api.Payment{ID: "other", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: "1"})
	cluster.startGateway(0).waitUntilReconciled(position)
	if last := cluster.lastReadSequence.Load(); last >= uint64(position.Sequence) {
		t.Errorf("a replica read block %d, expected only the earlier block of the claim", last)
	}
}

func TestFullQueueRefusesAWholeBatch(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	gateway.fillQueue(dispatch.MaxUnresolved - 1)
	gateway.requireError(http.MethodPost, "/v1/payment-batches", api.Batch{Payments: newPayments("p", 2)},
		http.StatusServiceUnavailable, api.CodeOverloaded, "not accepted")
	cluster.setScript(nil)
	gateway.requireError(http.MethodGet, "/v1/payments/p0", nil, http.StatusNotFound, api.CodeNotFound, "")
	gateway.requireSettled(newPayment("p1", "0.01"))
	cluster.requireTotalPaid(1)
}
