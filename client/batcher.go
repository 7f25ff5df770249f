package client

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/support/wait"
)

// pipelinedBatchLimit bounds the requests of Submit that are in flight. Calls that arrive meanwhile
// share the next request and its signature.
const pipelinedBatchLimit = 64

// submission is one call of Submit.
type submission struct {
	instructionCount int
	payload          []byte

	result Result
	err    error
	done   chan struct{}
}

// Submit executes instructions once, consecutively and in order, and waits until they are saved.
// Concurrent calls share signed requests. It opens a session when it needs one.
func (c *Client) Submit(ctx context.Context, instructions ...[]byte) (Result, error) {
	call, err := c.newCall(instructions)
	if err != nil {
		return Result{}, err
	}
	if err := c.CheckKey(); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	c.startBatcher.Do(func() { c.goroutines.Go(c.runBatcher) })
	entry := &submission{instructionCount: len(instructions), payload: call.state.Request.Payload, done: call.done}
	select {
	case c.submissions <- entry:
	case <-c.ctx.Done():
		return Result{}, fmt.Errorf("%w: %w", ErrRefused, ErrSessionClosed)
	case <-ctx.Done():
		return Result{}, fmt.Errorf("%w: %w (%s)", ErrRefused, ctx.Err(), c.describeConnections())
	}
	select {
	case <-entry.done:
		return entry.result, entry.err
	case <-ctx.Done():
		return Result{}, fmt.Errorf("%w: %w (%s)", ErrOutcomeUnknown, ctx.Err(), c.describeConnections())
	}
}

// runBatcher returns when the client closes.
func (c *Client) runBatcher() {
	for {
		// Without an open client or a current key, no session opens. The key may still arrive.
		if s, err := c.OpenSession(c.ctx, SessionOptions{}); err == nil {
			c.sendBatches(s)
			s.Close()
			continue
		}
		if err := c.CheckKey(); err != nil {
			c.refuseSubmissions(err)
		}
		if wait.Sleep(c.ctx, maxRedialDelay) != nil {
			return
		}
	}
}

// refuseSubmissions fails every call that waits for a session with cause.
func (c *Client) refuseSubmissions(cause error) {
	for {
		select {
		case entry := <-c.submissions:
			finishBatch([]*submission{entry}, Result{}, fmt.Errorf("%w: %w", ErrRefused, cause))
		default:
			return
		}
	}
}

// sendBatches returns when a request fails because s is closed, when s.Close is called, or when the client closes.
func (c *Client) sendBatches(s *Session) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	slots := make(chan struct{}, pipelinedBatchLimit)
	var next *submission
	for {
		// Every request finishes and frees its slot when s closes.
		slots <- struct{}{}
		if next == nil {
			select {
			case next = <-c.submissions:
			case <-s.closed:
				return
			case <-ctx.Done():
				return
			}
		}
		var batch []*submission
		var call *Call
		batch, call, next = c.collectBatch(next)
		finish := func(result Result, err error) {
			if err != nil && !errors.Is(err, ErrApplicationFailed) {
				cancel()
			}
			finishBatch(batch, result, err)
			<-slots
		}
		if err := s.sendCall(ctx, call, func(*Call) { finish(call.GetResult()) }); err != nil {
			finish(Result{}, err)
		}
	}
}

// collectBatch joins first with the waiting submissions. next is one that did not fit, or nil.
func (c *Client) collectBatch(first *submission) (batch []*submission, call *Call, next *submission) {
	instructionCount, payload := 0, []byte(nil)
	for next = first; next != nil; {
		if instructionCount+next.instructionCount > MaxInstructions || len(payload)+len(next.payload) > c.GetMaxRequestSize() {
			break
		}
		batch = append(batch, next)
		instructionCount, payload = instructionCount+next.instructionCount, append(payload, next.payload...)
		select {
		case next = <-c.submissions:
		default:
			next = nil
		}
	}
	return batch, newPackedCall(instructionCount, payload), next
}

func finishBatch(batch []*submission, result Result, err error) {
	offset := 0
	for _, entry := range batch {
		if entry.err = err; err == nil {
			end := offset + entry.instructionCount
			entry.result = Result{Sequence: result.Sequence, Index: result.Index + offset, Time: result.Time, Results: result.Results[offset:end:end]}
			offset = end
		}
		close(entry.done)
	}
}
