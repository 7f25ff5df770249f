package gateway

import (
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestUETRThatVersion1DidNotStoreIsRefused(t *testing.T) {
	t.Parallel()
	first, second := newTransfer("TX-1"), newPayment("TX-2", "1")
	first.UETR, second.UETR = getUETR(1), getUETR(1)
	cluster := startScriptedCluster(t, func(c *scriptedCluster) { c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), first) })
	outcome := cluster.startPayer().submitBatch(second)[0]
	knownbug.ExpectFailure(t, "W20", func(t testing.TB) { require.Equal(t, outcome.Reason, "duplicate_id") })
}

func TestExpiredIDIsRefusedWithoutItsDate(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, dated := cluster.startPayer(), cluster.newDatedPayment("a", 0)
	gateway.requireSettled(dated)
	cluster.advanceDays(windowDays + 1)
	gateway.waitUntilReady()
	gateway.requireOutcomes("expired_date", dated)
	outcome := gateway.submitBatch(newPayment("a", "1"))[0]
	knownbug.ExpectFailure(t, "W20", func(t testing.TB) { require.Equal(t, outcome.Status == payment.StatusSettled, false) })
}
