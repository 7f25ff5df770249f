package dispatch

import (
	"container/list"
	"encoding/binary"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// MaxUnresolved bounds the accepted instructions that have no outcome yet.
const MaxUnresolved = 100_000

// group holds the operations that one request added, in order.
type group struct {
	attempt Attempt
	// operations holds those that the dispatcher has not taken.
	operations []*operation
	// unused is the memory of the operations that are yet to be added.
	unused []operation
	// hasSubjects means that the group needs checkGroup, and that its operations outlast the request.
	hasSubjects bool
	// isChecked means that the group has been accepted or withdrawn. checked, unless it is nil, is closed then.
	isChecked bool
	checked   chan struct{}
	// failure is set before the operations of a withdrawn group are resolved.
	failure error
	// With IsolationStop, omittedRowCount counts the last rows of the request that get no outcome, and mayFail means that one of
	// the others may fail or be refused. Both are set before isChecked.
	omittedRowCount int
	mayFail         bool
	// sharesSubject means that the group may not overtake an earlier one.
	sharesSubject bool
	// isOrdered means that the group may not overtake an earlier one that has been accepted.
	isOrdered bool
	// The first operation waits for a signed request while queue.completionCount is below minCompletionCount.
	minCompletionCount uint64
	element            *list.Element
}

func newGroup(attempt *Attempt) *group {
	created := &group{attempt: *attempt, isOrdered: attempt.OnAccepted != nil || attempt.Isolation != IsolationNone}
	// Even a request whose rows all join other operations may have to end early.
	created.hasSubjects = attempt.Isolation == IsolationStop
	// The group may outlast the request.
	created.attempt.CheckCaller = nil
	created.attempt.OnAccepted = nil
	created.attempt.FirstReports = nil
	return created
}

// allocateOperations prepares g for up to count calls of addOperation.
func (g *group) allocateOperations(count int) {
	if len(g.unused) < count {
		g.unused = make([]operation, count)
		g.operations = make([]*operation, 0, count)
	}
}

// queue holds the unresolved operations of one term. It is safe for concurrent use.
type queue struct {
	// available signals that takeRequest may have more to return.
	available chan struct{}
	// filled is available for a full request.
	filled  chan struct{}
	returns *returnTable
	// maxRequestSize is that of the session. Only the goroutine of takeRequest uses it.
	maxRequestSize int

	mutex sync.Mutex
	// groups holds each *group that is unchecked or has operations to send.
	groups          list.List
	reservations    reservationTable
	unresolvedCount int
	// sendableCount estimates the operations that wait for a request to fill.
	sendableCount int
	// completionCount counts the signed requests whose records are in the outbox.
	completionCount uint64
}

func newQueue() *queue {
	return &queue{
		available:      make(chan struct{}, 1),
		filled:         make(chan struct{}, 1),
		returns:        newReturnTable(),
		reservations:   newReservationTable(),
		maxRequestSize: protocol.MaxRequestSize,
	}
}

// tryAddGroup returns the operation of each row, and puts the new ones in added. If that has subjects, none is sent
// before acceptGroup. Nothing is added if blocker is not nil; the caller then waits for it and tries again.
func (q *queue) tryAddGroup(added *group, rows []Row, newRole role) (operations []*operation, blocker <-chan struct{}, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasCapacity(rows) {
		return nil, nil, ErrOverloaded
	}
	if blocker := q.reservations.findBlocker(rows); blocker != nil {
		return nil, blocker, nil
	}
	operations = make([]*operation, len(rows))
	added.allocateOperations(len(rows))
	for index := range rows {
		if newRole != rolePlaceholder {
			operations[index] = q.reservations.findOperation(&rows[index], added)
		}
		if operations[index] == nil {
			operations[index] = q.addOperation(added, &rows[index], newRole)
		} else {
			added.sharesSubject = true
			operations[index].addJoinedMessage(&added.attempt)
		}
	}
	added.element = q.groups.PushBack(added)
	if !added.hasSubjects {
		q.markChecked(added, added.operations)
	}
	return operations, nil, nil
}

func (q *queue) addOperation(owner *group, row *Row, newRole role) *operation {
	added := &owner.unused[0]
	owner.unused = owner.unused[1:]
	added.Row = row
	added.group = owner
	added.reason = row.refusal
	added.role = newRole
	q.reservations.reserveSubjects(added)
	if row.returnTerms != nil {
		added.original = q.returns.acquirePayment(row.returnTerms.originalKey)
	}
	owner.operations = append(owner.operations, added)
	owner.hasSubjects = owner.hasSubjects || len(row.subjects) > 0
	owner.sharesSubject = owner.sharesSubject || added.isContended
	q.unresolvedCount++
	return added
}

func (q *queue) hasCapacity(rows []Row) bool {
	excess := min(q.unresolvedCount, MaxUnresolved) + len(rows) - MaxUnresolved
	for index := 0; excess > 0 && index < len(rows); index++ {
		if q.reservations.findOperation(&rows[index], nil) != nil {
			excess--
		}
	}
	return excess <= 0
}

// markChecked lets sendable, the operations of checked that need a signature, be sent. The caller holds the mutex.
func (q *queue) markChecked(checked *group, sendable []*operation) {
	checked.operations = sendable
	checked.isChecked = true
	if checked.checked != nil {
		close(checked.checked)
	}
	if len(sendable) == 0 {
		q.groups.Remove(checked.element)
	}
	wait.Notify(q.available)
	q.sendableCount += len(sendable)
	if q.sendableCount >= protocol.MaxRequestInstructions {
		wait.Notify(q.filled)
	}
}

// acceptGroup resolves the operations of checked that need no signature, and lets the others be sent.
func (q *queue) acceptGroup(checked *group) {
	var known []*operation
	sendable := checked.operations[:0]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, current := range checked.operations {
		if !current.needsSignature() {
			known = append(known, current)
			continue
		}
		sendable = append(sendable, current)
		if !current.mayExecute() || current.kind == payment.KindRefusal {
			q.reservations.markRecord(current)
		}
	}
	q.releaseOperations(known)
	q.markChecked(checked, sendable)
}

// withdrawGroup resolves the operations of an unchecked group without outcomes.
func (q *queue) withdrawGroup(unchecked *group, failure error) {
	withdrawn := unchecked.operations
	unchecked.failure = failure
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseOperations(withdrawn)
	q.markChecked(unchecked, nil)
}

// acceptPlaceholders keeps the operations of checked unresolved, and sends none.
func (q *queue) acceptPlaceholders(checked *group) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.markChecked(checked, nil)
}

// prependGroup puts rows, which have no subjects, before all others.
func (q *queue) prependGroup(rows []Row) ([]*operation, *group) {
	added := &group{}
	added.allocateOperations(len(rows))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range rows {
		q.addOperation(added, &rows[index], roleRecord)
	}
	added.element = q.groups.PushFront(added)
	q.markChecked(added, added.operations)
	return added.operations, added
}

// addTakenRecords returns operations for rows, which have no subjects, as if takeRequest had returned them.
func (q *queue) addTakenRecords(rows []Row) []*operation {
	added := &group{}
	added.allocateOperations(len(rows))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range rows {
		q.addOperation(added, &rows[index], roleRecord)
	}
	return added.operations
}

// abandonGroup removes the unsent operations of a request that has ended, unless they have subjects. A retry joins
// the operation of a payment, but would add any other instruction again.
func (q *queue) abandonGroup(abandoned *group) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !abandoned.hasSubjects {
		q.unresolvedCount -= len(abandoned.operations)
		abandoned.operations = nil
		q.groups.Remove(abandoned.element)
	}
}

// takeRequest removes and returns the operations of the next request. Unless allowsPartial is set, it
// leaves operations that do not fill a request, and reports that in hasPartial.
func (q *queue) takeRequest(allowsPartial bool) (operations []*operation, hasPartial bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, isFull := q.measureRequest()
	if !isFull && !allowsPartial {
		q.sendableCount = count
		return nil, count > 0
	}
	q.sendableCount = 0
	operations = make([]*operation, 0, count)
	for current := range q.listSendableGroups {
		takenCount := min(count-len(operations), len(current.operations))
		operations = append(operations, current.operations[:takenCount]...)
		current.operations = current.operations[takenCount:]
		if len(operations) == count {
			break
		}
	}
	return operations, false
}

// restoreOperations returns operations of the latest takeRequest to the start of their groups. The groups in
// blocked are not sendable before unblockGroups.
func (q *queue) restoreOperations(operations map[*group][]*operation, blocked []*group) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for owner, restored := range operations {
		owner.operations = append(restored, owner.operations...)
	}
	for _, current := range blocked {
		current.minCompletionCount = q.completionCount + 1
	}
}

// unblockGroups follows the completion of a signed request.
func (q *queue) unblockGroups() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.completionCount++
}

// listSendableGroups skips a group that waits for the outbox or for a reply, so that it delays no unrelated one. It
// removes the groups that takeRequest has emptied.
func (q *queue) listSendableGroups(yield func(*group) bool) {
	hasSkippedUnchecked := false
	hasSkippedAccepted := false
	for next := q.groups.Front(); next != nil; {
		current := next.Value.(*group)
		next = next.Next()
		switch {
		case current.isChecked && len(current.operations) == 0:
			q.groups.Remove(current.element)
		case !current.isChecked:
			hasSkippedUnchecked = true
		case q.completionCount < current.minCompletionCount,
			current.sharesSubject && (hasSkippedUnchecked || hasSkippedAccepted),
			current.isOrdered && hasSkippedAccepted:
			hasSkippedAccepted = true
		case !yield(current):
			return
		}
	}
}

func (q *queue) measureRequest() (count int, isFull bool) {
	size, instructionCount := 0, 0
	for current := range q.listSendableGroups {
		for _, next := range current.operations {
			size += binary.MaxVarintLen16 + next.getMaxSize()
			instructionCount++
			if current.attempt.MessageIDs != nil {
				size += binary.MaxVarintLen16 + maxOriginRecordSize
				instructionCount++
			}
			if size > q.maxRequestSize || instructionCount > protocol.MaxRequestInstructions {
				return count, true
			}
			count++
			if instructionCount == protocol.MaxRequestInstructions {
				return count, true
			}
		}
	}
	return count, false
}

// resolveOperations releases operations whose outcomes are set, and whose records are in the outbox.
func (q *queue) resolveOperations(operations []*operation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseOperations(operations)
}

// releaseOperations is the part of resolveOperations that needs the mutex.
func (q *queue) releaseOperations(operations []*operation) {
	for _, current := range operations {
		q.reservations.releaseSubjects(current)
		q.finishOperation(current)
	}
	q.unresolvedCount -= len(operations)
}

// finishOperation publishes the outcome of finished. The caller holds the mutex.
func (q *queue) finishOperation(finished *operation) {
	if finished.original != nil {
		q.returns.releasePayment(finished.original)
	}
	finished.isFinished = true
	if finished.finished != nil {
		close(finished.finished)
	}
}

// getUnfinishedSignal returns the signal of the last of operations that is neither nil nor finished, or nil if there is none.
func (q *queue) getUnfinishedSignal(operations []*operation) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, current := range slices.Backward(operations) {
		if current != nil && !current.isFinished {
			return current.getFinishSignal()
		}
	}
	return nil
}

func (q *queue) listStatuses(subjects []payment.Subject) []subjectStatus {
	statuses := make([]subjectStatus, len(subjects))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, subject := range subjects {
		statuses[index] = q.reservations.getStatus(subject)
	}
	return statuses
}

func (q *queue) getUnresolvedCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.unresolvedCount
}
