package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const transactionElement = "<OrgnlTxId>tx</OrgnlTxId>"

// formatStatusRequestOf is formatStatusRequest with messageID as OrgnlMsgId.
func formatStatusRequestOf(messageID string, transactions ...string) string {
	return strings.Replace(formatStatusRequest(transactions...), formatOriginalGroup("m"), formatOriginalGroup(messageID), 1)
}

func newPaymentOfTransaction(id, amount string) api.Payment {
	submitted := newPayment(id, amount)
	submitted.TransactionID = "tx"
	return submitted
}

func TestStatusRequestFindsAPaymentByItsTransactionID(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, request := cluster.startPayer(), formatStatusRequestOf("json", transactionElement, "<OrgnlTxId>json</OrgnlTxId>", "<OrgnlTxId>other</OrgnlTxId>")
	cluster.withholdPayment("json")
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, newPaymentOfTransaction("json", "1"))
	cluster.waitForRequests(1)
	payer.requireReport("", formatStatusRequest(transactionElement), "tx PDNG")
	cluster.setScript(nil)
	cluster.releaseWithheld()
	require.Equal(t, waitForOutcome().Status, payment.StatusSettled)
	const expected = "tx ACSC, tx ACSC, other PDNG NARR mismatch"
	payer.requireReport("", request, expected)
	payer.stop()
	cluster.removeOutbox()
	payer = cluster.startPayer()
	payer.requireReport("", request, expected)
	payer.requireReport("", formatStatusRequest("<OrgnlTxId>other</OrgnlTxId>"), "other RJCT AG09 not_found")
}

func TestStatusRequestFindsAReservedPaymentByItsTransactionID(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, submitted := cluster.startManualPayee(), cluster.startPayer(), newInstantPayment("json", longDeadline)
	submitted.TransactionID = "tx"
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
	reserved := payee.waitForReservation("json")
	payer.requireReport("", formatStatusRequest(transactionElement), "tx PDNG")
	payee.decidePayment(reserved, false, "AC04")
	waitForOutcome()
	payer.requireReport("", formatStatusRequestOf("json", transactionElement), "tx RJCT AC04 rejected_by_payee")
}

func TestRejectionOfATransactionIDStopsEarlierRequests(t *testing.T) {
	for _, test := range []struct{ name, rejectedID, expected string }{
		{"absent", "", "tx RJCT AG09 not_found"},
		{"rejected under that ID", "tx", "tx RJCT AM04 insufficient_funds"},
		{"rejected under another ID", "first", "tx RJCT AM04 insufficient_funds"},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer := cluster.startPayer()
			if test.rejectedID != "" {
				payer.requireOutcomes("insufficient_funds", newPaymentOfTransaction(test.rejectedID, "99999999"))
			}
			payer.requireReport("", formatStatusRequestOf("first", transactionElement), test.expected)
			late := newPaymentOfTransaction("late", "1")
			require.Equal(t, payer.sendWithoutRedirect("/v1/payments", late), http.StatusTemporaryRedirect)
			cluster.requireTotalPaid(0)
			payer.requireSettled(late)
		})
	}
}

func TestStatusRequestDoesNotChooseAmongPaymentsWithOneTransactionID(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, rejected, settled := cluster.startPayer(), newPayment("tx", "99999999"), newPaymentOfTransaction("second", "1")
	rejected.UETR, settled.UETR = getUETR(1), getUETR(2)
	payer.requireOutcomes("insufficient_funds settled", rejected, settled)
	formatUETR := func(index int) string { return transactionElement + "<OrgnlUETR>" + getUETR(index) + "</OrgnlUETR>" }
	payer.requireReport("", formatStatusRequest(transactionElement), "tx PDNG NARR ambiguous")
	payer.requireReport("", formatStatusRequest(formatUETR(1), formatUETR(2), formatUETR(3)), "tx RJCT AM04 insufficient_funds, tx ACSC, tx RJCT AG09 not_found")
}

func TestStatusRequestWithoutADateDoesNotDenyAForgottenPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	payer.requireSettled(cluster.newDatedPayment("tx", 0))
	formatAcceptance := func() string {
		return "<AccptncDtTm>" + cluster.chain.GetTime().Format(time.RFC3339) + "</AccptncDtTm>"
	}
	firstAcceptance := formatAcceptance()
	cluster.advanceDays(2 * windowDays)
	payer.waitUntilReady()
	today := "<OrgnlTxRef><IntrBkSttlmDt>" + payment.GetDate(cluster.chain.GetTime()).String() + "</IntrBkSttlmDt></OrgnlTxRef>"
	const other = "<OrgnlTxId>new</OrgnlTxId>"
	payer.requireReport("", formatStatusRequest(transactionElement, transactionElement+firstAcceptance, other+today, other+formatAcceptance()),
		"tx PDNG NARR date, tx PDNG NARR outcome, new RJCT AG09 not_found, new RJCT AG09 not_found")
}

func TestStatusRequestThatDescribesAnotherPaymentGetsNoOutcome(t *testing.T) {
	payer, submitted := newScriptedCluster(t).startPayer(), newPayment("tx", "1")
	submitted.EndToEndID = "e"
	payer.requireSettled(submitted)
	describe := func(endToEndID, amount string) string {
		return "<OrgnlEndToEndId>" + endToEndID + "</OrgnlEndToEndId>" + transactionElement + "<OrgnlTxRef><IntrBkSttlmAmt>" + amount + "</IntrBkSttlmAmt></OrgnlTxRef>"
	}
	payer.requireReport("", formatStatusRequest(describe("e", "1.00"), describe("other", "1.00"), describe("e", "9.00")),
		"tx ACSC, tx PDNG NARR mismatch, tx PDNG NARR mismatch")
}

func TestStatusRequestOfThePayeeDoesNotDenyAnIncomingPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	submitted := newPayment("tx", "1")
	submitted.UETR = isoUETR
	cluster.startPayer().requireSettled(submitted)
	payee := cluster.startGateway(1)
	for _, group := range []string{"", formatOriginalGroup("NOTPROVIDED"), formatOriginalGroup("notprovided")} {
		request := strings.Replace(formatStatusRequest(transactionElement, "<OrgnlUETR>"+isoUETR+"</OrgnlUETR>"), formatOriginalGroup("m"), group, 1)
		payee.requireReport("", request, "tx PDNG NARR direction, PDNG NARR direction")
	}
}

func TestStatusRequestWithoutAMessageIDReportsASentPayment(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	payer.requireSettled(newPayment("tx", "1"))
	payer.requireReport("", strings.Replace(formatStatusRequest(transactionElement), formatOriginalGroup("m"), "", 1), "tx ACSC")
}
