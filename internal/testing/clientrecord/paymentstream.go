package clientrecord

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	paymentStreamPath = "/v1/payment-stream"
	linesContentType  = "application/x-ndjson"
	// linePause exceeds the time for which a gateway collects lines, so that a stream has several submissions in progress.
	linePause = 3 * time.Millisecond
)

// StreamClient sends payments as lines of payment streams, with fencing tokens in the lines.
var StreamClient = ClientKind{
	name: "stream", workloads: []workload{(*client).streamPayments}, payOnce: (*client).streamPayment, canReuseID: true,
}

// requestLine is a line of a stream's request.
type requestLine struct {
	Payment
	Fence string `json:"fence,omitempty"`
}

// responseLine is an outcome, the error of a line, or the error that has ended a stream.
type responseLine struct {
	Entry
	Code       string `json:"code,omitempty"`
	Line       int    `json:"line,omitempty"`
	HTTPStatus int    `json:"http_status,omitempty"`
	Fence      string `json:"fence,omitempty"`
}

func decodeLines[Line any](text string) ([]Line, error) {
	var lines []Line
	for encoded := range strings.Lines(text) {
		var line Line
		if err := json.Unmarshal([]byte(encoded), &line); err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

// streamPayments resends the lines without an outcome a few times, and then gives each up by a lookup.
func (c *client) streamPayments(ctx context.Context) {
	rows := []Payment{c.newPayment(""), c.newPayment("")}
	for range c.random.IntN(8) {
		rows = append(rows, c.drawPayment())
	}
	switch c.random.IntN(4) {
	case 0:
		rows = slices.Insert(rows, c.random.IntN(len(rows)), c.swapDuplicate(ctx))
	case 1:
		rows = slices.Insert(rows, c.random.IntN(len(rows)), c.newReturn(rows[0]))
	}
	order := drawElement(c.random, []string{"sequential", "strict", "none"})
	c.beginOperation()
	for attemptCount := 1 + c.random.IntN(4); attemptCount > 0 && len(rows) > 0; attemptCount-- {
		outcomes := c.sendStream(ctx, order, rows)
		rows = slices.DeleteFunc(rows, func(row Payment) bool { return outcomes[row.getContentKey()].Status != "" })
	}
	for _, row := range rows {
		c.lookUpPayment(ctx, row)
	}
}

// streamPayment uses an ordinary request at a released gateway, which has no stream.
func (c *client) streamPayment(ctx context.Context, row Payment) Outcome {
	outcome := c.sendStream(ctx, "sequential", []Payment{row})[row.getContentKey()]
	if outcome.Status != "" || c.options.Builds.ReleasedGatewayCount == 0 {
		return outcome
	}
	request := newRequest(http.MethodPost, "/v1/payments", row)
	request.header.Set(fenceHeader, c.fencingToken)
	response := c.sendRequest(ctx, request, 1)
	c.fencingToken = cmp.Or(response.header.Get(fenceHeader), c.fencingToken)
	return response.body.Outcome
}

// sendStream makes one attempt, and returns the outcomes that it gets.
func (c *client) sendStream(ctx context.Context, order string, rows []Payment) map[contentKey]Outcome {
	request := newRequest(http.MethodPost, paymentStreamPath, nil)
	request.query.Set("order", order)
	hasTokens := order == "strict" || c.faultPhase.Err() != nil || c.random.IntN(3) > 0
	for _, row := range rows {
		line := requestLine{Payment: row}
		if hasTokens {
			line.Fence = c.fencingToken
		}
		request.values = append(request.values, line)
	}
	outcomes := map[contentKey]Outcome{}
	response := c.sendAttempt(ctx, request)
	for index, line := range response.lines[:min(len(rows), len(response.lines))] {
		outcomes[rows[index].getContentKey()] = line.Outcome
		c.fencingToken = cmp.Or(line.Fence, c.fencingToken)
	}
	return outcomes
}

// newPausingBody returns the lines of text with a pause before each, so that the response begins during the upload.
func newPausingBody(text string) io.Reader {
	body, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for line := range strings.Lines(text) {
			time.Sleep(linePause)
			_, _ = io.WriteString(writer, line) // It fails only after the transport has closed body.
		}
	}()
	return body
}

// addPaymentStream adds each line as the single request that it replaces.
func (o *observations) addPaymentStream(exchange *Exchange) error {
	requests, err := decodeLines[requestLine](exchange.RequestBody)
	if err != nil {
		return err
	}
	responses, err := decodeStreamResponse(exchange, len(requests))
	if err != nil {
		return err
	}
	var attempts []*attempt
	for index, request := range requests {
		single := *exchange
		single.Status = cmp.Or(responses[index].HTTPStatus, exchange.Status)
		single.RequestHeader = http.Header{fenceHeader: {request.Fence}}
		added := &attempt{Exchange: &single, payment: request.Payment}
		attempts = append(attempts, added)
		if !slices.Contains(validLineStatuses, responses[index].HTTPStatus) {
			return fmt.Errorf("line %d has the undocumented status %d", index+1, single.Status)
		}
		if responses[index].Status != "" {
			err = cmp.Or(err, added.setOutcome(responses[index].Entry))
		}
	}
	o.attempts = append(o.attempts, attempts...)
	if !strings.Contains(exchange.URL, "order=none") {
		o.orderedStreams = append(o.orderedStreams, attempts)
	}
	return err
}

// validLineStatuses are those of the errors that a valid line may get, and 0.
var validLineStatuses = []int{0, http.StatusPreconditionFailed, http.StatusServiceUnavailable, http.StatusGatewayTimeout}

// decodeStreamResponse returns a response for each of lineCount lines. They are empty unless the status is 200.
func decodeStreamResponse(exchange *Exchange, lineCount int) ([]responseLine, error) {
	if exchange.Status != http.StatusOK {
		return make([]responseLine, lineCount), nil
	}
	responses, err := decodeLines[responseLine](exchange.ResponseBody)
	if err != nil {
		return nil, err
	}
	lastIndex := len(responses) - 1
	hasEndedEarly := lastIndex >= 0 && responses[lastIndex].Code != "" && responses[lastIndex].Line == 0
	if hasEndedEarly && lastIndex <= lineCount {
		withoutEffect := responseLine{HTTPStatus: http.StatusServiceUnavailable}
		responses = append(responses[:lastIndex], slices.Repeat([]responseLine{withoutEffect}, lineCount-lastIndex)...)
	}
	if len(responses) != lineCount {
		return nil, fmt.Errorf("the response has %d lines, expected %d", len(responses), lineCount)
	}
	return responses, nil
}

// checkStreamOrder skips a line that another request may have executed, or whose refusal a takeover may have reversed.
func (c *checker) checkStreamOrder() {
	for _, lines := range c.orderedStreams {
		var previous *attempt
		for _, current := range lines {
			isShared := slices.ContainsFunc(c.attemptsByIdentifier[current.payment.ID], func(other *attempt) bool {
				return other != current && other.mayHaveExecuted()
			})
			mayBeRefused := current.payment.Date != "" || current.payment.Purpose != "" || c.hasConflict(current)
			if !current.outcome.hasPosition() || isShared || mayBeRefused {
				continue
			}
			if previous != nil {
				isInOrder := previous.outcome.isBefore(current.outcome.Position)
				c.checkCase(isInOrder, "%s executed after the later line %s: %v", previous.payment.ID, current.payment.ID, current)
			}
			previous = current
		}
	}
}
