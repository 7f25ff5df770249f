package gateway

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// reservePayments reserves paymentCount payments to payee, each in a block of its own, and returns their positions.
func reservePayments(payer, payee *caller, paymentCount int) (reservations []api.Position) {
	for index := range paymentCount {
		paymentID := fmt.Sprint("p", index)
		payer.startPayment(api.NewPaymentRequest, newInstantPayment(paymentID, longDeadline))
		reservations = append(reservations, payee.waitForReservation(paymentID))
	}
	return reservations
}

func TestDecisionsAtAnotherGatewayReadEachBlockOnce(t *testing.T) {
	const paymentCount = 20
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	reservations := reservePayments(payer, payee, paymentCount)
	var outcomes []api.Outcome
	for _, reservation := range reservations[:paymentCount-1] {
		outcomes = append(outcomes, payee.decidePayment(reservation, true, ""))
	}
	other := startGateway(t, cluster.newGatewayDirectory(1, cluster.directories[2].Settings.Listen.Gateway))
	requireSameOutcome(t, other.decidePayment(reservations[0], false, ""), outcomes[0], true)

	// The late decisions need neither history nor a commit, and the early one needs no history.
	cluster.pruneHistory()
	var decisionCount atomic.Int64
	cluster.setScript(func(request *protocol.Request) delivery {
		if hasInstruction(request, payment.KindDecision) {
			decisionCount.Add(1)
		}
		return executeAndReply
	})
	for index, expected := range outcomes {
		requireSameOutcome(t, other.decidePayment(reservations[index], false, ""), expected, true)
	}
	require.Equal(t, decisionCount.Load(), 0)
	require.Equal(t, other.decidePayment(reservations[paymentCount-1], true, "").Status, payment.StatusSettled)
}

func TestStandbyOrdersADecisionMessageItself(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	payee.waitUntilReady()
	standby := startGateway(t, cluster.newGatewayDirectory(1, cluster.directories[2].Settings.Listen.Gateway))
	standby.waitUntilReady()
	reservation := reservePayments(payer, standby, 1)[0]
	// Only the standby has read the payment.
	cluster.pruneHistory()
	messageID := iso20022.FormatMessageID(standby.gateway.server.Committee.ClusterID, reservation)
	standby.requireReport("", formatDecisionMessage(messageID, "<TxSts>ACCP</TxSts>"), "p0 ACSC")
}

func TestLaggingReservedStreamSkipsPaymentsThatHaveEnded(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	response := payee.sendRequest(http.MethodGet, api.WaitingStreamPath, nil)
	defer response.Body.Close()
	cluster.checkBlockRead.Store(new(func(protocol.Sequence) bool { return false }))
	require.Equal(t, payer.submitPayment(newInstantPayment("expired", 3*time.Second), http.StatusOK).Reason, "expired")
	payer.startPayment(api.NewPaymentRequest, newInstantPayment("waiting", longDeadline))
	cluster.checkBlockRead.Store(nil)
	for decoder := jsontext.NewDecoder(response.Body); ; {
		if event := readEvent(t, decoder); event.OrderedPayment != nil {
			require.Equal(t, event.ID, "waiting")
			return
		}
	}
}

func TestPollsForReservedPaymentsAddNoIndexSegments(t *testing.T) {
	const pollCount = 20
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	for range pollCount {
		callEndpoint[api.StreamPage](payee, http.MethodGet, "/v1/stream/page?reserved=true", nil, http.StatusOK)
	}
	segments, err := filepath.Glob(filepath.Join(cluster.directories[1].GetDataPath(), "statement-index.*", "incoming", "*"))
	require.NoError(t, err)
	if len(segments) > pollCount/4 {
		t.Fatalf("%d polls have left %d segments, expected at most %d", pollCount, len(segments), pollCount/4)
	}
}
