package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// maxRequestsInFlight keeps a member's file within a few blocks' worth of its origin's lane.
	maxRequestsInFlight = 32
	// SessionQueueSize exceeds the weight of maxRequestsInFlight requests.
	SessionQueueSize = 4 * maxRequestsInFlight * protocol.MaxRequestSize
	// The interval between partly filled requests is the latency divided by requestsPerLatency, within these bounds.
	requestsPerLatency = 6
	minRequestInterval = 2 * time.Millisecond
	maxRequestInterval = 25 * time.Millisecond
)

// ErrSuperseded is the result of Run after another gateway's claim.
var ErrSuperseded = errors.New("another gateway has claimed the paying session")

type sentRequest struct {
	call       *client.Call
	operations []*operation
	// instructions holds what was signed for each of operations.
	instructions [][]byte
	sendTime     time.Time
}

// dispatcher moves the operations of one term from its queue through its session into the outbox.
type dispatcher struct {
	*Term
	session *client.Session
	// changes signals that the paying session or the cutoff may have changed.
	changes <-chan struct{}
	// inFlight is in order of request number, and so of execution.
	inFlight     []sentRequest
	lastSendTime time.Time
}

// Run signs the term's operations with session, which has made the claim. A signal on changes causes an ordered read of the
// paying session and the calendar. Run returns the reason why the term cannot continue.
func (t *Term) Run(session *client.Session, changes <-chan struct{}) error {
	return (&dispatcher{Term: t, session: session, changes: changes}).run()
}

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
			d.replyWait.Start()
		}
		available := d.queue.available
		var timer <-chan time.Time
		if delay > 0 {
			available = nil
			timer = time.After(delay)
		}
		select {
		case <-oldestDone:
		case <-available:
		case <-timer:
		case <-d.changes:
			d.queue.prependGroup([]Row{newConfirmation()})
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
	remaining := d.getRequestInterval() - time.Since(d.lastSendTime).Abs()
	for len(d.inFlight)+len(requests) < maxRequestsInFlight {
		operations, hasPartial := d.queue.takeRequest(remaining <= 0)
		if hasPartial {
			delay = remaining
		}
		if len(operations) == 0 {
			break
		}
		operations, err = d.selectSignable(operations)
		if err != nil {
			return 0, err
		}
		if len(operations) > 0 {
			groups = append(groups, operations)
			requests = append(requests, d.listInstructions(operations))
		}
	}
	if len(requests) == 0 {
		return delay, nil
	}
	d.lastSendTime = time.Now()
	calls, err := d.session.TrySendAll(requests)
	for index, call := range calls {
		d.inFlight = append(d.inFlight, sentRequest{call, groups[index], requests[index], d.lastSendTime})
	}
	return delay, err
}

// listInstructions puts the record of a refused row in its position, so that no later row executes without it.
func (d *dispatcher) listInstructions(operations []*operation) [][]byte {
	instructions := make([][]byte, len(operations))
	for index, current := range operations {
		if current.mayExecute() {
			instructions[index] = current.data
		} else {
			instructions[index] = d.encodeRefusal(current.getRefusal())
		}
	}
	return instructions
}

// selectSignable returns the operations to sign now, and resolves those that need no signature. One that must wait
// returns to the queue, and with it every operation that may not overtake it.
func (d *dispatcher) selectSignable(operations []*operation) ([]*operation, error) {
	if err := d.recheckContended(operations); err != nil {
		return nil, err
	}
	signable := operations[:0]
	deferred := map[*group][]*operation{}
	var known []*operation
	var blocked []*group
	for _, current := range operations {
		owner := current.group
		switch {
		case deferred[owner] != nil, len(blocked) > 0 && owner.sharesSubject:
			deferred[owner] = append(deferred[owner], current)
			continue
		case !current.needsSignature():
			known = append(known, current)
			continue
		}
		isAdmitted := admitOperation(current)
		if isAdmitted {
			signable = append(signable, current)
		} else {
			deferred[owner] = []*operation{current}
			blocked = append(blocked, owner)
		}
	}
	d.queue.restoreOperations(deferred, blocked)
	d.queue.resolveOperations(known)
	return signable, nil
}

// recheckContended reads the outbox again for each operation whose subject another may have used since checkGroup.
func (d *dispatcher) recheckContended(operations []*operation) error {
	var byPin map[protocol.Sequence][]*operation
	for _, current := range operations {
		if !current.isContended {
			continue
		}
		if byPin == nil {
			byPin = map[protocol.Sequence][]*operation{}
		}
		pinnedSequence := current.group.attempt.Pin.Sequence
		byPin[pinnedSequence] = append(byPin[pinnedSequence], current)
	}
	for pinnedSequence, contended := range byPin {
		histories, err := d.config.Reads.readHistories(d.config.Outbox, listRows(contended), pinnedSequence)
		if err != nil {
			return err
		}
		for index, current := range contended {
			current.applyHistory(&histories[index], d.calendar.Load())
		}
	}
	return nil
}

// admitOperation returns false if an operation in flight decides whether candidate executes. Otherwise it either marks
// candidate as in flight or refuses it.
func admitOperation(candidate *operation) (isAdmitted bool) {
	for _, reserved := range candidate.reservations {
		earlier := reserved.inFlight
		if earlier == nil {
			continue
		}
		// Such a row uses up the identifier, unless the ledger refuses the date of both.
		isDuplicate := earlier.group == candidate.group && earlier.date == candidate.date && earlier.returnTerms == nil
		if isDuplicate {
			candidate.reason = payment.ReasonDuplicateID
			candidate.earlierRow = earlier
		}
		return isDuplicate
	}
	if candidate.mayExecute() && candidate.returnTerms != nil {
		isDecided := admitReturn(candidate)
		if !isDecided {
			return false
		}
	}
	if candidate.mayExecute() {
		for _, reserved := range candidate.reservations {
			reserved.inFlight = candidate
		}
	}
	return true
}

// completeRequests records and resolves the oldest requests that have replies.
func (d *dispatcher) completeRequests() error {
	for len(d.inFlight) > 0 && wait.IsClosed(d.inFlight[0].call.Done()) {
		request := d.inFlight[0]
		d.inFlight = slices.Delete(d.inFlight, 0, 1)
		d.replyWait.Stop()
		d.outboxWait.Start()
		err := d.completeRequest(request)
		d.outboxWait.Stop()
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
	for offset, current := range request.operations {
		current.record = &outgoingindex.Record{
			Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index + offset), Time: reply.Time.UnixNano(),
			Instruction: request.instructions[offset], Result: reply.Results[offset],
		}
		result, err := d.applyResult(current)
		if err != nil {
			return err
		}
		if current.kind.IsRecordable() && result.IsRecorded() {
			records = append(records, current.record)
		}
	}
	d.latestSequence.Store(reply.Sequence)
	d.queue.unblockGroups()
	err = reconcile.CommitRecords(d.config.Outbox, records)
	if err != nil {
		// The outcomes are still true. Their reservations stay, so that no lookup of this term reports them absent.
		d.queue.signalOperations(request.operations)
		return err
	}
	d.queue.resolveOperations(request.operations)
	return nil
}

// applyResult returns ErrSuperseded unless the record of executed has the result of the paying session.
func (d *dispatcher) applyResult(executed *operation) (payment.Result, error) {
	result, err := payment.DecodeResult(executed.record.Result)
	isConfirmation := executed.kind == payment.KindReadPayer
	switch {
	case err != nil:
		return result, err
	case result.Reason == payment.ReasonNotPayingSession, isConfirmation && !result.IsPayingSession:
		return result, ErrSuperseded
	case isConfirmation:
		d.latestSequence.Store(uint64(executed.record.Sequence))
		d.calendar.Store(newCalendar(d.calendar.Load().floor, &result, executed.record.Sequence))
		return result, d.config.Outbox.DropPartitionsBefore(result.Cutoff)
	case !executed.mayExecute():
		return result, nil
	}
	executed.isUnreported.Store(true)
	for _, reserved := range executed.reservations {
		reserved.inFlight = nil
	}
	if executed.returnTerms != nil {
		completeReturn(executed, result.Reason)
	}
	return result, nil
}
