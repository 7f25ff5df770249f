package gateway

import (
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func TestUETRThatVersion1DidNotStoreIsRefused(t *testing.T) {
	t.Parallel()
	first, second := newTransfer("TX-1"), newPayment("TX-2", "1")
	first.UETR, second.UETR = getUETR(1), getUETR(1)
	cluster := startScriptedCluster(t, func(c *scriptedCluster) { c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), first) })
	outcome := cluster.startPayer().submitBatch(second)[0]
	knownbug.ExpectFailure(t, "W20", func(t testing.TB) { require.Equal(t, outcome.Reason, "duplicate_id") })
}

func TestDuplicateWindowHoldsADatedIDThroughItsLastDay(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	dated := cluster.newDatedPayment("a", 0)
	withoutDate := newPayment("a", "1")
	gateway.requireSettled(dated)
	cluster.advanceDays(windowDays)
	gateway.waitUntilReady()
	gateway.requireOutcomes("duplicate_id", withoutDate)
	cluster.advanceDays(1)
	gateway.waitUntilReady()
	gateway.requireOutcomes("expired_date", dated)
	gateway.requireSettled(withoutDate)
	gateway.requireOutcomes("expired_date", dated)
}
