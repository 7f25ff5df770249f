package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestIncomingReturnRepeatsTheIdentifiersOfItsOriginal(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	payer := cluster.startPayer()
	submitted := addStatedFields(newPayment("json", "1"))
	submitted.UETR = isoUETR
	payer.requireSettled(submitted)
	instant := addStatedFields(newInstantPayment("instant", longDeadline))
	instant.TransactionID = "instant-tx"
	instant.UETR = isoUETR[:len(isoUETR)-1] + "0"
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, instant)
	payee.decidePayment(payee.waitForReservation("instant"), true, "")
	waitForOutcome()
	// The later original is returned first, so the stream reads history backwards.
	payee.requireSettled(newReturn("first", "1", api.Original{ID: "instant"}))
	payee.requireSettled(newReturn("second", "1", api.Original{ID: "json"}))

	originals := payee.listDocuments("incoming")
	returns := payer.listDocuments("incoming")
	require.Equal(t, len(returns), 2)
	for index, returned := range returns {
		isoschema.ValidateDocument(t, "pacs.004.001.09", returned)
		for _, name := range []string{"InstrId", "EndToEndId", "TxId", "UETR", "ClrSysRef"} {
			require.Equal(t, findElementText(returned, "Orgnl"+name), findElementText(originals[len(originals)-1-index], name))
		}
	}
}

func TestIncomingReturnOfAPrunedOriginalGuessesNoIdentifier(t *testing.T) {
	cluster := newScriptedCluster(t)
	original := cluster.executeAsEarlierGateway(0, payment.Transfer{ID: "json", TransactionID: "tx", Debtor: getAccountID(0), Creditor: getAccountID(1), Amount: 100})
	position := cluster.startGateway(1).requireSettled(newReturn("r", "1", api.Original{ID: "json"}))
	cluster.missingSequence.Store(original.Sequence)
	payer := cluster.startGateway(0)
	path := fmt.Sprintf("/v1/stream/page?format=pacs.008&incoming=true&timeout_ms=60000&from_sequence=%d&fingerprint=%x", position.Sequence, payer.gateway.server.Committee.ClusterID[:])
	returned := callEndpoint[api.StreamPage](payer, http.MethodGet, path, nil, http.StatusOK).Payments[0].Document
	isoschema.ValidateDocument(t, "pacs.004.001.09", returned)
	require.Equal(t, strings.Contains(returned, "OrgnlTxId"), false)
	require.Equal(t, findElementText(returned, "PlcAndNm")+" "+findElementText(returned, "EscapedText"), "unavailable_original_id json")
}

func TestReturnsOfManyPrunedOriginalsFitInAShortPage(t *testing.T) {
	const returnCount = 4
	cluster := newScriptedCluster(t)
	var returns []api.Payment
	var lastOriginal uint64
	for index := range returnCount {
		id := fmt.Sprint("original-", index)
		lastOriginal = cluster.executeAsEarlierGateway(0, payment.Transfer{ID: id, Debtor: getAccountID(0), Creditor: getAccountID(1), Amount: 100}).Sequence
		returns = append(returns, newReturn(id, "1", api.Original{ID: id}))
	}
	first := cluster.startGateway(1).submitPlainBatch(returns...)[0]
	cluster.checkBlockRead.Store(new(func(sequence protocol.Sequence) bool { return uint64(sequence) > lastOriginal }))
	payer := cluster.startGateway(0)
	path := fmt.Sprintf("/v1/stream/page?format=pacs.008&incoming=true&timeout_ms=8000&from_sequence=%d&fingerprint=%x", first.Sequence, payer.gateway.server.Committee.ClusterID[:])
	payments := callEndpoint[api.StreamPage](payer, http.MethodGet, path, nil, http.StatusOK).Payments
	require.Equal(t, len(payments), returnCount)
	require.Equal(t, findElementText(payments[returnCount-1].Document, "PlcAndNm"), "unavailable_original_id")
}
