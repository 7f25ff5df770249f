package submitter

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// MaxUnresolved bounds the accepted instructions that have no outcome yet.
const MaxUnresolved = 100_000

// ErrOverloaded means that no instruction of the call was accepted.
var ErrOverloaded = fmt.Errorf("%d instructions are waiting for the cluster", MaxUnresolved)

// errLateCall refuses a call whose caller has had its answer, and may since have been told that the
// payments are absent.
var errLateCall = errors.New("the forwarded call arrived after its timeout")

// operation is an accepted instruction. Calls that submit the same payment share one.
type operation struct {
	*instruction
	reservations []*reservation
	// isContended means that an earlier operation held one of the identifiers when this one was accepted.
	isContended bool
	// The mutex of the queue guards isDisplaced, isTaken and isResolved. isTaken means that the operation may have been signed.
	isDisplaced, isTaken, isResolved bool
	// predecessor, unless it is nil, is an operation of the same payment that this one could not join.
	predecessor *operation
	// group is that of the call which added the operation.
	group *group
	// isFutureDated means that the date is after the business day of that call.
	isFutureDated bool
	// dependents are later operations of the group whose outcomes follow from that of this one.
	dependents []*operation
	// original is held from the acceptance of a return until it is resolved.
	original *returnedPayment
	// isUnreported is set from the operation's execution until one call has taken its outcome.
	isUnreported atomic.Bool
	// record is set before done is closed.
	record *outgoingindex.Record
	done   chan struct{}
}

// reservation is an identifier that unresolved operations hold. A payment enters the outbox before its
// reservations end, so an operation that reserves first and reads the outbox second cannot miss it.
type reservation struct {
	holderCount int
	latest      *operation
	// inFlight is the holder that has been signed. Only the dispatcher uses it.
	inFlight *operation
}

// group holds the operations that one call added, in order.
type group struct {
	operations []*operation
	// isChecked means that the call has removed the operations that the outbox knew.
	isChecked bool
	// sharesIdentifier means that the group may not overtake an earlier one.
	sharesIdentifier bool
	// hasPayments means that the operations outlast the call.
	hasPayments bool
	// The first operation waits for a request in flight while queue.completionCount is below minCompletionCount.
	minCompletionCount uint64
	element            *list.Element
}

// queue holds the unresolved operations of one paying session. It is safe for concurrent use.
type queue struct {
	// available signals that takeRequest may have more to return.
	available chan struct{}
	returns   *returnTable
	fences    *fenceTable
	// openedDay is a payment.Date that the ledger has reached for every unresolved operation.
	openedDay atomic.Uint32

	mutex sync.Mutex
	// groups holds each *group that is unchecked or has operations to send.
	groups       list.List
	reservations map[Identifier]*reservation
	// displaced holds, by instruction, the unresolved operations that are not the latest holder of their ID.
	displaced       map[string]*operation
	unresolvedCount int
	// completionCount counts the requests that have been answered.
	completionCount uint64
}

func newQueue(termID uint64) *queue {
	return &queue{
		available: make(chan struct{}, 1), returns: newReturnTable(), fences: newFenceTable(termID),
		reservations: make(map[Identifier]*reservation), displaced: make(map[string]*operation),
	}
}

func newOperation(accepted *instruction) *operation {
	return &operation{instruction: accepted, done: make(chan struct{})}
}

// addGroup returns the operation of each instruction, and the group of those that are new. If it has
// payments, none of them is sent before releaseGroup. businessDay is Origin.BusinessDay.
func (q *queue) addGroup(instructions []*instruction, token FencingToken, businessDay payment.Date) ([]*operation, *group, error) {
	operations, added := make([]*operation, len(instructions)), &group{}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(instructions) > 0 && !instructions[0].deadline.IsZero() && time.Until(instructions[0].deadline) < 0 {
		return nil, nil, errLateCall
	}
	if !q.hasCapacity(instructions, businessDay) {
		return nil, nil, ErrOverloaded
	}
	if err := q.fences.checkToken(token, instructions); err != nil {
		return nil, nil, err
	}
	for index, current := range instructions {
		q.fences.recordAcceptance(current)
		predecessor, isFutureDated := q.findOperation(current, added), current.isDatedAfter(businessDay)
		if operations[index] = q.findJoinableOperation(predecessor, isFutureDated); operations[index] == nil {
			operations[index] = newOperation(current)
			operations[index].predecessor = predecessor
			operations[index].group, operations[index].isFutureDated = added, isFutureDated
			added.hasPayments = added.hasPayments || len(current.identifiers) > 0
			q.reserveIdentifiers(operations[index])
			if current.returnTerms != nil {
				operations[index].original = q.returns.acquirePayment(current.returnTerms.originalKey)
			}
			added.operations = append(added.operations, operations[index])
		}
		added.sharesIdentifier = added.sharesIdentifier || operations[index].isContended || len(added.operations) <= index
	}
	added.element = q.groups.PushBack(added)
	if added.isChecked = !added.hasPayments; len(added.operations) == 0 {
		q.groups.Remove(added.element)
	} else if added.isChecked {
		sendIfEmpty(q.available, struct{}{})
	}
	q.unresolvedCount += len(added.operations)
	return operations, added, nil
}

// isDatedAfter returns false if businessDay is 0.
func (i *instruction) isDatedAfter(businessDay payment.Date) bool {
	return businessDay != 0 && i.date > businessDay
}

// findJoinableOperation returns latest or the predecessor of it that a row with isFutureDated joins, or nil. latest may be nil.
func (q *queue) findJoinableOperation(latest *operation, isFutureDated bool) *operation {
	for current := latest; current != nil && !current.isResolved; current = current.predecessor {
		if current.isFutureDated == isFutureDated && !q.mayHaveStaleRefusal(current) {
			return current
		}
	}
	return nil
}

// mayHaveStaleRefusal reports whether the ledger may have refused the date of pending before a day that is now open.
func (q *queue) mayHaveStaleRefusal(pending *operation) bool {
	return pending.isTaken && pending.date > payment.Date(q.openedDay.Load())
}

// takeFirstReport returns true to one caller for each execution. The operation is resolved.
func (o *operation) takeFirstReport() bool {
	if earlier := o.predecessor; earlier != nil && isClosed(earlier.done) && earlier.record.Sequence == o.record.Sequence && earlier.record.Index == o.record.Index {
		return earlier.takeFirstReport()
	}
	return o.isUnreported.Swap(false)
}

func (q *queue) hasCapacity(instructions []*instruction, businessDay payment.Date) bool {
	excess := min(q.unresolvedCount, MaxUnresolved) + len(instructions) - MaxUnresolved
	for index := 0; excess > 0 && index < len(instructions); index++ {
		if current := instructions[index]; q.findJoinableOperation(q.findOperation(current, nil), current.isDatedAfter(businessDay)) != nil {
			excess--
		}
	}
	return excess <= 0
}

// findOperation returns the latest pending operation of submitted, or nil. Within the group that is being added, a row does not
// join across another use of its ID or UETR, which may decide its outcome.
func (q *queue) findOperation(submitted *instruction, added *group) *operation {
	if len(submitted.identifiers) == 0 {
		return nil
	}
	pending := q.displaced[string(submitted.data)]
	if reserved := q.reservations[submitted.identifiers[0]]; reserved != nil && !reserved.latest.isResolved && bytes.Equal(reserved.latest.data, submitted.data) {
		pending = reserved.latest
	}
	if pending != nil && pending.group == added && slices.ContainsFunc(pending.reservations, func(reserved *reservation) bool { return reserved.latest != pending }) {
		return nil
	}
	return pending
}

func (q *queue) reserveIdentifiers(holder *operation) {
	for _, identifier := range holder.identifiers {
		reserved, exists := q.reservations[identifier]
		if !exists {
			reserved = &reservation{}
			q.reservations[identifier] = reserved
		}
		if previous := reserved.latest; exists && !identifier.IsUETR && !previous.isResolved {
			q.displaced[string(previous.data)], previous.isDisplaced = previous, true
		}
		reserved.holderCount++
		reserved.latest = holder
		holder.reservations, holder.isContended = append(holder.reservations, reserved), holder.isContended || exists
	}
}

// releaseGroup resolves the operations of checked that have a record, and lets the others be sent.
func (q *queue) releaseGroup(checked *group, records []*outgoingindex.Record) {
	var known, unknown []*operation
	for index, current := range checked.operations {
		if current.record = records[index]; current.record != nil {
			known = append(known, current)
		} else {
			unknown = append(unknown, current)
		}
	}
	q.resolveOperations(known)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if checked.operations, checked.isChecked = unknown, true; len(unknown) == 0 {
		q.groups.Remove(checked.element)
	}
	sendIfEmpty(q.available, struct{}{})
}

// prependOperation puts an operation that is not a payment before all others.
func (q *queue) prependOperation(first *operation) *group {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added := &group{operations: []*operation{first}, isChecked: true}
	first.group, added.element = added, q.groups.PushFront(added)
	q.unresolvedCount++
	sendIfEmpty(q.available, struct{}{})
	return added
}

// abandonGroup removes the unsent operations of a call that has ended, unless they are payments. A retry joins
// the operation of a payment, but would add any other instruction again.
func (q *queue) abandonGroup(abandoned *group) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !abandoned.hasPayments {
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
		return nil, count > 0
	}
	for current := range q.listSendableGroups {
		takenCount := min(count-len(operations), len(current.operations))
		operations, current.operations = append(operations, current.operations[:takenCount]...), current.operations[takenCount:]
		if len(operations) == count {
			break
		}
	}
	for _, taken := range operations {
		taken.isTaken = true
	}
	return operations, false
}

// restoreOperations returns operations of the latest takeRequest to the start of their groups. The groups in
// blocked are not sendable before unblockGroups.
func (q *queue) restoreOperations(operations map[*group][]*operation, blocked []*group) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for owner, restored := range operations {
		for _, current := range restored {
			current.isTaken = false
		}
		owner.operations = append(restored, owner.operations...)
	}
	for _, current := range blocked {
		current.minCompletionCount = q.completionCount + 1
	}
}

// unblockGroups follows the answer to a request.
func (q *queue) unblockGroups() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.completionCount++
}

// listSendableGroups skips a group that waits for the outbox or for a request, so that it delays no unrelated call. It
// removes the groups that takeRequest has emptied.
func (q *queue) listSendableGroups(yield func(*group) bool) {
	hasSkipped := false
	for next := q.groups.Front(); next != nil; {
		current := next.Value.(*group)
		next = next.Next()
		switch {
		case current.isChecked && len(current.operations) == 0:
			q.groups.Remove(current.element)
		case !current.isChecked || q.completionCount < current.minCompletionCount || hasSkipped && current.sharesIdentifier:
			hasSkipped = true
		case !yield(current):
			return
		}
	}
}

func (q *queue) measureRequest() (count int, isFull bool) {
	size := 0
	for current := range q.listSendableGroups {
		for _, next := range current.operations {
			if size += binary.MaxVarintLen16 + len(next.data); size > protocol.MaxRequestSize {
				return count, true
			}
			if count++; count == protocol.MaxRequestInstructions {
				return count, true
			}
		}
	}
	return count, false
}

// resolveOperations releases operations whose records are set and, if they used up an ID, in the outbox.
func (q *queue) resolveOperations(operations []*operation) {
	q.mutex.Lock()
	for _, current := range operations {
		if current.isResolved = true; current.isDisplaced && q.displaced[string(current.data)] == current {
			delete(q.displaced, string(current.data))
		}
		for index, reserved := range current.reservations {
			if reserved.holderCount--; reserved.holderCount == 0 {
				delete(q.reservations, current.identifiers[index])
			}
		}
	}
	q.unresolvedCount -= len(operations)
	q.mutex.Unlock()
	for _, current := range operations {
		if current.original != nil {
			q.returns.releasePayment(current.original)
		}
		close(current.done)
	}
}

// findPending returns StatePending for each identifier that an unresolved payment holds, and otherwise StateAbsent.
func (q *queue) findPending(identifiers []Identifier) []Outcome {
	outcomes := make([]Outcome, len(identifiers))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, identifier := range identifiers {
		if reserved := q.reservations[identifier]; reserved != nil {
			outcomes[index] = Outcome{State: StatePending, PendingID: reserved.latest.identifiers[0].Text}
		}
	}
	return outcomes
}

// tryFence makes addGroup refuse the earlier calls with identifier. It returns false if it must wait for a resend first.
func (q *queue) tryFence(identifier Identifier) bool {
	identifier.Text = strings.Clone(identifier.Text) // It may be a part of a long request line.
	key := fenceKey{Identifier: identifier}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.fences.isResendExpected(key) {
		return false
	}
	q.fences.addFence(key)
	return true
}

func (q *queue) getUnresolvedCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.unresolvedCount
}
