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

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// discardTimeout bounds the reading of a body after the end of its response. Closing a connection with unread input
// resets it, and the caller could lose the last lines.
const discardTimeout = 500 * time.Millisecond

// linesPerRun lines cost a gateway about 2 ms of CPU time.
const linesPerRun = 256

// streamLine is a line of a payment stream that is not blank. Its response is failure, unless that is nil, or outcome.
type streamLine struct {
	api.StreamedPayment
	// number counts the lines of the body from 1.
	number uint64
	// charge is what the line holds of paymentStream.window.
	charge  int64
	failure *api.LineError
	outcome *api.Outcome
}

// parseLine decodes text. defaultFence is the fencing token of a line that has none.
func parseLine(text []byte, defaultFence string) *streamLine {
	line := &streamLine{charge: int64(max(len(text), minLineCharge))}
	// decodeBody is fastest for an api.Payment.
	var target any = &line.Payment
	if bytes.Contains(text, []byte(`"fence"`)) || bytes.IndexByte(text, '\\') >= 0 {
		target = &line.StreamedPayment
	}
	if err := decodeBody(text, target); err != nil {
		line.StreamedPayment = api.StreamedPayment{}
		line.failure = newLineError(err)
		return line
	}
	if line.Fence == "" {
		line.Fence = defaultFence
	} else if _, err := parseFencingToken(line.Fence); err != nil {
		cause := fmt.Errorf("fence is %.50q, expected %s or the value from a gateway's response", line.Fence, api.InitialFencingToken)
		line.failure = newLineError(newInvalidError(cause))
	}
	return line
}

// newLineError reports any error but an *api.Error as a temporary failure.
func newLineError(err error) *api.LineError {
	failure, isResponse := errors.AsType[*api.Error](err)
	if !isResponse {
		return &api.LineError{HTTPStatus: http.StatusServiceUnavailable, Code: api.CodeUnavailable, Message: err.Error()}
	}
	return &api.LineError{HTTPStatus: failure.HTTPStatus, Code: failure.Code, Message: failure.Message}
}

// encodeResponses returns one line of JSON for each of lines.
func encodeResponses(lines []*streamLine) []byte {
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
		if payment.ValidatePaymentID(line.ID) == nil {
			failure.ID = line.ID
		}
		output = api.AppendJSONLine(output, &failure)
	}
	return output
}

// lineReader divides the body of a payment stream into lines.
type lineReader struct {
	body         io.Reader
	defaultFence string
	window       *semaphore.Weighted
	// waitForProcessor precedes each run of linesPerRun lines.
	waitForProcessor func(context.Context) error
	// err is what has ended readLines. It is io.EOF after a complete body.
	err error
}

func (s *Server) newLineReader(writer http.ResponseWriter, request *http.Request, window *semaphore.Weighted) *lineReader {
	body := &streamBody{body: request.Body.(*upload).ReadCloser, controller: http.NewResponseController(writer), pauseTimeout: idleTimeout}
	// A caller that has declared a size has no reason to pause.
	if request.ContentLength >= 0 {
		body.pauseTimeout = bodyIdleTimeout
	}
	return &lineReader{body: body, defaultFence: request.Header.Get(api.FenceHeader), window: window, waitForProcessor: s.idleGate.Wait}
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
	for number := uint64(1); r.err == nil; number++ {
		if number%linesPerRun == 0 {
			_ = r.waitForProcessor(ctx) // sendLine checks ctx.
		}
		line, readError := readLine(input, r.defaultFence)
		var sendError error
		if line != nil {
			line.number = number
			sendError = r.sendLine(ctx, line, lines)
		}
		r.err = cmp.Or(sendError, readError)
	}
	close(lines)
	if ctx.Err() != nil {
		_, _ = io.Copy(io.Discard, input) // The stream has ended, whatever the error.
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
func readLine(input *bufio.Reader, defaultFence string) (*streamLine, error) {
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
		return &streamLine{charge: minLineCharge, failure: newLineError(failure)}, err
	case len(bytes.TrimLeft(text, " \t\r\n")) == 0:
		return nil, err
	}
	return parseLine(text, defaultFence), err
}

// streamBody is a request body of any duration. Only its pauses have a timeout.
type streamBody struct {
	body         io.Reader
	controller   *http.ResponseController
	pauseTimeout time.Duration

	mutex            sync.Mutex
	hasFinalDeadline bool
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	if !b.hasFinalDeadline {
		_ = b.controller.SetReadDeadline(time.Now().Add(b.pauseTimeout)) // It fails only if the connection is closed.
	}
	b.mutex.Unlock()
	count, err := b.body.Read(buffer)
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
