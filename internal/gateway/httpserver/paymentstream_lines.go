package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

// discardTimeout bounds the reading of a body after the end of its response. Closing a connection with unread input
// resets it, and the caller could lose the last lines.
const discardTimeout = 500 * time.Millisecond

// linesPerRun lines cost a gateway about 2 ms of CPU time.
const linesPerRun = 256

// streamLine is a line of a payment stream that is not blank.
type streamLine struct {
	// number counts the lines of the body from 1.
	number uint64
	// charge is what the line holds of paymentStream.window.
	charge    int64
	paymentID string
	lineResult

	// The fields below are set unless the line has failed in parseLine.

	// text is the payment as JSON, without a fencing token.
	text  []byte
	fence string
	row   dispatch.Row
	// isRepeatOnly is transfers.isRepeatOnly. Such a line executes nothing.
	isRepeatOnly, isReturn, requiresAcceptance bool
}

// lineParser turns texts into lines. It is for one goroutine.
type lineParser struct {
	// defaultFence is the fencing token of a line that has none.
	defaultFence string
	currency     payment.Currency
	// limits is that of the stream's token, and may be nil.
	limits *access.Limits
	// decoded and parsed are buffers.
	decoded api.StreamedPayment
	parsed  transfers
}

// parseLine does not keep text.
func (p *lineParser) parseLine(text []byte) *streamLine {
	line := &streamLine{charge: int64(max(len(text), minLineCharge))}
	err := p.decodeLine(line, text)
	if err == nil {
		err = p.parseRow(line)
	}
	if err != nil {
		line.text = nil
		line.failure = newLineError(err)
	}
	return line
}

// decodeLine sets p.decoded, and paymentID, text and fence of line.
func (p *lineParser) decodeLine(line *streamLine, text []byte) error {
	p.decoded = api.StreamedPayment{}
	// decodeBody is fastest for an api.Payment.
	var target any = &p.decoded.Payment
	mayHaveFence := bytes.Contains(text, []byte(`"fence"`)) || bytes.IndexByte(text, '\\') >= 0
	if mayHaveFence {
		target = &p.decoded
	}
	if err := decodeBody(text, target); err != nil {
		return err
	}
	line.paymentID = p.decoded.ID
	line.fence = cmp.Or(p.decoded.Fence, p.defaultFence)
	if mayHaveFence {
		line.text = api.AppendJSONLine(nil, &p.decoded.Payment)
	} else {
		line.text = bytes.Clone(text)
	}
	if p.decoded.Fence == "" {
		return nil
	}
	if _, err := parseFencingToken(line.fence); err != nil {
		return newInvalidError(fmt.Errorf("fence is %.50q, expected %s or the value from a gateway's response", line.fence, api.InitialFencingToken))
	}
	return nil
}

// parseRow sets the remaining fields of line from p.decoded.
func (p *lineParser) parseRow(line *streamLine) error {
	p.parsed = transfers{payments: append(p.parsed.payments[:0], p.decoded.Payment), rows: append(p.parsed.rows[:0], dispatch.Row{})}
	if err := p.parsed.parseRow(0, p.currency, false); err != nil {
		return newInvalidError(err)
	}
	line.row = p.parsed.rows[0]
	line.isRepeatOnly = p.parsed.isRepeatOnly(0, p.limits, p.currency)
	line.isReturn = p.decoded.IsReturn()
	line.requiresAcceptance = p.decoded.RequiresAcceptance
	return nil
}

// encodeResults returns one line of JSON for each of lines.
func encodeResults(lines []*streamLine) []byte {
	output := make([]byte, 0, len(lines)*api.TypicalOutcomeSize)
	var encoder api.OutcomeEncoder
	for _, line := range lines {
		if line.failure == nil {
			output = append(encoder.AppendOutcome(output, line.outcome), '\n')
			continue
		}
		// Several lines may share one failure.
		failure := *line.failure
		failure.Line = line.number
		if payment.ValidatePaymentID(line.paymentID) == nil {
			failure.ID = line.paymentID
		}
		output = api.AppendJSONLine(output, &failure)
	}
	return output
}

// lineReader divides the body of a payment stream into lines.
type lineReader struct {
	lineParser
	body   io.Reader
	window *semaphore.Weighted
	// waitForProcessor precedes each run of linesPerRun lines.
	waitForProcessor func(context.Context) error
	// err is what has ended readLines. It is io.EOF after a complete body.
	err error
}

func (p *paymentStream) newLineReader(request *http.Request) *lineReader {
	body := &streamBody{body: request.Body.(*upload).ReadCloser, controller: http.NewResponseController(p.writer), pauseTimeout: idleTimeout}
	// A caller that has declared a size has no reason to pause.
	if request.ContentLength >= 0 {
		body.pauseTimeout = bodyIdleTimeout
	}
	parser := lineParser{defaultFence: request.Header.Get(api.FenceHeader), currency: p.server.Currency, limits: p.caller.GetLimits()}
	return &lineReader{lineParser: parser, body: body, window: p.window, waitForProcessor: p.server.idleGate.Wait}
}

// limitDiscarding makes readLines return within discardTimeout, once its context has ended.
func (r *lineReader) limitDiscarding() {
	if body, isConnected := r.body.(*streamBody); isConnected {
		body.setFinalTimeout(discardTimeout)
	}
}

// readLines sends each line to lines while r.window has capacity, and closes lines after it has set r.err. Once ctx has
// ended, it discards the rest of the body.
func (r *lineReader) readLines(ctx context.Context, lines chan<- *streamLine) {
	// The buffer holds the longest line with its line feed.
	input := bufio.NewReaderSize(r.body, maxBodySize+1)
	r.err = recovery.Call(ctx, func() error { return r.sendLines(ctx, input, lines) })
	close(lines)
	if ctx.Err() != nil {
		_, _ = io.Copy(io.Discard, input) // The stream has ended, whatever the error.
	}
}

// sendLines always returns an error.
func (r *lineReader) sendLines(ctx context.Context, input *bufio.Reader, lines chan<- *streamLine) error {
	for number := uint64(1); ; number++ {
		if number%linesPerRun == 0 {
			_ = r.waitForProcessor(ctx) // sendLine checks ctx.
		}
		line, readError := r.readLine(input)
		var sendError error
		if line != nil {
			line.number = number
			sendError = r.sendLine(ctx, line, lines)
		}
		if err := cmp.Or(sendError, readError); err != nil {
			return err
		}
	}
}

func (r *lineReader) sendLine(ctx context.Context, line *streamLine, lines chan<- *streamLine) error {
	if err := r.window.Acquire(ctx, line.charge); err != nil {
		return err
	}
	select {
	case lines <- line:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readLine returns nil for a blank line, and for one that a failure of the connection has truncated. It may return
// the last line together with io.EOF.
func (r *lineReader) readLine(input *bufio.Reader) (*streamLine, error) {
	text, err := input.ReadSlice('\n')
	isTooLong := len(bytes.TrimSuffix(text, []byte("\n"))) > maxBodySize
	for errors.Is(err, bufio.ErrBufferFull) {
		_, err = input.ReadSlice('\n')
	}
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case isTooLong:
		failure := newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, fmt.Sprintf("the line has more than %d bytes", maxBodySize))
		return &streamLine{charge: minLineCharge, lineResult: lineResult{failure: newLineError(failure)}}, err
	case len(bytes.TrimLeft(text, " \t\r\n")) == 0:
		return nil, err
	}
	return r.parseLine(text), err
}

// streamBody is a request body of any duration. Only its pauses have a timeout.
type streamBody struct {
	body         io.Reader
	controller   *http.ResponseController
	pauseTimeout time.Duration

	mutex            sync.Mutex
	hasFinalDeadline bool
}

// setPauseDeadline does nothing after setFinalTimeout.
func (b *streamBody) setPauseDeadline(deadline time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasFinalDeadline {
		_ = b.controller.SetReadDeadline(deadline) // It fails only if the connection is closed.
	}
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	b.setPauseDeadline(time.Now().Add(b.pauseTimeout))
	count, err := b.body.Read(buffer)
	// In HTTP/2 a deadline closes the body even between reads, while the gateway itself has paused.
	if err == nil {
		b.setPauseDeadline(time.Time{})
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("the body was truncated, or paused for %v: %w", b.pauseTimeout, err)
	}
	return count, err
}

func (b *streamBody) setFinalTimeout(timeout time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasFinalDeadline = true
	_ = b.controller.SetReadDeadline(time.Now().Add(timeout)) // It fails only if the connection is closed.
}
