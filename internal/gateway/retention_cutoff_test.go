package gateway

import (
	"io"
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// startPayerWithRetainedPartition returns member 0, whose partition of the day before cutoff is retained.
func (c *scriptedCluster) startPayerWithRetainedPartition() (payer *caller, cutoff payment.Date) {
	payee, payer, submitted := c.startManualPayee(), c.startPayer(), newInstantPayment("instant", time.Minute)
	submitted.Date = c.newDatedPayment("instant", 0).Date
	c.acceptAfterTheClose(payer, payee, submitted)
	c.waitUntilNoReservationIsLeft(payer)
	c.setScript(func(*protocol.Request) delivery { return executeAndReply })
	payee.stop()
	c.advanceDays(windowDays)
	return payer, payer.submitPayment(c.newDatedPayment("today", 0), http.StatusOK).BusinessDay - windowDays
}

// W3008
func TestStrictPaymentStreamStopsAtAnExpiredDateBesideARetainedPartition(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, cutoff := cluster.startPayerWithRetainedPartition()
	lines := newPayments("line", 4)
	lines[0].Date = cutoff.String()
	// The next block closes the day.
	cluster.advanceDays(1)
	stream := payer.openRawStream("?order=strict")
	_, _ = io.WriteString(stream.body, encodeLines(lines...)) // The stream may end first.
	stream.requireLines("expired_date")
	for line := stream.readLine(); line.Line != 0 || line.Code == ""; line = stream.readLine() {
		require.Equal(t, line.Code, api.CodeUnavailable)
	}
	stream.requireEnd()
	cluster.requireTotalPaid(200)
}

func TestOutboxWithARetainedPartitionIsRebuiltFromTheDuplicateWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, cutoff := cluster.startPayerWithRetainedPartition()
	payer.stop()
	cluster.removeOutbox()
	setFirstStoredDay := func(date payment.Date) {
		for index := range cluster.firstStored {
			cluster.firstStored[index].Store(cluster.ledger.GetDay(date).FirstSequence)
		}
	}
	setFirstStoredDay(cutoff)
	payer = cluster.startGateway(0)
	knownbug.ExpectFailure(t, "W3008", func(t testing.TB) {
		require.NoError(t, payer.client.Call(t.Context(), http.MethodGet, "/readyz?timeout_ms=2000", nil, nil))
	})
	setFirstStoredDay(cutoff - 1)
	payer.waitUntilReady()
	payer.requireOutcomes("duplicate_id settled", cluster.newDatedPayment("instant", 0), cluster.newDatedPayment("next", 0))
}
