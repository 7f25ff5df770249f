package dispatch

import (
	"context"
	"errors"
	"sync"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

const (
	// maxOperationsInFlight allows 640,000 payments a second at a latency of 100 ms.
	maxOperationsInFlight = 64_000
	maxRequestsInFlight   = 256
	// maxStalledRequests replaces maxRequestsInFlight while the cluster does not reply. An instruction that is still
	// queued can be withdrawn with its request, so retries add nothing.
	maxStalledRequests = 32
	// SessionQueueSize exceeds the weight of maxRequestsInFlight requests.
	SessionQueueSize = 4 * maxRequestsInFlight * protocol.MaxRequestSize
)

// ErrSuperseded is the result of Run after another gateway's claim.
var ErrSuperseded = errors.New("another gateway has claimed the paying session")

// pendingCall is a *client.Call.
type pendingCall interface {
	Done() <-chan struct{}
	GetResult() (client.Result, error)
}

type sentRequest struct {
	call       pendingCall
	operations []*operation
	// instructions holds what was signed for each of operations.
	instructions [][]byte
	// sendTime is a result of wallclock.ReadBootClock from before the request was sent.
	sendTime time.Duration
}

// dispatcher moves the operations of one term from its queue through its session to the completer.
type dispatcher struct {
	*Term
	// changes signals that the paying session or the cutoff may have changed.
	changes <-chan struct{}
	// A request is in flight from its entry into sent until it is taken from completed. Neither channel is ever full.
	sent      chan<- *sentRequest
	completed <-chan *sentRequest
	// requestCount and operationCount describe what is in flight.
	requestCount, operationCount int
	sendTimes                    sendTimes
	// auditSubjects is a buffer of writeAuditEntries.
	auditSubjects []string
}

// Run signs the term's operations with session, which has made the claim. A signal on changes causes an ordered read of the
// paying session and the calendar. Run returns the reason why the term cannot continue.
func (t *Term) Run(session *client.Session, changes <-chan struct{}) error {
	t.session.Store(session)
	t.queue.maxRequestSize = session.GetMaxRequestSize()
	sent := make(chan *sentRequest, maxRequestsInFlight)
	completed := make(chan *sentRequest, maxRequestsInFlight)
	// The first stage that fails ends the term at once, since the other may be waiting for the disk.
	var completion sync.WaitGroup
	completion.Go(func() {
		t.runTask(func() { t.end((&completer{Term: t, sent: sent, completed: completed}).run(t.lifetime)) })
	})
	t.runTask(func() {
		t.end((&dispatcher{Term: t, changes: changes, sent: sent, completed: completed}).run(t.lifetime))
	})
	completion.Wait()
	return context.Cause(t.lifetime)
}

func (d *dispatcher) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	isDue := false
	for ctx.Err() == nil {
		var delay time.Duration
		if !isDue {
			delay = d.sendTimes.getDelay(d.getSchedule(), time.Now())
		}
		hasPartial, err := d.sendRequests(delay <= 0)
		if err != nil {
			return err
		}
		available := d.queue.available
		if hasPartial {
			available = d.queue.filled
			timer.Reset(delay)
		} else {
			timer.Stop()
		}
		isDue = false
		select {
		case request := <-d.completed:
			d.retireRequest(request)
		case <-available:
		case <-timer.C:
			isDue = true
		case <-d.changes:
			d.queue.prependGroup([]Row{newConfirmation()})
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// sendRequests sends what the queue holds. Unless allowsPartial is set, it leaves what does not fill a request.
// It passes all requests to the session at once, so that they are pipelined however slowly this goroutine runs.
func (d *dispatcher) sendRequests(allowsPartial bool) (hasPartial bool, err error) {
	for len(d.completed) > 0 {
		d.retireRequest(<-d.completed)
	}
	var groups [][]*operation
	var requests [][][]byte
	for d.hasWindow() {
		var operations []*operation
		operations, hasPartial = d.queue.takeRequest(allowsPartial)
		if len(operations) == 0 {
			break
		}
		operations, err = d.selectSignable(operations)
		if err != nil {
			return false, err
		}
		if len(operations) > 0 {
			operations, instructions := d.appendOriginRecords(operations, d.listInstructions(operations))
			groups = append(groups, operations)
			requests = append(requests, instructions)
			d.requestCount++
			d.operationCount += len(operations)
		}
	}
	if len(requests) == 0 {
		return hasPartial, nil
	}
	planned := d.getSchedule().planWrite(time.Now())
	if err := d.writeAuditEntries(groups); err != nil {
		return false, err
	}
	// The operations were checked against an outbox that is complete only while the term lasts.
	if d.lifetime.Err() != nil {
		return false, context.Cause(d.lifetime)
	}
	d.sendTimes.recordWrite(planned, time.Now())
	sendTime := wallclock.ReadBootClock()
	calls, err := d.session.Load().TrySendAll(requests)
	for index, call := range calls {
		d.sent <- &sentRequest{call, groups[index], requests[index], sendTime}
	}
	return hasPartial, err
}

// hasWindow reports whether another request may be in flight.
func (d *dispatcher) hasWindow() bool {
	if d.requestCount >= maxStalledRequests && d.replyWait.HasExceeded(StallThreshold) {
		return false
	}
	return d.requestCount < maxRequestsInFlight && d.operationCount < maxOperationsInFlight
}

// retireRequest lets the operations proceed that depend on those of request, whose records are in the outbox.
func (d *dispatcher) retireRequest(request *sentRequest) {
	d.requestCount--
	d.operationCount -= len(request.operations)
	for _, executed := range request.operations {
		if !executed.mayExecute() {
			continue
		}
		for _, reserved := range executed.listReservations() {
			reserved.inFlight = nil
		}
		if executed.returnTerms != nil {
			completeReturn(executed)
		}
	}
	d.queue.unblockGroups()
}

// listInstructions puts the record of a refused row in its position, so that no later row executes without it.
func (d *dispatcher) listInstructions(operations []*operation) [][]byte {
	instructions := make([][]byte, len(operations))
	now := time.Now()
	for index, current := range operations {
		if current.mayExecute() {
			instructions[index] = current.getInstruction(now)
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
		case deferred[owner] != nil, len(blocked) > 0 && (owner.sharesSubject || owner.isOrdered):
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
	if len(signable) < len(operations) {
		d.queue.restoreOperations(deferred, blocked)
		d.queue.resolveOperations(known)
	}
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
	for _, reserved := range candidate.listReservations() {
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
		for _, reserved := range candidate.listReservations() {
			reserved.inFlight = candidate
		}
	}
	return true
}
