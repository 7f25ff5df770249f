package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestStandbyTakesOverFromAPayerThatGetsNoReplies(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReconciled(payer.requireSettled(newPayment("before", "1")))
	cluster.withholdPayment("p")
	require.Equal(t, formatReasons(standby.submitPlainBatch(newPayment("p", "1"))), "settled")
	cluster.releaseWithheld()
	cluster.requireTotalPaid(200)
}

func TestStandbyReportsAStalledPayerThatItCannotReplace(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReconciled(payer.requireSettled(newPayment("before", "1")))
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	payer.requireUnknownOutcome(newPayment("p", "1"))
	standby.waitForProblem("gateway_cannot_pay", "")
	cluster.setScript(nil)
	standby.waitUntilHealthy()
	standby.requireSettled(newPayment("p", "1"))
	cluster.requireTotalPaid(200)
}

func TestStandbyTakesOverFromAListenerWithoutTheKey(t *testing.T) {
	cluster := newScriptedCluster(t)
	// Twelve zero bytes are a term age and an empty list of outcomes.
	impostor := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 12)) }))
	defer impostor.Close()
	cluster.directories[0].Settings.Gateway.AdvertiseAddress = impostor.Listener.Addr().String()
	cluster.startPayer().stop()
	standby := cluster.startStandby(1)
	standby.requireSettled(newPayment("p", "1"))
	cluster.requireTotalPaid(100)
	require.Equal(t, standby.getStatus().Role, election.RolePaying)
}

func TestStandbyWithoutHistoryRecoversFromATimeoutWithoutAnotherCall(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.payAndStop(newPayment("before", "1"))
	cluster.pruneHistory()
	cluster.startPayer()
	standby := cluster.startStandby(1)
	standby.waitUntilReady()
	cluster.withholdPayment("p")
	standby.requireUnknownOutcome(newPayment("p", "1"))
	standby.waitForProblem("gateway_cannot_pay", "no progress")
	cluster.setScript(nil)
	cluster.releaseWithheld()
	standby.waitUntilHealthy()
}
