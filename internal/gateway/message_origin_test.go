package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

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

// The gateway never learns the MsgId of a payment that it gets as JSON, as from viewsync submit.
func TestStatusRequestTellsAnUnseenMessageFromAPaymentWithoutAMessage(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	payer.requireSettled(newPaymentOfTransaction("tx", "1"))
	response := payer.sendRequest(http.MethodPost, api.ISO20022Path, formatStatusRequestOf("never-sent", transactionElement))
	defer response.Body.Close()
	summary := summarizeReport(t, payer.readValidResponse(response))
	require.Equal(t, strings.HasPrefix(summary, "tx "), true)
	knownbug.ExpectFailure(t, "W3004", func(t testing.TB) { require.Equal(t, summary, mismatchReport) })
}
