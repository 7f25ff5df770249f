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

func TestGatewayReleasesAnInheritedReservation(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	reserved := newInstantPayment("p", 5*time.Second)
	reserved.UETR = getUETR(1)
	payer.startPayment(api.NewPaymentRequest, reserved)
	require.WaitUntil(t, time.Minute, "the payment is reserved", func() bool { return payee.getPosition().IncomingReservedCount == 1 })
	payer.stop()
	payee.stop()
	cluster.reassignAccounts(protocol.MaxVersion)

	successor := cluster.startSuccessor()
	cluster.waitUntilNoReservationIsLeft(successor)
	require.Equal(t, callEndpoint[api.Account](successor, http.MethodGet, api.GetAccountPath(getAccountID(0)), nil, http.StatusOK).Reserved, "")
	require.Equal(t, successor.listPayments()[0].Reason, "expired")
	// M3765
	decision := successor.listPayments()[0].Position
	resent := successor.submitPayment(reserved, http.StatusOK)
	require.Equal(t, resent.Reason, "expired")
	require.Equal(t, *resent.Position, decision)
	requireSameOutcome(t, successor.submitBatch(reserved)[0], resent, true)
	requireSameOutcome(t, successor.cancelPayment(reserved, http.StatusOK, "expired"), resent, true)
	require.Equal(t, callEndpoint[api.OrderedPayment](successor, http.MethodGet, "/v1/payments?uetr="+reserved.UETR, nil, http.StatusOK).Position, decision)
}

// M3765
func TestSuccessorFindsTheDecisionsThatItsPredecessorDidNotRecord(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, former := cluster.startManualPayee(), cluster.startPayer()
	var sent []api.Payment
	var reservations []api.Position
	for index, paymentID := range []string{"accepted", "rejected", "open"} {
		instant := newInstantPayment(paymentID, longDeadline)
		instant.UETR, instant.TransactionID = getUETR(index), "tx-"+paymentID
		former.startPayment(api.NewPaymentRequest, instant)
		sent, reservations = append(sent, instant), append(reservations, payee.waitForReservation(paymentID))
	}
	former.stop()
	payee.decidePayment(reservations[1], false, "AC04")
	payee.decidePayment(reservations[0], true, "")
	payee.stop()
	cluster.advanceDays(windowDays + 1)
	successor := cluster.startSuccessor()
	// The second resend precedes the blocks that the first one has searched.
	require.Equal(t, successor.submitPayment(sent[1], http.StatusOK).PayeeReason, "AC04")
	successor.requireOutcomes("repeated duplicate_id", sent[0], sent[2])
	successor.requireReport("", formatStatusRequest("<OrgnlUETR>"+sent[0].UETR+"</OrgnlUETR>"), "tx-accepted ACSC")
	successor.requireError(http.MethodGet, "/v1/payments?uetr="+sent[2].UETR, nil, http.StatusServiceUnavailable, api.CodeUnavailable, "left before the decision")
}

func TestSuccessorReportsAReservationWhosePayerAndPayeeHaveLeft(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, reserved := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("p", longDeadline)
	payer.startPayment(api.NewPaymentRequest, reserved)
	payee.waitForReservation(reserved.ID)
	payer.stop()
	payee.stop()
	cluster.retireMembers(protocol.MaxVersion, 0, 1)
	cluster.ledger.ApplyMotion(application.Context{Time: cluster.chain.GetTime()}, application.Motion{"reassign-accounts", "0", "2"})
	successor := cluster.startSuccessor()
	cluster.waitUntilNoReservationIsLeft(successor)
	resent := successor.submitBatch(reserved)[0]
	knownbug.ExpectFailure(t, "M3765", func(t testing.TB) { require.Equal(t, resent.Status, payment.StatusRejected) })
}
