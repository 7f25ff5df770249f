package gateway

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func TestPayeeReadsItsStatementAndVerifiesAReceiptInGo(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startGateway(0), cluster.startGateway(1)
	position := payer.requireSettled(api.Payment{ID: "incoming", Debtor: getAccountID(1), Creditor: getAccountID(0), Amount: "1.25"})
	payer.requireSettled(api.Payment{ID: "foreign", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: "1"})
	// The payee's own replica lacks these blocks, and its first gateway is down.
	cluster.firstStored[0].Store(uint64(cluster.chain.GetLastSequence()) + 1)
	member := cluster.openPaymentClient("http://"+cluster.directories[3].Settings.Listen.Gateway, payee.baseURL)
	requireStatement := func(date payment.Date, format paymentclient.StatementFormat, expected string) {
		t.Helper()
		var output strings.Builder
		require.NoError(t, member.WriteStatement(t.Context(), &output, date, format))
		if actual := output.String(); !strings.Contains(actual, expected) || !strings.Contains(actual, "incoming") || strings.Contains(actual, "foreign") {
			t.Errorf("the statement is %s, expected %q and only the incoming payment", actual, expected)
		}
	}
	date := payment.GetDate(cluster.chain.GetTime())
	requireStatement(payment.CurrentDay, paymentclient.StatementCSV, fmt.Sprintf("\nprovisional_closing_balance,%s,EUR,100000001.25,", date))
	cluster.chain.SetTime(cluster.chain.GetTime().AddDate(0, 0, 1))
	requireStatement(date, paymentclient.StatementCSV, fmt.Sprintf("\nclosing_balance,%s,EUR,100000001.25,", date))
	requireStatement(date, paymentclient.StatementCamt053, "<Cd>CLBD</Cd>")
	require.ErrorContains(t, member.WriteStatement(t.Context(), io.Discard, date+2, paymentclient.StatementCSV), "not_found: ")
	payee.requireError(http.MethodGet, "/v1/statements/08.01.2027", nil, http.StatusBadRequest, api.CodeInvalidRequest, "YYYY-MM-DD")
	payee.requireError(http.MethodGet, "/v1/statements/current?format=pdf", nil, http.StatusBadRequest, api.CodeInvalidRequest, "camt.053")

	issued, err := member.GetReceipt(t.Context(), uint64(position.Sequence), int(position.Index))
	require.NoError(t, err)
	clusterPath := filepath.Join(cluster.directories[0].Path, config.ClusterFileName)
	require.NoError(t, paymentclient.VerifyReceipt(clusterPath, issued))
	require.Equal(t, issued.Payment.Amount, "1.25")
	issued.Payment.Amount = "9.25"
	require.ErrorContains(t, paymentclient.VerifyReceipt(clusterPath, issued), "do not attest")
	_, err = member.GetReceipt(t.Context(), uint64(position.Sequence), 99)
	require.ErrorIs(t, err, paymentclient.ErrNotFound)
}

func TestStatementThatFailsInTheMiddleIsTruncated(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	gateway.gateway.statements.Timeout = 3 * time.Second
	var payments []api.Payment
	for number := range 1000 {
		payments = append(payments, newPayment(fmt.Sprint("p", number), "1"))
	}
	_, err := gateway.client.SubmitBatch(t.Context(), payments)
	require.NoError(t, err)
	cluster.missingSequence.Store(uint64(gateway.requireSettled(newPayment("lost", "1")).Sequence))
	var output strings.Builder
	require.ErrorIs(t, cluster.openPaymentClient().WriteStatement(t.Context(), &output, payment.CurrentDay, paymentclient.StatementCSV), io.ErrUnexpectedEOF)
	require.Equal(t, strings.Contains(output.String(), "closing_balance"), false)
}
