package api

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/support/wait"
)

const (
	// maxQueuedCalls bounds the lines of one write, and maxSentCalls those without a response. Further calls wait.
	maxQueuedCalls = 1 << 11
	maxSentCalls   = 1 << 15
	// writeInterval lets concurrent calls share a write, and so the gateway's read.
	writeInterval = time.Millisecond
	// stallMargin is the time by which a response may follow the gateway's timeout for its line.
	stallMargin = 300 * time.Millisecond
	// progressCheckInterval is the precision of the timeouts of a PaymentMultiplexer.
	progressCheckInterval = 100 * time.Millisecond
)

// PaymentMultiplexer sends the payments of concurrent callers over one payment stream. It closes itself when it is
// idle for IdleConnectionTimeout, or gets no response in time.
type PaymentMultiplexer struct {
	stream *PaymentStream
	// queued holds the calls that have not been written. sent holds those without a response, in the order of their lines.
	queued, sent chan *multiplexedCall
	// callCount counts the calls that were queued, and finishedCount those that have a response or were never written.
	callCount, finishedCount atomic.Uint64
}

type multiplexedCall struct {
	ctx       context.Context
	paymentID string
	line      []byte
	// done is closed once outcome or err is set.
	done    chan struct{}
	outcome Outcome
	err     error
}

// OpenPaymentMultiplexer is OpenPaymentStream for concurrent callers. It fails if the stream is slower than single requests.
func (c *Client) OpenPaymentMultiplexer(ctx context.Context, lineTimeout time.Duration) (*PaymentMultiplexer, error) {
	stream, err := c.OpenPaymentStream(ctx, OrderNone, lineTimeout)
	if err != nil {
		return nil, err
	}
	if err := stream.checkDelay(ctx); err != nil {
		stream.Abort(err)
		return nil, err
	}
	m := &PaymentMultiplexer{stream: stream, queued: make(chan *multiplexedCall, maxQueuedCalls), sent: make(chan *multiplexedCall, maxSentCalls)}
	go func() { stream.Abort(m.writeCalls()) }()
	go func() { stream.Abort(m.readResponses()) }()
	go func() { stream.Abort(m.watchProgress(lineTimeout + stallMargin)) }()
	return m, nil
}

// IsOpen reports whether the multiplexer takes further payments.
func (m *PaymentMultiplexer) IsOpen() bool { return m.stream.IsOpen() }

// Close makes the calls that are in progress fail.
func (m *PaymentMultiplexer) Close() { m.stream.Close() }

// SubmitPayment is Client.SubmitPayment, except that the gateway refuses a funding or defunding.
func (m *PaymentMultiplexer) SubmitPayment(ctx context.Context, submitted *Payment) (Outcome, error) {
	for {
		outcome, err := m.sendLine(ctx, submitted)
		if !HasCode(err, CodeStaleFence) {
			return outcome, err
		}
	}
}

// sendLine sends submitted once, with the latest fencing token.
func (m *PaymentMultiplexer) sendLine(ctx context.Context, submitted *Payment) (Outcome, error) {
	streamed := StreamedPayment{Payment: *submitted}
	if fence := m.stream.client.getFencingToken(); fence != m.stream.fence {
		streamed.Fence = fence
	}
	line, err := json.Marshal(&streamed)
	if err != nil {
		return Outcome{}, err
	}
	call := &multiplexedCall{ctx: ctx, paymentID: submitted.ID, line: line, done: make(chan struct{})}
	// queued is nil, and so blocks, once the call has been queued.
	for queued := m.queued; ; queued = nil {
		select {
		case queued <- call:
			m.callCount.Add(1)
		case <-call.done:
			return call.outcome, call.err
		case <-ctx.Done():
			return Outcome{}, context.Cause(ctx)
		case <-m.stream.lifetime.Done():
			return Outcome{}, context.Cause(m.stream.lifetime)
		}
	}
}

func (m *PaymentMultiplexer) writeCalls() error {
	lifetime := m.stream.lifetime
	var calls []*multiplexedCall
	var lines []byte
	for {
		select {
		case first := <-m.queued:
			calls = append(calls[:0], first)
		case <-lifetime.Done():
			return nil
		}
		for range len(m.queued) {
			calls = append(calls, <-m.queued)
		}
		lines = lines[:0]
		for _, call := range calls {
			if call.ctx.Err() != nil {
				m.finishedCount.Add(1)
				continue
			}
			select {
			case m.sent <- call:
				lines = append(append(lines, call.line...), '\n')
			case <-lifetime.Done():
				return nil
			}
		}
		nextWrite := time.Now().Add(writeInterval)
		if err := m.stream.WriteLines(lines); err != nil {
			return err
		}
		time.Sleep(time.Until(nextWrite))
	}
}

func (m *PaymentMultiplexer) readResponses() error {
	for m.IsOpen() {
		// This wait also detects the end of an idle stream.
		if _, err := m.stream.responses.Peek(1); err != nil {
			return fmt.Errorf("the payment stream has ended: %w", err)
		}
		select {
		case call := <-m.sent:
			call.outcome, call.err = m.stream.ReadOutcome(call.paymentID)
			m.finishedCount.Add(1)
			close(call.done)
		default:
			return errors.New("the gateway has ended the payment stream")
		}
	}
	return nil
}

// watchProgress returns an error once calls have waited for stallTimeout without any response, or none has waited for
// IdleConnectionTimeout.
func (m *PaymentMultiplexer) watchProgress(stallTimeout time.Duration) error {
	var previousFinishedCount uint64
	wasIdle := true
	changeTime := time.Now()
	for wait.Sleep(m.stream.lifetime, progressCheckInterval) == nil {
		finishedCount := m.finishedCount.Load()
		isIdle := finishedCount == m.callCount.Load()
		switch {
		case finishedCount != previousFinishedCount || isIdle != wasIdle:
			previousFinishedCount = finishedCount
			wasIdle = isIdle
			changeTime = time.Now()
		case isIdle && time.Since(changeTime) > IdleConnectionTimeout:
			return errors.New("the payment stream was idle")
		case !isIdle && time.Since(changeTime) > stallTimeout:
			return ErrStreamStalled
		}
	}
	return nil
}
