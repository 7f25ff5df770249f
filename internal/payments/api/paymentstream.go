package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// PaymentStreamPath takes one StreamedPayment a line, and responds to each with an Outcome or a LineError.
	PaymentStreamPath = "/v1/payment-stream"
	// OrderParameter holds the StreamOrder of a payment stream.
	OrderParameter = "order"
	// LinesContentType is the media type of one JSON value a line.
	LinesContentType = "application/x-ndjson"

	// streamOpenTimeout bounds the wait for the header of a payment stream, which a buffering proxy never delivers.
	streamOpenTimeout = 3 * time.Second
	// maxResponseLineSize bounds the memory for a response that no gateway wrote.
	maxResponseLineSize = 64 << 10
)

// ErrStreamStalled ends a payment stream whose gateway, or a proxy, has stopped responding.
var ErrStreamStalled = errors.New("the payment stream has had no response within its timeout")

// StreamOrder says how the execution of a line depends on the earlier lines of its stream.
type StreamOrder string

// The orders of a payment stream.
const (
	// OrderSequential executes the lines in order, and continues after a line that fails.
	OrderSequential StreamOrder = "sequential"
	// OrderStrict ends the stream at a line that fails or might be refused, so that no later line executes before it.
	OrderStrict StreamOrder = "strict"
	// OrderNone treats the lines as concurrent requests.
	OrderNone StreamOrder = "none"
)

// StreamedPayment is a line of the request of a payment stream.
type StreamedPayment struct {
	Payment
	// Fence replaces the FenceHeader of the stream.
	Fence string `json:"fence,omitempty"`
}

// LineError is the response to a line that has no outcome, or the last line of a stream that has ended early.
type LineError struct {
	// Line counts the lines of the request from 1. It is 0 in the last line of a stream.
	Line uint64 `json:"line,omitzero"`
	ID   string `json:"id,omitempty"`
	// HTTPStatus, Code and Message are those of the Error that a single request would get.
	HTTPStatus int    `json:"http_status"`
	Code       string `json:"code"`
	Message    string `json:"message"`
	// Fence is the fencing token for the resend.
	Fence string `json:"fence,omitempty"`
}

// PaymentStream is an open request to PaymentStreamPath. One goroutine may write while another reads.
type PaymentStream struct {
	client *Client
	// fence is the FenceHeader of the request.
	fence     string
	body      *io.PipeWriter
	responses *bufio.Reader
	// lifetime ends with the connection.
	lifetime context.Context
	end      context.CancelCauseFunc
}

// OpenPaymentStream returns once a gateway has responded to a request that has no line yet, which proves that the
// connection is full duplex. The stream ends with ctx. lineTimeout is the gateway's timeout for each line.
func (c *Client) OpenPaymentStream(ctx context.Context, order StreamOrder, lineTimeout time.Duration) (*PaymentStream, error) {
	body, bodyWriter := io.Pipe()
	stream := &PaymentStream{client: c, fence: c.getFencingToken(), body: bodyWriter}
	stream.lifetime, stream.end = context.WithCancelCause(ctx)
	// The transport does not return from a cancelled request while it is reading the body.
	context.AfterFunc(stream.lifetime, func() { body.CloseWithError(context.Cause(stream.lifetime)) })
	timer := time.AfterFunc(streamOpenTimeout, func() {
		stream.Abort(fmt.Errorf("the payment stream has no response after %v; a proxy may buffer requests", streamOpenTimeout))
	})
	defer timer.Stop()
	target := fmt.Sprintf("%s?%s=%s&timeout_ms=%d", PaymentStreamPath, OrderParameter, order, max(1, lineTimeout.Milliseconds()))
	header := http.Header{FenceHeader: {stream.fence}, "Content-Type": {LinesContentType}}
	opened, err := c.sendRequest(stream.lifetime, http.MethodPost, target, header, body)
	if err == nil {
		context.AfterFunc(stream.lifetime, func() { _ = opened.Body.Close() }) // The stream has ended, whatever the error.
		err = checkStreamHeader(opened)
	}
	if err != nil {
		stream.Abort(err)
		return nil, context.Cause(stream.lifetime)
	}
	stream.responses = bufio.NewReaderSize(opened.Body, maxResponseLineSize)
	return stream, nil
}

func checkStreamHeader(opened *http.Response) error {
	if opened.StatusCode == http.StatusOK && opened.Header.Get(GatewayStatusHeader) == "200" {
		return nil
	}
	received, err := readResponse(opened)
	return cmp.Or(err, received.getFailure(http.MethodPost), received.newInvalidError("expected the header of a payment stream"))
}

// Abort closes the connection. Calls that are in progress, and later ones, fail with cause.
func (s *PaymentStream) Abort(cause error) { s.end(cause) }

// Close is Abort without a particular cause.
func (s *PaymentStream) Close() { s.Abort(errors.New("the payment stream has been closed")) }

// IsOpen reports whether the stream takes further lines.
func (s *PaymentStream) IsOpen() bool { return s.lifetime.Err() == nil }

// WriteLines sends whole lines. It blocks while the gateway reads none.
func (s *PaymentStream) WriteLines(lines []byte) error {
	_, err := s.body.Write(lines)
	return err
}

// ReadOutcome returns the response to the next line, which has paymentID. An *Error is the gateway's response to that
// line. Any other error aborts the stream, and each line without a response may have taken effect.
func (s *PaymentStream) ReadOutcome(paymentID string) (Outcome, error) {
	text, err := s.responses.ReadSlice('\n')
	if err != nil {
		s.Abort(fmt.Errorf("the payment stream has ended: %w", err))
		return Outcome{}, context.Cause(s.lifetime)
	}
	var outcome Outcome
	if json.Unmarshal(text, &outcome) == nil && matchOutcome(&outcome, paymentID) == nil {
		return outcome, nil
	}
	var failure LineError
	isLineError := json.Unmarshal(text, &failure) == nil && failure.Line != 0 && failure.Code != ""
	if !isLineError || cmp.Or(failure.ID, paymentID) != paymentID {
		s.Abort(fmt.Errorf("the payment stream has the line %.300q, expected a response for the ID %q", text, paymentID))
		return Outcome{}, context.Cause(s.lifetime)
	}
	if failure.Fence != "" {
		s.client.fencingToken.Store(&failure.Fence)
	}
	return Outcome{}, &Error{HTTPStatus: failure.HTTPStatus, Code: failure.Code, Message: failure.Message}
}
