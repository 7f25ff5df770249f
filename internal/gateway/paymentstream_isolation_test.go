package gateway

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// W3009
func TestStrictPaymentStreamStopsAtItsFirstRefusal(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		gateway.requireSettled(newPayment("used", "1"))
		gateway.requireNotFound("/v1/payments/absent")
		for index, testCase := range []struct {
			lines    []api.Payment
			expected string
		}{
			{[]api.Payment{newPayment("used", "2")}, "duplicate_id"},
			{[]api.Payment{newPayment("twice", "0"), newPayment("twice", "2")}, "invalid_amount duplicate_id"},
			{[]api.Payment{cluster.newDatedPayment("old", -windowDays-1)}, "expired_date"},
			{[]api.Payment{cluster.newDatedPayment("early", 1)}, "future_date"},
			{[]api.Payment{newReturn("return", "1", api.Original{ID: "none"})}, "unknown_original"},
			{[]api.Payment{newPayment("absent", "1")}, "stale_fence"},
			{[]api.Payment{newPayment("padded ", "1")}, "invalid_request"},
		} {
			stream := gateway.openRawStream("?order=strict")
			text := encodeLines(newPayment(fmt.Sprint("before-", index), "1")) + encodeLines(testCase.lines...) + encodeLines(newPayments("later", 3000)...)
			_, _ = io.WriteString(stream.body, text) // The stream may end first.
			stream.requireLines("settled " + testCase.expected)
			for line := stream.readLine(); line.Line != 0 || line.Code == ""; line = stream.readLine() {
				require.Equal(t, line.Code, api.CodeUnavailable)
			}
			stream.requireEnd()
			cluster.requireTotalPaid(100 * int64(index+2))
		}
	})
}

func TestStrictPaymentStreamContinuesAfterLinesThatMightBeRefused(t *testing.T) {
	runAtPayerAndStandby(t, func(_ *testing.T, cluster *scriptedCluster, gateway *caller) {
		original := selectPosition(cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2)))
		stream := gateway.openRawStream("?order=strict")
		lines := []api.Payment{
			newPayment("a", "1"), cluster.newDatedPayment("b", -windowDays), cluster.newDatedPayment("c", -windowDays), cluster.newDatedPayment("d", 0),
			newReturn("r", "1", original), newPayment("e", "1"),
		}
		stream.writeText(encodeLines(lines...) + encodeLines(lines[0], newPayment("f", "1")))
		stream.requireOrderedOutcomes(lines)
		stream.requireLines("repeated settled")
	})
}

// H3205
func TestUnavailableFieldFailsOnlyItsLine(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version4)
	for index, gateway := range []*caller{cluster.startPayer(), cluster.startStandby(1)} {
		lines := newPayments(fmt.Sprint(index), 3)
		lines[1].DebtorName = "Ann"
		stream := gateway.openRawStream("")
		stream.writeText(encodeLines(lines...))
		stream.requireLines("settled unavailable settled")
	}
}

func TestSilentPayeeFailsOnlyItsLine(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startManualPayee()
	for index, gateway := range []*caller{cluster.startPayer(), cluster.startStandby(2)} {
		gateway.waitUntilReady()
		lines := newPayments(fmt.Sprint(index), 3)
		lines[1] = newInstantPayment(lines[1].ID, longDeadline)
		stream := gateway.openRawStream("?timeout_ms=1000")
		// On a busy machine, the ordinary lines may time out too.
		require.WaitUntil(t, longDeadline/2, "only the instant payment times out", func() bool {
			stream.writeText(encodeLines(lines...))
			return stream.readLine().Status+" "+stream.readLine().Code+" "+stream.readLine().Status == "settled outcome_unknown settled"
		})
	}
}

func TestStaleLineBesideAReturnFailsAlone(t *testing.T) {
	runAtPayerAndStandby(t, func(_ *testing.T, _ *scriptedCluster, gateway *caller) {
		gateway.requireNotFound("/v1/payments/stale")
		stream := gateway.openRawStream("")
		stream.writeText(encodeLines(newOwnPayment("own"), newPayment("stale", "1"), newReturn("r", "1", api.Original{ID: "own"}), newPayment("after", "1")))
		stream.requireLines("settled stale_fence settled settled")
	})
}

func TestRefusedLineIsAuditedOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	stream := gateway.newLimitedCaller("limited", 100, getAccountID(0)).openRawStream("")
	lines := newPayments("p", 16)
	lines[5].Amount = "2"
	stream.writeText(encodeLines(lines...))
	stream.requireLines(strings.Repeat("settled ", 5) + "token_limit_exceeded" + strings.Repeat(" settled", 10))
	gateway.stop()
	log := strings.Join(summarizeAuditLog(t, cluster.directories[0].GetAuditLogPath()), "\n")
	require.Equal(t, strings.Count(log, "refuse_transfer"), 1)
	require.Equal(t, strings.Count(log, "refuse_request"), 1)
}

// H3202. The test is not parallel, because it counts the goroutines of the process.
func TestInvalidLinesBehindAWaitingOneStartNoGoroutines(t *testing.T) {
	const lineCount = 10_000
	cluster := startScriptedCluster(t, nil)
	gateway := cluster.startPayer()
	cluster.treatPayments(withhold)
	stream := gateway.openRawStream("?timeout_ms=60000")
	initialCount := runtime.NumGoroutine()
	stream.writeText(encodeLines(newPayment("first", "1")) + strings.Repeat("x\n", lineCount) + encodeLines(newPayment("last", "1")))
	require.WaitUntil(t, time.Minute, "both payments are pending", func() bool { return gateway.getStatus().UnresolvedCount >= 2 })
	require.Equal(t, runtime.NumGoroutine()-initialCount < lineCount/10, true)
}

func TestBacklogOfStreamsLeavesCapacityToOtherRequests(t *testing.T) {
	// A stream has at most 256 groups in progress, each with the lines that it parsed in 2 ms. With this many streams, groups of 11 lines fill the budget.
	const streamCount, lineCount, maxStreamedLines = 24, 5_000, 64 << 10
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.treatPayments(withhold)
	for index := range streamCount {
		stream := gateway.openRawStream("?order=none&timeout_ms=60000")
		go func() {
			_, _ = io.WriteString(stream.body, encodeLines(newPayments(fmt.Sprint(index, "-"), lineCount)...))
		}() // It ends with the test.
	}
	require.WaitUntil(t, time.Minute, "the streams have a backlog", func() bool { return gateway.getStatus().UnresolvedCount > maxStreamedLines-2048 })
	const batchCount = (dispatch.MaxUnresolved - maxStreamedLines) / api.MaxBatchPayments
	for index := range batchCount {
		payments := newPayments(fmt.Sprint("batch-", index, "-"), api.MaxBatchPayments)
		require.WaitUntil(t, time.Minute/2, "the batch is accepted", func() bool {
			body := gateway.postBody(api.BatchesPath+"?timeout_ms=1000", api.Batch{Payments: payments})
			return strings.Contains(string(body), api.CodeOutcomeUnknown)
		})
	}
	require.Equal(t, gateway.getStatus().UnresolvedCount <= maxStreamedLines+batchCount*api.MaxBatchPayments, true)
}

func TestUnreadStreamsOfOneTokenBlockNoOther(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	// The responses to these lines exceed the buffers of a socket.
	body := strings.Repeat("x\n", maxBatchBodySize/2)
	for range 4 {
		connection, err := net.Dial("tcp", cluster.directories[0].Settings.Listen.Gateway)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", api.PaymentStreamPath, gateway.token, len(body), body)
		require.NoError(t, err)
	}
	response := gateway.newLimitedCaller("other", 100, getAccountID(0)).sendRequest(http.MethodPost, api.PaymentStreamPath, encodeLines(newPayments("p", 20)...))
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, strings.Count(string(content), `"settled"`), 20)
}

// postBody follows redirects, and returns the body of the response.
func (c *caller) postBody(path string, body any) []byte {
	response := c.sendRequest(http.MethodPost, path, body)
	defer response.Body.Close()
	return c.readValidResponse(response)
}
