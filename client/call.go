package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/session"
)

// ErrApplicationFailed means that the request was saved and executed once, but that the replicated
// application panicked or wrote invalid results. Any of its instructions may have changed the state.
var ErrApplicationFailed = errors.New("the application failed")

// Result is what f+1 replicas agree on. The instructions are saved.
type Result struct {
	// Sequence is the block that executed the instructions.
	Sequence uint64
	// Index is the position of the first instruction among those that the block executed.
	Index int
	// Time is the block's time, in UTC.
	Time time.Time
	// Results holds the application's result of each instruction.
	Results [][]byte
}

// RequestID identifies a signed request.
type RequestID struct {
	Session uint64
	Number  uint64
	Digest  [32]byte
	// Key is the number of the client key that signed it.
	Key int
}

// Call is one request in progress.
type Call struct {
	state session.Call
	done  chan struct{}
}

// newCall copies instructions.
func (c *Client) newCall(instructions [][]byte) (*Call, error) {
	size, maxSize := 0, c.GetMaxRequestSize()
	for _, instruction := range instructions {
		size += len(instruction) + 1
	}
	if len(instructions) <= MaxInstructions && size <= maxSize {
		// A length prefix has a second byte from 128 bytes.
		payload := make([]byte, 0, size+size/128)
		for _, instruction := range instructions {
			payload = protocol.AppendItem(payload, instruction)
		}
		if size = len(payload); size <= maxSize {
			return newPackedCall(len(instructions), payload), nil
		}
	}
	return nil, fmt.Errorf("%w: request has %d instructions in %d bytes, expected at most %d in %d",
		ErrRefused, len(instructions), size, MaxInstructions, maxSize)
}

func newPackedCall(instructionCount int, payload []byte) *Call {
	call := &Call{done: make(chan struct{})}
	call.state.Request = protocol.Request{InstructionCount: uint16(instructionCount), Payload: payload}
	return call
}

// Done is closed when the call has finished.
func (c *Call) Done() <-chan struct{} { return c.done }

// Wait returns the outcome. If ctx ends first, it returns ErrOutcomeUnknown and the call continues.
func (c *Call) Wait(ctx context.Context) (Result, error) {
	select {
	case <-c.done:
		return c.GetResult()
	case <-ctx.Done():
		return Result{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}

// GetResult returns the outcome of a call that has finished.
func (c *Call) GetResult() (Result, error) {
	if c.state.Err != nil {
		return Result{}, c.state.Err
	}
	reply := c.state.Reply
	result := Result{
		Sequence: uint64(reply.Sequence), Index: int(reply.Index), Time: reply.Time.ToTime(),
		Results: make([][]byte, c.state.Request.InstructionCount),
	}
	for index, rest := 0, reply.Results; index < len(result.Results); index++ {
		result.Results[index], rest, _ = protocol.CutItem(rest) // The session has checked the items.
		if cause, isFailure := protocol.DecodeFailureResult(result.Results[index]); isFailure {
			return Result{}, fmt.Errorf("%w in block %d: %s", ErrApplicationFailed, reply.Sequence, cause)
		}
	}
	return result, nil
}

// GetRequestID identifies the request of a call that has finished. It is zero if the call was refused.
func (c *Call) GetRequestID() RequestID {
	request := &c.state.Request
	return RequestID{Session: request.Session, Number: request.Number, Digest: request.Digest, Key: int(request.Key)}
}
