package gateway

import (
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// The XML reader removes the spaces around OrgnlTxId, and the index of incoming payments has only the spelling with them.
func TestReturnFindsAnOriginalByItsPaddedTransactionID(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(*scriptedCluster) {})
	payer := cluster.startGateway(1)
	for paymentID, transactionID := range map[string]string{"a": "CLEAN", "b": "PADDED ", "c": "BOTH", "d": "BOTH "} {
		original := newIncomingPayment(paymentID, 1)
		original.TransactionID = transactionID
		payer.requireSettled(original)
	}
	payee := cluster.startPayer()
	submitReturn := func(transactionID string) string {
		return classifyOutcome(&payee.submitBatch(newReturn(transactionID, "1", api.Original{TransactionID: transactionID}))[0])
	}
	require.Equal(t, submitReturn("CLEAN"), "settled")
	for transactionID, expected := range map[string]string{"PADDED": "settled", "BOTH": "ambiguous_original"} {
		actual := submitReturn(transactionID)
		knownbug.ExpectFailure(t, "W3987", func(t testing.TB) { require.Equal(t, actual, expected) })
	}
}
