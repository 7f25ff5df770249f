package dispatch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// maxCommitOperations ends the collection of further replies for one commit, so that the first outcomes do not wait for many.
const maxCommitOperations = 1000

// completer stores the results of a term's requests in the outbox, and resolves their operations. It runs beside the
// dispatcher, so that a commit delays no request.
type completer struct {
	*Term
	// sent delivers the requests in order of execution. Each goes to completed once its records are in the outbox.
	sent      <-chan *sentRequest
	completed chan<- *sentRequest
	// next, unless it is nil, has been taken from sent.
	next *sentRequest
	// replied and records are buffers.
	replied []*sentRequest
	records []*outgoingindex.Record
}

// run returns the reason why the term cannot continue.
func (c *completer) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if c.next == nil {
			select {
			case c.next = <-c.sent:
			case <-ctx.Done():
				continue
			}
		}
		c.replyWait.Start()
		select {
		case <-c.next.call.Done():
		case <-ctx.Done():
			continue
		}
		c.replyWait.Stop()
		c.outboxWait.Start()
		err := c.completeRequests(c.takeReplied())
		c.outboxWait.Stop()
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// takeReplied returns the oldest requests that have replies.
func (c *completer) takeReplied() []*sentRequest {
	clear(c.replied)
	c.replied = c.replied[:0]
	operationCount := 0
	for c.next != nil && operationCount < maxCommitOperations && wait.IsClosed(c.next.call.Done()) {
		c.replied = append(c.replied, c.next)
		operationCount += len(c.next.operations)
		select {
		case c.next = <-c.sent:
		default:
			c.next = nil
		}
	}
	return c.replied
}

// completeRequests records and resolves requests in one commit, up to the first that has failed. A failure ends the term.
func (c *completer) completeRequests(requests []*sentRequest) (failure error) {
	clear(c.records)
	c.records = c.records[:0]
	// decided holds the operations whose outcomes are true in spite of failure.
	var decided []*operation
	for index, request := range requests {
		recordCount := len(c.records)
		decided, failure = c.applyReply(request)
		if failure != nil {
			requests = requests[:index]
			c.records = c.records[:recordCount]
			break
		}
	}
	failure = cmp.Or(reconcile.CommitRecords(c.config.Outbox, c.records), failure)
	if failure != nil {
		decided = slices.Clone(decided)
		for _, request := range requests {
			decided = append(decided, request.operations...)
		}
		c.endWithOutcomes(failure, decided)
		return failure
	}
	for _, request := range requests {
		c.completed <- request
		c.queue.resolveOperations(request.operations)
		c.queueJoinedOrigins(request.operations)
	}
	return nil
}

// endWithOutcomes ends the term, and then publishes the outcomes of decided, whose records the outbox may lack. In the other
// order, a request that follows such an outcome could be checked against that outbox and signed. The reservations stay, so
// that no lookup reports the payments absent. The mutex lets a request that sees the end also see its outcomes.
func (c *completer) endWithOutcomes(cause error, decided []*operation) {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	c.end(cause)
	for _, current := range decided {
		c.queue.finishOperation(current)
	}
}

// applyReply sets the record of each operation of request, and appends those that the outbox needs to c.records. With an
// error, it returns the operations that have outcomes nevertheless.
func (c *completer) applyReply(request *sentRequest) (decided []*operation, _ error) {
	reply, err := request.call.GetResult()
	if err != nil {
		return nil, err
	}
	blockTime := reply.Time.UnixNano()
	for offset, current := range request.operations {
		current.record = outgoingindex.Record{
			Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index + offset), Time: blockTime,
			Instruction: request.instructions[offset], Result: reply.Results[offset],
		}
		err := c.applyResult(current)
		if errors.Is(err, ErrMisaddressed) {
			return request.operations[:offset], err
		}
		if err != nil {
			return nil, err
		}
	}
	c.latestSequence.Store(reply.Sequence)
	c.config.Sealer.ObserveExecution(request.sendTime, protocol.Sequence(reply.Sequence))
	c.sampleBlockTime(reply.Time, request.operations)
	return nil, nil
}

// applyResult returns an error unless the record of executed has the result of the paying session.
func (c *completer) applyResult(executed *operation) error {
	result, err := payment.DecodeResult(executed.record.Result)
	isConfirmation := executed.kind == payment.KindReadPayer
	switch {
	case err != nil:
		return err
	case result.Reason == payment.ReasonWrongEnvelopeKey:
		c.config.Sealer.InvalidateOwners(executed.record.Sequence)
		return ErrMisaddressed
	case result.Reason == payment.ReasonNotPayingSession, isConfirmation && !result.IsPayingSession:
		return ErrSuperseded
	case isConfirmation:
		c.latestSequence.Store(uint64(executed.record.Sequence))
		c.calendar.Store(newCalendar(c.calendar.Load().floor, &result, executed.record.Sequence))
		return c.config.Outbox.DropPartitionsBefore(result.Cutoff)
	}
	executed.isSettled = result.Reason == payment.ReasonNone
	if executed.kind.IsRecordable() && result.IsRecorded() {
		c.records = append(c.records, &executed.record)
	}
	return nil
}
