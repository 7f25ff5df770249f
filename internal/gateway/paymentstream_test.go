package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// responseLine is an api.Outcome or an api.LineError.
type responseLine struct {
	api.Outcome
	Line       int    `json:"line"`
	HTTPStatus int    `json:"http_status"`
	Code       string `json:"code"`
	Message    string `json:"message"`
	Fence      string `json:"fence"`
}

// rawStream is a payment stream that sends no fencing token of its own.
type rawStream struct {
	t         *testing.T
	body      *io.PipeWriter
	responses *bufio.Reader
}

func (c *caller) openRawStream(parameters string) *rawStream {
	body, bodyWriter := io.Pipe()
	// The transport does not return from a failed request while it is reading the body.
	timer := time.AfterFunc(time.Minute, func() { _ = bodyWriter.Close() })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.baseURL+api.PaymentStreamPath+parameters, body)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		_ = bodyWriter.Close()
		_ = response.Body.Close()
	})
	require.Equal(c.t, response.StatusCode, http.StatusOK)
	return &rawStream{t: c.t, body: bodyWriter, responses: bufio.NewReader(response.Body)}
}

func encodeLines[Line any](lines ...Line) string {
	var encoded strings.Builder
	for _, line := range lines {
		encoded.WriteString(formatJSON(line) + "\n")
	}
	return encoded.String()
}

func (s *rawStream) writeText(text string) {
	_, err := io.WriteString(s.body, text)
	require.NoError(s.t, err)
}

func (s *rawStream) readLine() (line responseLine) {
	s.t.Helper()
	text, err := s.responses.ReadBytes('\n')
	require.NoError(s.t, err)
	require.NoError(s.t, json.Unmarshal(text, &line, json.RejectUnknownMembers(true)))
	return line
}

// requireLines reads one line for each code, reason or status in expected.
func (s *rawStream) requireLines(expected string) (lines []responseLine) {
	s.t.Helper()
	var actual []string
	for range strings.FieldsSeq(expected) {
		line := s.readLine()
		summary := cmp.Or(line.Code, line.Reason, line.Status)
		if line.Repeated {
			summary = "repeated"
		}
		lines = append(lines, line)
		actual = append(actual, summary)
	}
	require.Equal(s.t, strings.Join(actual, " "), expected)
	return lines
}

// requireOrderedOutcomes expects each of payments to have settled, now or earlier, after its predecessor.
func (s *rawStream) requireOrderedOutcomes(payments []api.Payment) {
	s.t.Helper()
	var previous api.Position
	for _, sent := range payments {
		line := s.readLine()
		require.Equal(s.t, line.ID+" "+line.Status+line.Message, sent.ID+" settled")
		require.Equal(s.t, previous.Precedes(*line.Position), true)
		previous = *line.Position
	}
}

func (s *rawStream) requireEnd() {
	s.t.Helper()
	rest, err := io.ReadAll(s.responses)
	require.NoError(s.t, err)
	require.Equal(s.t, string(rest), "")
}

func runAtPayerAndStandby(t *testing.T, test func(*testing.T, *scriptedCluster, *caller)) {
	for _, role := range []string{"payer", "standby"} {
		t.Run(role, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway := cluster.startPayer()
			if role == "standby" {
				gateway = cluster.startStandby(1)
				gateway.waitUntilReady()
			}
			test(t, cluster, gateway)
		})
	}
}

func TestPaymentStreamRespondsInOrderDuringTheUpload(t *testing.T) {
	runAtPayerAndStandby(t, func(_ *testing.T, cluster *scriptedCluster, gateway *caller) {
		stream := gateway.openRawStream("?timeout_ms=60000")
		payments := newPayments("p", 5000)
		for _, part := range [][]api.Payment{payments[:1], payments[1:]} {
			stream.writeText(encodeLines(part...))
			stream.requireOrderedOutcomes(part)
		}
		stream.writeText(formatJSON(payments[0]))
		_ = stream.body.Close()
		stream.requireLines("repeated")
		stream.requireEnd()
		cluster.requireTotalPaid(5000)
	})
}

func TestInvalidLineOfAPaymentStreamAffectsNoOther(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		invalidLines := []struct{ text, expectedCode, expectedMessage string }{
			{`{"id": "cut`, api.CodeInvalidRequest, "not valid JSON"},
			{`{"id": "a", "amount": "1", "amount": "2"}`, api.CodeInvalidRequest, "duplicate"},
			{`{"id": "a", "total": "1"}`, api.CodeInvalidRequest, "total is not a known field"},
			{`{"id": "a", "fence": "soon"}`, api.CodeInvalidRequest, `fence is "soon"`},
			{formatJSON(newPayment("a", "1")) + formatJSON(newPayment("b", "1")), api.CodeInvalidRequest, "not valid JSON"},
			{formatJSON(newPayment("a", "1,5")), api.CodeInvalidRequest, "amount is invalid"},
			{formatJSON(newPayment("a ", "1")), api.CodeInvalidRequest, "trailing spaces"},
			{formatJSON(api.Payment{Purpose: "funding", ID: "a", Creditor: getAccountID(1), Amount: "1"}), api.CodeInvalidRequest, api.LiquidityPath},
			{strings.Repeat(" ", 50_000) + formatJSON(newPayment("a", "1")), api.CodeTooLarge, "more than 16384 bytes"},
		}
		stream := gateway.openRawStream("")
		var body strings.Builder
		for index, invalid := range invalidLines {
			body.WriteString(invalid.text + "\r\n\r\n" + encodeLines(newPayment(fmt.Sprint("valid-", index), "1")))
		}
		stream.writeText(body.String() + encodeLines(newPayment("valid-0", "2")))
		for index, invalid := range invalidLines {
			failure := stream.requireLines(invalid.expectedCode + " settled")[0]
			require.Equal(t, failure.Line, 3*index+1)
			require.ErrorContains(t, &api.Error{Message: failure.Message}, invalid.expectedMessage)
		}
		stream.requireLines("duplicate_id")
		cluster.requireTotalPaid(100 * int64(len(invalidLines)))
	})
}

func TestLineAfterALookupNeedsItsFence(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		stream := gateway.openRawStream("")
		gateway.requireNotFound("/v1/payments/p1")
		payments := newPayments("p", 3)
		stream.writeText(encodeLines(payments...))
		stale := stream.requireLines("settled stale_fence settled")[1]
		require.Equal(t, fmt.Sprint(stale.ID, " ", stale.HTTPStatus), "p1 412")
		cluster.requireTotalPaid(2)
		stream.writeText(encodeLines(api.StreamedPayment{Payment: payments[1]}, api.StreamedPayment{Payment: payments[1], Fence: stale.Fence}))
		stream.requireLines("stale_fence settled")
		cluster.requireTotalPaid(3)
	})
}

func TestReturnInAPaymentStreamSettles(t *testing.T) {
	runAtPayerAndStandby(t, func(_ *testing.T, cluster *scriptedCluster, gateway *caller) {
		original := selectPosition(cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2)))
		stream := gateway.openRawStream("")
		stream.writeText(encodeLines(newPayment("a", "1"), newReturn("r", "1", original), newReturn("excess", "1000", original), newPayment("b", "1")))
		stream.requireLines("settled settled return_exceeds_original settled")
	})
}

func TestStrictPaymentStreamExecutesNothingAfterAFailedLine(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		gateway.requireOutcomes("settled", newPayment("token", "1"))
		for _, failing := range []api.Payment{newPayment("invalid", "x"), cluster.newDatedPayment("future", 1)} {
			for _, pause := range []time.Duration{0, 5 * time.Millisecond} {
				stream, err := gateway.client.OpenPaymentStream(t.Context(), api.OrderStrict, time.Minute)
				require.NoError(t, err)
				require.NoError(t, stream.WriteLines([]byte(encodeLines(newPayment("first", "1")))))
				_, err = stream.ReadOutcome("first")
				require.NoError(t, err)
				require.NoError(t, stream.WriteLines([]byte(encodeLines(failing))))
				time.Sleep(pause)
				_ = stream.WriteLines([]byte(encodeLines(newPayment("later", "1")))) // The stream may have ended.
				for _, paymentID := range []string{failing.ID, "later", "later"} {
					outcome, _ := stream.ReadOutcome(paymentID)
					require.Equal(t, outcome.Position, nil)
				}
				require.Equal(t, stream.IsOpen(), false)
			}
		}
		gateway.requireNotFound("/v1/payments/later")
		cluster.requireTotalPaid(200)
	})
}

func TestStrictPaymentStreamExecutesTheLinesBeforeAnInvalidOneOfItsGroup(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		const lineCount, invalidIndex = 200, 100
		lines := make([]api.Payment, lineCount)
		for index := range lines {
			lines[index] = newPayment(fmt.Sprint("line-", index), "1")
		}
		lines[invalidIndex].Amount = "1.001"
		stream, err := gateway.client.OpenPaymentStream(t.Context(), api.OrderStrict, time.Minute)
		require.NoError(t, err)
		require.NoError(t, stream.WriteLines([]byte(encodeLines(lines...))))
		for index, line := range lines {
			outcome, _ := stream.ReadOutcome(line.ID) // A failed line has no position.
			require.Equal(t, outcome.Position != nil, index < invalidIndex)
		}
		cluster.requireTotalPaid(100 * invalidIndex)
	})
}

func TestRevocationEndsAPaymentStream(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		scoped := gateway.newScopedCaller(access.ScopePay)
		active := scoped.openRawStream("")
		idle := scoped.openRawStream("")
		active.writeText(encodeLines(newPayment("before", "1")))
		active.requireLines("settled")
		scoped.revokeToken(access.ScopePay)
		_, _ = io.WriteString(active.body, encodeLines(newPayment("after", "1"))) // The stream may have ended.
		active.requireLines("unauthorized")
		require.Equal(t, idle.requireLines("unauthorized")[0].Line, 0)
		idle.requireEnd()
		gateway.requireNotFound("/v1/payments/after")
		cluster.requireTotalPaid(100)
	})
}

func TestPaymentStreamResumesInOrderAfterATakeover(t *testing.T) {
	for name, action := range map[string]delivery{"executed": executeWithoutReply, "lost": withhold} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer := cluster.startPayer()
			standby := cluster.startStandby(1)
			standby.waitUntilReady()
			payments := newPayments("p", 3000)
			cluster.treatPayments(action)
			broken := payer.openRawStream("?timeout_ms=60000")
			broken.writeText(encodeLines(payments[:1000]...))
			require.WaitUntil(t, time.Minute, "the lines are pending", func() bool { return payer.getStatus().UnresolvedCount >= 1000 })
			resumed := standby.openRawStream("?timeout_ms=60000")
			resumed.writeText(encodeLines(payments[:1500]...))
			payer.stop()
			cluster.setScript(nil)
			broken.requireLines("outcome_unknown")
			resumed.writeText(encodeLines(payments[1500:]...))
			resumed.requireOrderedOutcomes(payments)
			cluster.requireTotalPaid(3000)
		})
	}
}

func TestPaymentStreamStopsReadingWhileItsWindowIsFull(t *testing.T) {
	const lineCount, lineSize, windowLineCount = 4000, 16_000, 400
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	cluster.treatPayments(withhold)
	stream := gateway.openRawStream("?timeout_ms=60000")
	payments := newPayments("p", lineCount)
	var writtenCount atomic.Int64
	go func() {
		for _, next := range payments {
			_, _ = fmt.Fprintf(stream.body, "%*s\n", lineSize, formatJSON(next)) // A failure shows as a missing outcome.
			writtenCount.Add(1)
		}
	}()
	require.WaitUntil(t, time.Minute, "the window is full", func() bool { return gateway.getStatus().UnresolvedCount >= windowLineCount-10 })
	time.Sleep(300 * time.Millisecond)
	if pendingCount := gateway.getStatus().UnresolvedCount; pendingCount > windowLineCount || writtenCount.Load() == lineCount {
		t.Fatalf("%d lines are pending and %d were written, expected at most %d and a blocked writer", pendingCount, writtenCount.Load(), windowLineCount)
	}
	cluster.setScript(nil)
	cluster.releaseWithheld()
	stream.requireOrderedOutcomes(payments[:2*windowLineCount])
}

func TestPaymentStreamWithADeclaredSizePassesThroughNginx(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	gateway.baseURL = cluster.startNginx(gateway.baseURL, "client_max_body_size 16m;")
	payments := newPayments("p", 1000)
	// The body exceeds the buffers of the sockets.
	body := strings.ReplaceAll(encodeLines(payments...), "\n", strings.Repeat(" ", 12_000)+"\n")
	response := gateway.sendRequest(http.MethodPost, api.PaymentStreamPath, body)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	stream := &rawStream{t: t, responses: bufio.NewReader(bytes.NewReader(content))}
	stream.requireOrderedOutcomes(payments)
	stream.requireEnd()
}
