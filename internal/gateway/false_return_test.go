package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestStreamOfThePayerMarksARepeatedReturn(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	position := payer.requireSettled(newPayment("p", "1"))
	for _, returnID := range []string{"correct", "repeated"} {
		cluster.executeAsEarlierGateway(1, payment.Transfer{
			Purpose: payment.PurposeReturn, ID: returnID, Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: 100,
			Original: payment.Original{Sequence: uint64(position.Sequence), Index: position.Index, ID: "p", Amount: 100},
		})
	}
	received := callEndpoint[api.StreamPage](payer, http.MethodGet, "/v1/stream/page?incoming=true", nil, http.StatusOK).Payments
	require.Equal(t, len(received), 2)
	correct, repeated := received[0], received[1]
	repeated.ID = correct.ID
	repeated.Position = correct.Position
	knownbug.ExpectFailure(t, "W2007", func(t testing.TB) { require.Equal(t, formatJSON(repeated) == formatJSON(correct), false) })
}
