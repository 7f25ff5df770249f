package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestCutOffStandbyDoesNotAnswerWithAnExpiredPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	directory := cluster.newStandbyDirectory(1)
	payer, standby := cluster.startPayer(), startGateway(t, directory)
	undated := payer.requireSettled(newPayment("undated", "1"))
	standby.waitUntilReconciled(payer.requireSettled(cluster.newDatedPayment("p", 0)))
	standby.stop()
	cluster.advanceDays(windowDays + 1)
	latest := payer.requireSettled(cluster.newDatedPayment("p", 0))
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	standby = startGateway(t, directory)
	standby.requireFound("undated", undated)
	standby.requireError(http.MethodGet, "/v1/payments/p?timeout_ms=1500", nil, http.StatusServiceUnavailable, api.CodeUnavailable, "")
	cluster.setScript(nil)
	standby.waitUntilReady()
	standby.requireFound("p", latest)
}

func TestGatewaysThatReachOneReplicaAreNeitherReadyNorCaughtUp(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReconciled(payer.requireSettled(newPayment("p", "1")))
	hasCaughtUpPeer := payer.gateway.elector.HasCaughtUpPeer
	require.WaitUntil(t, time.Minute, "the standby is caught up", hasCaughtUpPeer)
	for _, stopReplica := range cluster.stopReplica[1:] {
		stopReplica()
	}
	require.WaitUntil(t, time.Minute, "the standby is not caught up", func() bool { return !hasCaughtUpPeer() })
	payer.waitForProblem("gateway_cannot_pay", "too few replicas")
}

func TestStandbyFollowsHistoryBesideAStaleOwnReplica(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.hasStaleOwnReplica.Store(true)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReconciled(payer.requireSettled(newPayment("p", "1")))
}

func TestNewGatewayFindsAPayerWhoseClaimIsPruned(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	payer.requireSettled(newPayment("p", "1"))
	cluster.pruneHistory()
	require.Equal(t, formatReasons(cluster.startStandby(1).submitPlainBatch(newPayment("p", "1"), newPayment("q", "1"))), "settled settled")
	payer.requireSettled(newPayment("r", "1"))
	cluster.requireTotalPaid(300)
	require.Equal(t, payer.getStatus().ClaimCount, 1)
}

func TestSupersededGatewayDoesNotReportASettledPaymentAsPending(t *testing.T) {
	cluster := newScriptedCluster(t)
	cutLink := advertiseRelay(t, cluster.directories[0])
	first := cluster.startPayer()
	cluster.withholdPayment("p")
	first.requireUnknownOutcome(newPayment("p", "1"))
	cluster.waitForRequests(1)
	callEndpoint[api.Outcome](first, http.MethodGet, "/v1/payments/p", nil, http.StatusAccepted)
	cutLink()
	cluster.startStandby(1).requireSettled(newPayment("p", "1"))
	if status := first.getStatusCode(http.MethodGet, "/v1/payments/p?timeout_ms=1000"); status != http.StatusOK {
		require.Equal(t, status, http.StatusServiceUnavailable)
	}
}
