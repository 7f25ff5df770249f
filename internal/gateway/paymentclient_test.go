package gateway

import (
	"context"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func newTransfer(id string) payment.Transfer {
	return payment.Transfer{ID: id, Debtor: getAccountID(0), Creditor: getAccountID(1), Amount: 100}
}

func (c *scriptedCluster) openPaymentClient(gatewayURLs ...string) *paymentclient.Client {
	opened, err := paymentclient.Open(c.directories[0].Path, gatewayURLs...)
	require.NoError(c.t, err)
	c.t.Cleanup(opened.Close)
	return opened
}

func TestIDSettlesOnceThroughHTTPAndThePaymentsClient(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.startGateway(0).requireSettled(newPayment("p", "1"))
	for range 2 {
		outcome, err := cluster.openPaymentClient().Pay(t.Context(), newTransfer("p"))
		require.NoError(t, err)
		require.Equal(t, outcome, paymentclient.Outcome{
			ID: "p", Status: "settled", Repeated: true, Sequence: uint64(position.Sequence), Time: cluster.chain.GetTime(), BusinessDay: payment.GetDate(cluster.chain.GetTime()),
		})
	}
	cluster.requireTotalPaid(100)
}

func TestClientKeyCannotRepeatAPaymentOfTheGateway(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startGateway(0).requireSettled(newPayment("p", "1"))
	direct, err := client.Open(cluster.directories[0].Path)
	require.NoError(t, err)
	defer direct.Close()
	instruction, err := payment.AppendTransfer(nil, newTransfer("p"))
	require.NoError(t, err)
	_, err = direct.Submit(t.Context(), instruction)
	require.NoError(t, err)
	cluster.requireTotalPaid(100)
}

func TestGatewayLearnsWhatAnotherKeyPaidAfterAClaim(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	gateway.requireSettled(newPayment("a", "1"))
	direct, err := client.Open(cluster.directories[0].Path)
	require.NoError(t, err)
	defer direct.Close()
	instruction, err := payment.AppendTransfer(nil, newTransfer("b"))
	require.NoError(t, err)
	_, err = direct.Submit(t.Context(), payment.AppendClaim(nil, 1, nil), instruction)
	require.NoError(t, err)
	gateway.requireOutcomes("repeated settled", newPayment("b", "1"), newPayment("c", "1"))
	gateway.stop()
	cluster.removeOutbox()
	cluster.startGateway(0).requireOutcomes("repeated repeated repeated", newPayment("a", "1"), newPayment("b", "1"), newPayment("c", "1"))
	cluster.requireTotalPaid(300)
}

func TestPaymentsClientMovesToTheNextGateway(t *testing.T) {
	cluster := newScriptedCluster(t)
	first, second := cluster.startGateway(0), cluster.startStandby(1)
	member, transfer := cluster.openPaymentClient(first.baseURL, second.baseURL), newTransfer("p")
	transfer.UETR = getUETR(1)
	paid, err := member.Pay(t.Context(), transfer)
	require.NoError(t, err)
	require.Equal(t, paid.Repeated, false)
	first.stop()
	found, err := member.FindByUETR(t.Context(), transfer.UETR)
	require.NoError(t, err)
	require.Equal(t, found.Sequence, paid.Sequence)
	_, err = member.FindByID(t.Context(), "absent")
	require.ErrorIs(t, err, paymentclient.ErrNotFound)
	require.NoError(t, member.OpenAccount(t.Context(), "savings"))
	balance, err := member.GetBalance(t.Context(), transfer.Debtor)
	require.NoError(t, err)
	require.Equal(t, balance, payment.GeneratedBalance-100)
}

func TestPaymentsClientSeparatesRefusalsFromUnknownOutcomes(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, member := cluster.startGateway(0), cluster.openPaymentClient()
	gateway.waitUntilReady()
	_, err := member.Pay(t.Context(), newTransfer(""))
	require.ErrorIs(t, err, paymentclient.ErrRefused)
	cluster.treatPayments(executeWithoutReply)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = member.Pay(ctx, newTransfer("p"))
	require.ErrorIs(t, err, paymentclient.ErrOutcomeUnknown)
	cluster.setScript(nil)
	outcome, err := member.Pay(t.Context(), newTransfer("p"))
	require.NoError(t, err)
	require.Equal(t, outcome.Status, payment.StatusSettled)
	cluster.requireTotalPaid(100)
}

func TestPaymentsClientNeedsNoReplicaDirectory(t *testing.T) {
	cluster := newScriptedCluster(t)
	token, err := cluster.directories[0].ReadGatewayToken()
	require.NoError(t, err)
	currency, err := paymentconfig.GetCurrency(cluster.directories[0].Cluster)
	require.NoError(t, err)
	member, err := paymentclient.New(paymentclient.Config{URLs: []string{cluster.startGateway(0).baseURL}, Token: token, Currency: currency})
	require.NoError(t, err)
	defer member.Close()
	_, err = member.Pay(t.Context(), newTransfer("p"))
	require.NoError(t, err)
	cluster.requireTotalPaid(100)
}
