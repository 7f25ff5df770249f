package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// longDeadline lets no payment of a test expire by itself.
const longDeadline = 55 * time.Second

func newInstantPayment(id string, timeout time.Duration) api.Payment {
	submitted := newPaymentWithDeadline(id, time.Now().Add(timeout))
	submitted.RequiresAcceptance = true
	return submitted
}

// startManualPayee starts a gateway of member 1 with the manual mode.
func (c *scriptedCluster) startManualPayee() *caller {
	c.followWallClock(0)
	payee := c.startGateway(1)
	payee.setAcceptance("manual")
	return payee
}

func (c *caller) setAcceptance(mode string) {
	c.t.Helper()
	require.Equal(c.t, callEndpoint[api.Acceptance](c, http.MethodPut, api.AcceptancePath, api.Acceptance{Mode: mode}, http.StatusOK).Mode, mode)
}

func (c *caller) getPosition() api.MemberPosition {
	c.t.Helper()
	return callEndpoint[api.MemberPosition](c, http.MethodGet, api.PositionPath, nil, http.StatusOK)
}

// startPayment returns a function that waits for the outcome of submitted.
func (c *caller) startPayment(request func(*api.Payment, *api.Outcome) *api.Request, submitted api.Payment) (wait func() api.Outcome) {
	var outcome api.Outcome
	failures := make(chan error, 1)
	go func() { failures <- c.client.SendWithRetries(c.t.Context(), request(&submitted, &outcome)) }()
	return func() api.Outcome {
		c.t.Helper()
		require.NoError(c.t, <-failures)
		return outcome
	}
}

// waitForReservation returns the position of the payment with paymentID once it waits for the decision of c.
func (c *caller) waitForReservation(paymentID string) api.Position {
	c.t.Helper()
	response := c.sendRequest(http.MethodGet, api.WaitingStreamPath, nil)
	defer response.Body.Close()
	for decoder := jsontext.NewDecoder(response.Body); ; {
		if event := readEvent(c.t, decoder); event.ID == paymentID {
			require.Equal(c.t, event.Status, payment.StatusReserved)
			return event.Position
		}
	}
}

func (c *caller) decidePayment(reservation api.Position, isAccepted bool, reason string) api.Outcome {
	c.t.Helper()
	body := api.Decisions{Decisions: []api.Decision{api.NewDecision(reservation, isAccepted, reason)}}
	return callEndpoint[api.BatchOutcome](c, http.MethodPost, api.DecisionsPath, body, http.StatusOK).Outcomes[0]
}

func requireSameOutcome(t *testing.T, actual, expected api.Outcome, isRepeated bool) {
	t.Helper()
	expected.Repeated = isRepeated
	if !query.HaveEqualJSON(&actual, &expected) {
		t.Fatalf("the outcome is %s, expected %s", api.AppendJSONLine(nil, &actual), api.AppendJSONLine(nil, &expected))
	}
}

func (c *scriptedCluster) waitUntilNoReservationIsLeft(payer *caller) {
	c.t.Helper()
	require.WaitUntil(c.t, time.Minute, "the ledger holds no reservation", func() bool {
		result, _, err := payer.gateway.acceptance.ReadPosition(c.t.Context())
		return err == nil && result.Position.OutgoingCount+result.Position.DecidedCount == 0
	})
}

func TestBothMembersLearnTheFinalOutcomeOfADecision(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	accepted, rejected := newInstantPayment("a", longDeadline), newInstantPayment("r", longDeadline)
	waitForAccepted := payer.startPayment(api.NewPaymentRequest, accepted)
	acceptedAt := payee.waitForReservation("a")
	waitForRejected := payer.startPayment(api.NewPaymentRequest, rejected)
	rejectedAt := payee.waitForReservation("r")
	waitForCancellation := payer.startPayment(api.NewCancellationRequest, rejected)

	require.Equal(t, callEndpoint[api.Outcome](payer, http.MethodGet, "/v1/payments/a", nil, http.StatusAccepted).Status, api.StatusPending)
	require.Equal(t, payer.getPosition().Reserved, "2.00")
	require.Equal(t, payee.getPosition().IncomingReservedCount, 2)
	require.Equal(t, callEndpoint[api.Account](payer, http.MethodGet, api.GetAccountPath(getAccountID(0)), nil, http.StatusOK).Reserved, "2.00")
	require.Equal(t, payer.decidePayment(acceptedAt, true, "").Reason, "not_reserved")
	cluster.requireTotalPaid(0)

	rejection := payee.decidePayment(rejectedAt, false, "AC04")
	require.Equal(t, rejection.Reason+" "+rejection.PayeeReason, "rejected_by_payee AC04")
	first, second := waitForRejected(), waitForCancellation()
	requireSameOutcome(t, first, rejection, !second.Repeated)
	requireSameOutcome(t, second, rejection, !first.Repeated)
	waiting, _ := payee.readStream("reserved=true")
	require.Equal(t, waiting, "a")

	settlement := payee.decidePayment(acceptedAt, true, "")
	require.Equal(t, settlement.Status, payment.StatusSettled)
	requireSameOutcome(t, waitForAccepted(), settlement, false)
	requireSameOutcome(t, payer.submitPayment(accepted, http.StatusOK), settlement, true)
	requireSameOutcome(t, payee.decidePayment(acceptedAt, false, ""), settlement, true)
	payer.requireFound("a", *settlement.Position)
	cluster.requireTotalPaid(100)
	require.Equal(t, payer.getPosition().NetPosition, "-1.00")

	for _, member := range []*caller{payer, payee} {
		for _, reader := range []*caller{member, member.newScopedCaller("read-own")} {
			finals, _ := reader.readStream("")
			require.Equal(t, finals, "ra")
			require.Equal(t, callEndpoint[receipt.Receipt](reader, http.MethodGet, api.GetReceiptPath(*rejection.Position), nil, http.StatusOK).Payment.PayeeReason, "AC04")
			reader.requireError(http.MethodGet, api.GetReceiptPath(acceptedAt), nil, http.StatusNotFound, api.CodeNotFound, "")
		}
	}
	incoming, _ := payee.readStream("incoming=true")
	require.Equal(t, incoming, "a")
	proof := callEndpoint[receipt.Receipt](payer, http.MethodGet, "/v1/payments/a/receipt", nil, http.StatusOK)
	_, err := proof.Verify(cluster.directories[0].Cluster.GetEpochs(), payer.gateway.server.Currency)
	require.NoError(t, err)
	require.Equal(t, proof.IsFinal() && proof.Payment.Member == 0, true)
}

func TestAcceptedPaymentIsReturnedByItsIDOrFinalPosition(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	payer.startPayment(api.NewPaymentRequest, newInstantPayment("p", longDeadline))
	reservation := payee.waitForReservation("p")
	require.Equal(t, payee.submitPayment(newReturn("early", "0.10", selectPosition(reservation)), http.StatusConflict).Reason, "unknown_original")
	settlement := payee.decidePayment(reservation, true, "")
	payee.requireSettled(newReturn("by position", "0.10", selectPosition(*settlement.Position)))
	payee.requireSettled(newReturn("by ID", "0.20", api.Original{Member: new(protocol.MemberID(0)), ID: "p"}))
	cluster.requireTotalPaid(70)
}

func TestOnlyAManualPayeeDecides(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	payer.requireOutcomes("settled invalid_deadline", newPayment("ordinary", "1"), newInstantPayment("distant", time.Hour))
	payee.setAcceptance("offline")
	payer.requireOutcomes("settled payee_offline", newPayment("unaffected", "1"), newInstantPayment("offline", longDeadline))
	payee.setAcceptance("automatic")
	payer.requireSettled(newInstantPayment("automatic", longDeadline))
	cluster.requireTotalPaid(300)
}

func TestInvalidAcceptanceRequestsAreRefused(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	for body, expected := range map[string]string{
		`{"decisions": []}`:                                                                 "decisions is empty",
		`{"decisions": [{"sequence": 1, "index": 0}]}`:                                      "decisions[0].accept is missing",
		`{"decisions": [{"sequence": 1, "accept": true}]}`:                                  "index is missing",
		`{"decisions": [{"sequence": 1, "index": 0, "accept": true, "reason": "AC04"}]}`:    "accept is true",
		`{"decisions": [{"sequence": 1, "index": 0, "accept": false, "reason": "closed"}]}`: "reason is not a code",
	} {
		gateway.requireError(http.MethodPost, api.DecisionsPath, body, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	withoutDeadline := newPayment("p", "1")
	withoutDeadline.RequiresAcceptance = true
	gateway.requireError(http.MethodPost, api.PaymentsPath, withoutDeadline, http.StatusBadRequest, api.CodeInvalidRequest, "without expires_at")
	gateway.requireError(http.MethodPut, api.AcceptancePath, `{"mode": "on"}`, http.StatusBadRequest, api.CodeInvalidRequest, "mode is not")
	gateway.requireError(http.MethodGet, "/v1/stream?reserved=true&incoming=true", nil, http.StatusBadRequest, api.CodeInvalidRequest, "cannot be combined")
	require.Equal(t, gateway.decidePayment(api.Position{Sequence: 1 << 60}, true, "").Status, api.StatusUnknown)
}

func TestAcceptanceNeedsVersion5(t *testing.T) {
	gateway := newScriptedClusterOfVersion(t, protocol.Version4).startPayer()
	gateway.requireError(http.MethodPut, api.AcceptancePath, `{"mode": "manual"}`, http.StatusServiceUnavailable, api.CodeUnavailable, "needs protocol version 5")
	gateway.requireError(http.MethodGet, api.PositionPath, nil, http.StatusServiceUnavailable, api.CodeUnavailable, "needs protocol version 5")
}

func TestUnansweredPaymentExpiresWhileReplicasHideIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	cluster.hasStaleQueries.Store(true)
	expiry := payer.submitPayment(newInstantPayment("p", 2*time.Second), http.StatusOK)
	require.Equal(t, expiry.Reason, "expired")
	requireSameOutcome(t, payee.decidePayment(*expiry.Reservation, true, ""), expiry, true)
	cluster.requireTotalPaid(0)
}

func TestOutcomesSurviveAPayerThatIsDownAndLosesItsDisk(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	accepted, unanswered := newInstantPayment("a", longDeadline), newInstantPayment("u", 3*time.Second)
	accepted.Date = payment.GetDate(time.Now()).String()
	payer.requireError(http.MethodPost, api.BatchesPath+"?timeout_ms=1000", api.Batch{Payments: []api.Payment{accepted, unanswered}},
		http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
	reservation := payee.waitForReservation("a")
	payer.stop()
	settlement := payee.decidePayment(reservation, true, "")
	require.WaitUntil(t, time.Minute, "the payee has released the unanswered payment", func() bool { return payee.getPosition().IncomingReservedCount == 0 })

	// The first gateway records both outcomes without a call, and the second finds them in history.
	for range 2 {
		cluster.removeOutbox()
		payer = cluster.startGateway(0)
		cluster.waitUntilNoReservationIsLeft(payer)
		requireSameOutcome(t, payer.submitPayment(accepted, http.StatusOK), settlement, true)
		requireSameOutcome(t, payer.submitPayment(unanswered, http.StatusOK), payee.decidePayment(reservation.GetNext(), true, ""), true)
		payer.stop()
	}
	cluster.requireTotalPaid(100)
}

func TestWaitingPaymentDelaysNoOtherAndContinuesAfterATakeover(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, standby := cluster.startManualPayee(), cluster.startPayer(), cluster.startStandby(2)
	waitForOutcome := standby.startPayment(api.NewPaymentRequest, newInstantPayment("p", longDeadline))
	reservation := payee.waitForReservation("p")
	standby.waitUntilReconciled(standby.requireSettled(newPayment("ordinary", "1")))
	payer.stop()
	require.Equal(t, callEndpoint[api.Outcome](standby, http.MethodGet, "/v1/payments/p", nil, http.StatusAccepted).ID, "p")
	settlement := payee.decidePayment(reservation, true, "")
	requireSameOutcome(t, waitForOutcome(), settlement, true)
}

func TestReportedOutcomeStaysFinalBeforeItIsRecorded(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, submitted := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("p", longDeadline)
	cluster.setScript(func(request *protocol.Request) delivery {
		if hasInstruction(request, payment.KindRecordOutcome) {
			return withhold
		}
		return executeAndReply
	})
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
	rejection := payee.decidePayment(payee.waitForReservation("p"), false, "AC04")
	requireSameOutcome(t, waitForOutcome(), rejection, false)
	requireSameOutcome(t, payer.submitPayment(submitted, http.StatusOK), rejection, true)
	lookUp := func(path string) api.Outcome {
		found := callEndpoint[api.OrderedPayment](payer, http.MethodGet, path, nil, http.StatusOK)
		return found.GetRepeatOutcome()
	}
	requireSameOutcome(t, lookUp("/v1/payments/p?fence=false"), rejection, true)

	// The next gateway can learn the outcome only from an ordered result.
	payer.stop()
	cluster.setScript(nil)
	cluster.hasStaleQueries.Store(true)
	payer = cluster.startGateway(0)
	requireSameOutcome(t, lookUp("/v1/payments/p"), rejection, true)
}

func TestPaymentsClientDecidesABatch(t *testing.T) {
	cluster := newScriptedCluster(t)
	payeeGateway := cluster.startManualPayee()
	cluster.startPayer()
	payee, err := paymentclient.Open(cluster.directories[1].Path)
	require.NoError(t, err)
	defer payee.Close()
	ctx, cancel := context.WithCancel(t.Context())
	followErrors := make(chan error)
	go func() {
		followErrors <- payee.FollowReserved(ctx, func(reserved paymentclient.ReservedPayment) error {
			_, err := payee.Decide(ctx, []paymentclient.Decision{{Reservation: reserved.Reservation, Accept: strings.HasPrefix(reserved.ID, "a")}})
			return err
		})
	}()
	var transfers []payment.Transfer
	for index := range 20 {
		transfer := newTransfer(fmt.Sprintf("%c%d", "ar"[index%2], index))
		transfer.ExpiresAt = payment.NewDeadline(time.Now().Add(longDeadline))
		transfer.RequiresAcceptance = true
		transfers = append(transfers, transfer)
	}
	outcomes, err := cluster.openPaymentClient().PayBatch(t.Context(), transfers)
	require.NoError(t, err)
	for index, outcome := range outcomes {
		require.Equal(t, outcome.Reason, []payment.Reason{payment.ReasonNone, payment.ReasonRejectedByPayee}[index%2])
	}
	cancel()
	require.Equal(t, errors.Is(<-followErrors, context.Canceled), true)
	require.Equal(t, payeeGateway.getPosition().IncomingReservedCount, 0)
	cluster.requireTotalPaid(10 * transfers[0].Amount)
}
