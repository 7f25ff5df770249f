package submitter

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxRequestsInFlight keeps a member's file within a few blocks' worth of its origin's lane.
	maxRequestsInFlight = 32
	// requestInterval is the least time between two partly filled requests. Under load it lets single
	// payments share a signature, which every verifying replica must check.
	requestInterval = 2 * time.Millisecond
)

type sentRequest struct {
	call       *client.Call
	operations []*operation
}

// dispatcher moves operations from the queue through one session into the outbox.
type dispatcher struct {
	*Submitter
	session *client.Session
	// inFlight is in order of request number, and so of execution.
	inFlight     []sentRequest
	lastSendTime time.Time
}

// run returns when the session fails. Operations without an outcome then go back to the front of the
// queue, and the next session finds in its reconciled outbox those that have executed.
func (d *dispatcher) run(ctx context.Context) error {
	defer d.requeueOperations()
	for ctx.Err() == nil {
		if err := d.completeRequests(); err != nil {
			return err
		}
		operations, delay := d.takeOperations()
		if len(operations) > 0 {
			if err := d.sendOperations(ctx, operations); err != nil {
				return err
			}
			continue
		}
		var oldestDone <-chan struct{}
		if len(d.inFlight) > 0 {
			oldestDone = d.inFlight[0].call.Done()
		}
		demand, timer := d.demand, (<-chan time.Time)(nil)
		if delay > 0 {
			demand, timer = nil, time.After(delay)
		}
		select {
		case <-oldestDone:
		case <-demand:
		case <-timer:
		case <-ctx.Done():
		case err := <-d.epoch.failures:
			return err
		}
	}
	return ctx.Err()
}

func (d *dispatcher) requeueOperations() {
	var operations []*operation
	for _, request := range d.inFlight {
		operations = append(operations, request.operations...)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue = append(operations, d.queue...)
}

// takeOperations removes the operations of the next request from the queue, or returns how long they
// must wait for requestInterval.
func (d *dispatcher) takeOperations() (operations []*operation, delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.queue) == 0 || len(d.inFlight) == maxRequestsInFlight {
		return nil, 0
	}
	count, size := 0, 0
	for ; count < min(len(d.queue), protocol.MaxRequestInstructions); count++ {
		if size += binary.MaxVarintLen16 + len(d.queue[count].Data); size > protocol.MaxRequestSize {
			break
		}
	}
	if delay := requestInterval - time.Since(d.lastSendTime); delay > 0 && count == len(d.queue) && count < protocol.MaxRequestInstructions {
		return nil, delay
	}
	operations = slices.Clone(d.queue[:count])
	clear(d.queue[:count])
	d.queue = d.queue[count:]
	return operations, 0
}

// sendOperations resolves the operations that the outbox knows, and sends the others as one request.
func (d *dispatcher) sendOperations(ctx context.Context, operations []*operation) error {
	// The request is listed first, so that a failure below requeues its operations.
	d.inFlight = append(d.inFlight, sentRequest{operations: operations})
	request := &d.inFlight[len(d.inFlight)-1]
	paymentIDs := make([]string, len(operations))
	for index, current := range operations {
		paymentIDs[index] = current.PaymentID // No record has the empty ID.
	}
	records, err := d.outbox.Get(paymentIDs...)
	if err != nil {
		return err
	}
	var known []*operation
	var instructions [][]byte
	request.operations = make([]*operation, 0, len(operations))
	for index, current := range operations {
		if current.record = records[index]; current.record != nil {
			known = append(known, current)
		} else {
			request.operations = append(request.operations, current)
			instructions = append(instructions, current.Data)
		}
	}
	d.resolveOperations(known)
	if len(instructions) == 0 {
		d.inFlight = d.inFlight[:len(d.inFlight)-1]
		return nil
	}
	d.lastSendTime = time.Now()
	request.call, err = d.session.Send(ctx, instructions)
	return err
}

// completeRequests records and resolves the oldest requests that have replies.
func (d *dispatcher) completeRequests() error {
	for len(d.inFlight) > 0 && isClosed(d.inFlight[0].call.Done()) {
		request := d.inFlight[0]
		reply, err := request.call.GetResult()
		if err != nil {
			return err
		}
		if len(reply.Results) != len(request.operations) {
			return fmt.Errorf("reply has %d results, expected %d", len(reply.Results), len(request.operations))
		}
		sequence := protocol.Sequence(reply.Sequence)
		entries := make([]*outbox.Record, 0, len(request.operations))
		for offset, current := range request.operations {
			current.record = &outbox.Record{
				Sequence: sequence, Index: uint32(reply.Index + offset), Instruction: current.Data, Result: reply.Results[offset],
			}
			if current.PaymentID != "" {
				entries = append(entries, current.record)
			}
		}
		// A later request in flight may have executed in the same block.
		cursor := sequence
		if len(d.inFlight) > 1 {
			cursor--
		}
		if err := d.outbox.Commit(entries, outbox.Progress{Cursor: cursor}); err != nil {
			return err
		}
		d.inFlight = slices.Delete(d.inFlight, 0, 1)
		d.resolveOperations(request.operations)
	}
	return nil
}
