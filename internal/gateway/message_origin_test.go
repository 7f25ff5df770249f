package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

const mismatchReport = "tx PDNG NARR mismatch"

// No gateway has seen the message "never-sent".
func TestStatusRequestTellsMessagesApartByMsgIdAlone(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	payer.requireReport("", formatMessageWithUETR("first", "tx", isoUETR), "tx ACSC")
	for range 2 {
		payer.requireReport("", formatStatusRequestOf("never-sent", transactionElement), mismatchReport)
		payer.requireReport("", formatStatusRequestOf("first", transactionElement), "tx ACSC")
		payer.stop()
		cluster.removeOutbox()
		cluster.advanceDays(1)
		payer = cluster.startPayer()
	}
}

func TestStatusRequestMayNameAMessageThatHasRepeatedThePayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	payer.requireReport("", formatMessageWithUETR("first", "tx", isoUETR), "tx ACSC")
	payer.requireReport("", formatMessageWithUETR("resent", "tx", isoUETR), "tx ACSC repeated")
	for messageID, expected := range map[string]string{"first": "tx ACSC", "resent": "tx ACSC", "never-sent": mismatchReport} {
		payer.requireReport("", formatStatusRequestOf(messageID, transactionElement), expected)
	}
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	payer.requireReport("", formatMessageWithUETR("without-quorum", "tx", isoUETR), "tx ACSC repeated")
	cluster.requireTotalPaid(100)
}

func (c *caller) requireMessageTimeout(parameters, message string) {
	c.t.Helper()
	response := c.sendRequest(http.MethodPost, api.ISO20022Path+"?timeout_ms=1000"+parameters, message)
	defer response.Body.Close()
	c.readValidResponse(response)
	require.Equal(c.t, response.StatusCode, http.StatusGatewayTimeout)
}

func (c *caller) waitForSettledStatus(messageID string) {
	c.t.Helper()
	require.WaitUntil(c.t, 10*time.Second, "a pacs.028 about the message "+messageID+" gets ACSC", func() bool {
		response := c.sendRequest(http.MethodPost, api.ISO20022Path, formatStatusRequestOf(messageID, transactionElement))
		defer response.Body.Close()
		return summarizeReport(c.t, c.readValidResponse(response)) == "tx ACSC"
	})
}

// M3763
func TestStatusRequestMayNameAMessageThatHasJoinedAPendingPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	cluster.withholdPayment("tx")
	payer.requireMessageTimeout("", formatMessageWithUETR("first", "tx", isoUETR))
	cluster.waitForRequests(1)
	payer.requireMessageTimeout("", formatMessageWithUETR("joined", "tx", isoUETR))
	cluster.setScript(nil)
	cluster.releaseWithheld()
	payer.waitForSettledStatus("first")
	payer.waitForSettledStatus("joined")
	payer.requireReport("", formatStatusRequestOf("never-sent", transactionElement), mismatchReport)
	cluster.requireTotalPaid(100)
}

// M3763
func TestStatusRequestMayNameAMessageThatHasRepeatedAReservedPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	instant := formatElement("INST", "PmtTpInf", "LclInstrm", "Cd") + formatElement(time.Now().Format(time.RFC3339), "AccptncDtTm")
	message, parameters := formatTransferMessage(formatTransaction("tx", instant)), fmt.Sprint("&instant_timeout_ms=", longDeadline.Milliseconds())
	payer.requireMessageTimeout(parameters, message)
	reservation := payee.waitForReservation("tx")
	payer.requireMessageTimeout(parameters, strings.Replace(message, "<MsgId>m<", "<MsgId>resent<", 1))
	payee.decidePayment(reservation, true, "")
	payer.waitForSettledStatus("m")
	payer.waitForSettledStatus("resent")
	payer.requireReport("", formatStatusRequestOf("never-sent", transactionElement), mismatchReport)
}

func TestEachTransactionOfALargeMessageHasAnOriginRecord(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	var transactions, expected []string
	for index := range protocol.MaxRequestInstructions/2 + 1 {
		transactions = append(transactions, formatTransaction(fmt.Sprint("tx", index), ""))
		expected = append(expected, fmt.Sprint("tx", index, " ACSC"))
	}
	transactions = append(transactions, formatTransaction("tx", ""))
	payer.requireReport("", formatTransferMessage(transactions...), strings.Join(append(expected, "tx ACSC"), ", "))
	payer.requireReport("", formatStatusRequestOf("never-sent", transactionElement), mismatchReport)
}

func TestSuccessorGivesNoOutcomeOfItsPredecessorToAnUnseenMessage(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer().requireReport("", formatPublicMessage("first", "tx", isoUETR), "tx ACSC")
	cluster.startSuccessor().requireReport("", formatStatusRequestOf("never-sent", transactionElement), "tx PDNG NARR former")
}

// The gateway never learns the MsgId of a payment that a program sends as JSON without api.MessageIDsHeader.
func TestStatusRequestTellsAnUnseenMessageFromAPaymentWithoutAMessage(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	payer.requireSettled(newPaymentOfTransaction("tx", "1"))
	response := payer.sendRequest(http.MethodPost, api.ISO20022Path, formatStatusRequestOf("never-sent", transactionElement))
	defer response.Body.Close()
	summary := summarizeReport(t, payer.readValidResponse(response))
	require.Equal(t, strings.HasPrefix(summary, "tx "), true)
	knownbug.ExpectFailure(t, "W3004", func(t testing.TB) { require.Equal(t, summary, mismatchReport) })
}
