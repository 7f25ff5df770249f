package submitter

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// maxRequestsInFlight keeps a member's file within a few blocks' worth of its origin's lane.
	maxRequestsInFlight = 32
	// sessionQueueSize exceeds the weight of maxRequestsInFlight requests.
	sessionQueueSize = 4 * maxRequestsInFlight * protocol.MaxRequestSize
	// The interval between partly filled requests is the latency divided by requestsPerLatency, within these bounds.
	requestsPerLatency = 6
	minRequestInterval = 2 * time.Millisecond
	maxRequestInterval = 25 * time.Millisecond
)

var errSuperseded = errors.New("another gateway has claimed the paying session")

type sentRequest struct {
	call       *client.Call
	operations []*operation
	sendTime   time.Time
}

// dispatcher moves the operations of one term from its queue through its session into the outbox.
type dispatcher struct {
	*term
	session *client.Session
	// changes signals that the paying session or the cutoff may have changed.
	changes <-chan struct{}
	// inFlight is in order of request number, and so of execution.
	inFlight     []sentRequest
	lastSendTime time.Time
}

// run returns the reason why the term cannot continue.
func (d *dispatcher) run() error {
	for d.lifetime.Err() == nil {
		if err := d.completeRequests(); err != nil {
			return err
		}
		delay, err := d.sendRequests()
		if err != nil {
			return err
		}
		var oldestDone <-chan struct{}
		if len(d.inFlight) > 0 {
			oldestDone = d.inFlight[0].call.Done()
			d.replyWait.start()
		}
		available, timer := d.queue.available, (<-chan time.Time)(nil)
		if delay > 0 {
			available, timer = nil, time.After(delay)
		}
		select {
		case <-oldestDone:
		case <-available:
		case <-timer:
		case <-d.changes:
			d.requestConfirmation()
		case <-d.lifetime.Done():
		}
	}
	return context.Cause(d.lifetime)
}

// getRequestInterval lets single payments share a signature, which every verifying replica must check. The
// origin seals only a few batches per latency, so more requests would wait there instead. Under load the age
// of the oldest request is the latency.
func (d *dispatcher) getRequestInterval() time.Duration {
	if len(d.inFlight) == 0 {
		return minRequestInterval
	}
	return min(max(time.Since(d.inFlight[0].sendTime)/requestsPerLatency, minRequestInterval), maxRequestInterval)
}

// sendRequests sends what the queue holds, and returns how long the rest must wait for the request interval.
// It passes all requests to the session at once, so that they are pipelined however slowly this goroutine runs.
func (d *dispatcher) sendRequests() (delay time.Duration, err error) {
	var groups [][]*operation
	var requests [][][]byte
	// A lastSendTime after 2157 has no monotonic reading, so it is in the future once the clock is corrected.
	for remaining := d.getRequestInterval() - time.Since(d.lastSendTime).Abs(); len(d.inFlight)+len(requests) < maxRequestsInFlight; {
		operations, hasPartial := d.queue.takeRequest(remaining <= 0)
		if hasPartial {
			delay = remaining
		}
		if len(operations) == 0 {
			break
		}
		if operations, err = d.selectUnique(operations); err != nil {
			return 0, err
		}
		instructions := make([][]byte, len(operations))
		for index, current := range operations {
			instructions[index] = current.data
		}
		if len(operations) > 0 {
			groups, requests = append(groups, operations), append(requests, instructions)
		}
	}
	if len(requests) == 0 {
		return delay, nil
	}
	d.lastSendTime = time.Now()
	calls, err := d.session.TrySendAll(requests)
	for index, call := range calls {
		d.inFlight = append(d.inFlight, sentRequest{call, groups[index], d.lastSendTime})
	}
	return delay, err
}

// selectUnique returns the operations that may be signed: those whose identifiers are neither in the outbox nor in
// flight. It resolves the others, or makes them dependents. One that must wait returns to the queue, and with it every
// operation that may not overtake it.
func (d *dispatcher) selectUnique(operations []*operation) ([]*operation, error) {
	contended := slices.DeleteFunc(slices.Clone(operations), func(current *operation) bool { return !current.isContended })
	records, err := d.reads.findRecords(d.outbox, listInstructions(contended))
	if err != nil {
		return nil, err
	}
	for index, current := range contended {
		current.record = records[index]
	}
	unique, known := operations[:0], []*operation(nil)
	deferred, blocked := map[*group][]*operation{}, []*group(nil)
	for _, current := range operations {
		owner := current.group
		if deferred[owner] != nil || len(blocked) > 0 && owner.sharesIdentifier {
			deferred[owner] = append(deferred[owner], current)
			continue
		}
		switch admitOperation(current) {
		case admissionSigned:
			unique = append(unique, current)
		case admissionResolved:
			known = append(known, current)
		case admissionBlocked:
			deferred[owner], blocked = []*operation{current}, append(blocked, owner)
		case admissionDependent:
		}
	}
	d.queue.restoreOperations(deferred, blocked)
	d.queue.resolveOperations(known)
	return unique, nil
}

// admission is what the dispatcher does with an operation.
type admission uint8

const (
	admissionSigned admission = iota
	// admissionResolved means that the operation has its record.
	admissionResolved
	// admissionDependent means that it will not execute, and gets its record with an operation in flight.
	admissionDependent
	// admissionBlocked means that an operation in flight decides whether it executes.
	admissionBlocked
)

func admitOperation(candidate *operation) admission {
	if candidate.record != nil {
		return admissionResolved
	}
	for _, reserved := range candidate.reservations {
		switch holder := reserved.inFlight; {
		case holder == nil:
		case holder.group == candidate.group && holder.date == candidate.date && holder.returnTerms == nil:
			// The holder uses up the identifier unless the ledger refuses the date of both.
			holder.dependents = append(holder.dependents, candidate)
			return admissionDependent
		default:
			return admissionBlocked
		}
	}
	if candidate.isFutureDated {
		candidate.setRefusal(payment.ReasonFutureDate)
		return admissionResolved
	}
	if candidate.returnTerms != nil {
		if decision := admitReturn(candidate); decision != admissionSigned {
			return decision
		}
	}
	for _, reserved := range candidate.reservations {
		reserved.inFlight = candidate
	}
	return admissionSigned
}

func (o *operation) setRefusal(reason payment.Reason) {
	o.record = &outgoingindex.Record{Instruction: o.data, Result: payment.AppendResult(nil, payment.Result{Reason: reason})}
}

// completeRequests records and resolves the oldest requests that have replies.
func (d *dispatcher) completeRequests() error {
	for len(d.inFlight) > 0 && isClosed(d.inFlight[0].call.Done()) {
		request := d.inFlight[0]
		d.inFlight = slices.Delete(d.inFlight, 0, 1)
		d.replyWait.stop()
		d.outboxWait.start()
		err := d.completeRequest(request)
		d.outboxWait.stop()
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *dispatcher) completeRequest(request sentRequest) error {
	reply, err := request.call.GetResult()
	if err != nil {
		return err
	}
	var records []*outgoingindex.Record
	resolved, openedDay := slices.Clip(request.operations), payment.Date(d.queue.openedDay.Load())
	for offset, current := range request.operations {
		result, err := d.checkResult(current, reply.Results[offset])
		if err != nil {
			return err
		}
		current.record = &outgoingindex.Record{
			Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index + offset), Time: reply.Time.UnixNano(),
			Instruction: current.data, Result: reply.Results[offset],
		}
		current.isUnreported.Store(true)
		if current.kind == payment.KindReadPayer {
			openedDay = max(openedDay, result.Today)
		}
		for _, reserved := range current.reservations {
			reserved.inFlight = nil
		}
		if current.returnTerms != nil {
			completeReturn(current, result.Reason)
		}
		resolved = append(resolved, current.dependents...)
		if current.kind != payment.KindTransfer || !result.IsRecorded() {
			for _, dependent := range current.dependents {
				dependent.setRefusal(result.Reason)
			}
			continue
		}
		for _, dependent := range current.dependents {
			dependent.record = current.record
		}
		records, openedDay = append(records, current.record), max(openedDay, current.date)
	}
	d.queue.openedDay.Store(uint32(openedDay))
	// If the commit fails, the outcomes are still true, and the term ends before it signs again.
	defer d.queue.resolveOperations(resolved)
	d.queue.unblockGroups()
	return reconcile.CommitRecords(d.outbox, records)
}

// checkResult returns errSuperseded unless the result is that of the paying session, and applies any cutoff in it.
func (d *dispatcher) checkResult(executed *operation, encoded []byte) (payment.Result, error) {
	result, err := payment.DecodeResult(encoded)
	isConfirmation := executed.kind == payment.KindReadPayer
	switch {
	case err != nil:
		return result, err
	case result.Reason == payment.ReasonNotPayingSession || isConfirmation && !result.IsPayingSession:
		return result, errSuperseded
	case isConfirmation && d.setCutoff(result.Cutoff):
		return result, d.outbox.DropPartitionsBefore(result.Cutoff)
	}
	return result, nil
}
