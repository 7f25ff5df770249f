package dispatch

import (
	"bytes"
	"slices"

	"mirova.example/viewsync/payment"
)

// reservation is a subject that unresolved operations hold. A record enters the outbox before the reservations of its
// operation end, so an operation that reserves first and reads the outbox second cannot miss it.
type reservation struct {
	holderCounts [roleCount]int32
	// latest is the holder that was added last. No holder of another group is added while its group is unchecked.
	latest *operation
	// pendingRecord is the last unresolved holder with roleRecord, or nil.
	pendingRecord *operation
	// inFlight is the transfer that has been signed, or nil. Only the dispatcher uses it.
	inFlight *operation
}

// getCheckSignal returns a channel that is closed once the group of the latest holder has been checked, or nil if it has been.
func (r *reservation) getCheckSignal() <-chan struct{} {
	owner := r.latest.group
	if owner.isChecked {
		return nil
	}
	if owner.checked == nil {
		owner.checked = make(chan struct{})
	}
	return owner.checked
}

// reservationTable holds the subjects of the unresolved operations. The mutex of the queue guards it.
type reservationTable struct {
	// bySubject is indexed by the kind and then the text of a subject.
	bySubject [payment.SubjectAccount + 1]map[string]*reservation
	// displaced holds, by instruction, the unresolved transfers that are not the latest holder of their ID.
	displaced map[string]*operation
	// transactionCounts counts the unresolved operations with each Row.transactionID.
	transactionCounts map[string]int
}

func newReservationTable() reservationTable {
	table := reservationTable{displaced: map[string]*operation{}, transactionCounts: map[string]int{}}
	for kind := range table.bySubject {
		table.bySubject[kind] = map[string]*reservation{}
	}
	return table
}

func (t *reservationTable) hasSubjectOf(row *Row) bool {
	return slices.ContainsFunc(row.subjects, func(subject payment.Subject) bool { return t.bySubject[subject.Kind][subject.Text] != nil })
}

// findBlocker returns a signal that must be closed before rows can be reserved, or nil. An unchecked group may still be
// withdrawn, so nobody may join it. A pending record must be in the outbox before a later request reads that.
func (t *reservationTable) findBlocker(rows []Row) <-chan struct{} {
	for index := range rows {
		for _, subject := range rows[index].subjects {
			reserved := t.bySubject[subject.Kind][subject.Text]
			if reserved == nil {
				continue
			}
			if reserved.pendingRecord != nil {
				return reserved.pendingRecord.getFinishSignal()
			}
			if signal := reserved.getCheckSignal(); signal != nil {
				return signal
			}
		}
	}
	return nil
}

// findOperation returns the unresolved operation with the instruction of row, or nil. Within the group that is being added,
// a row does not join across another use of its ID or UETR, which may decide its outcome.
func (t *reservationTable) findOperation(row *Row, added *group) *operation {
	if row.kind != payment.KindTransfer || row.data == nil {
		return nil
	}
	reserved := t.bySubject[payment.SubjectPaymentID][row.subjects[0].Text]
	if reserved == nil {
		return nil
	}
	pending := reserved.latest
	if pending.isResolved || pending.role == rolePlaceholder || !bytes.Equal(pending.data, row.data) {
		pending = t.displaced[string(row.data)]
	}
	if pending == nil || pending.group != added {
		return pending
	}
	if slices.ContainsFunc(pending.listReservations(), func(reserved *reservation) bool { return reserved.latest != pending }) {
		return nil
	}
	return pending
}

func (t *reservationTable) reserveSubjects(holder *operation) {
	t.countTransaction(holder.transactionID, 1)
	for index, subject := range holder.subjects {
		reserved := t.bySubject[subject.Kind][subject.Text]
		if reserved == nil {
			reserved = &holder.ownReservation
			if index > 0 {
				reserved = &reservation{}
			}
			t.bySubject[subject.Kind][subject.Text] = reserved
		} else {
			holder.isContended = true
			t.displaceOperation(reserved.latest)
		}
		reserved.holderCounts[holder.role]++
		reserved.latest = holder
		holder.reservations[index] = reserved
	}
}

func (t *reservationTable) countTransaction(transactionID string, difference int) {
	if transactionID == "" {
		return
	}
	t.transactionCounts[transactionID] += difference
	if t.transactionCounts[transactionID] == 0 {
		delete(t.transactionCounts, transactionID)
	}
}

func (t *reservationTable) displaceOperation(previous *operation) {
	if !previous.isResolved && previous.role == roleTransfer {
		t.displaced[string(previous.data)] = previous
		previous.isDisplaced = true
	}
}

// markRecord changes the role of holder to roleRecord.
func (t *reservationTable) markRecord(holder *operation) {
	for _, reserved := range holder.listReservations() {
		reserved.holderCounts[holder.role]--
		reserved.holderCounts[roleRecord]++
		reserved.pendingRecord = holder
	}
	holder.role = roleRecord
}

func (t *reservationTable) releaseSubjects(holder *operation) {
	holder.isResolved = true
	t.countTransaction(holder.transactionID, -1)
	if holder.isDisplaced && t.displaced[string(holder.data)] == holder {
		delete(t.displaced, string(holder.data))
	}
	for index, reserved := range holder.listReservations() {
		if reserved.pendingRecord == holder {
			reserved.pendingRecord = nil
		}
		reserved.holderCounts[holder.role]--
		if reserved.holderCounts == [roleCount]int32{} {
			subject := holder.subjects[index]
			delete(t.bySubject[subject.Kind], subject.Text)
		}
	}
}

// subjectStatus is what the queue holds about one subject.
type subjectStatus struct {
	// checkSignal, unless it is nil, is closed once a request with the subject has been accepted or withdrawn.
	checkSignal <-chan struct{}
	// hasTransfer and hasPlaceholder say which roles hold the subject, and pendingID is then the payment ID.
	hasTransfer, hasPlaceholder bool
	pendingID                   string
}

func (t *reservationTable) getStatus(subject payment.Subject) subjectStatus {
	reserved := t.bySubject[subject.Kind][subject.Text]
	if reserved == nil {
		return subjectStatus{}
	}
	return subjectStatus{
		checkSignal:    reserved.getCheckSignal(),
		hasTransfer:    reserved.holderCounts[roleTransfer] > 0,
		hasPlaceholder: reserved.holderCounts[rolePlaceholder] > 0,
		pendingID:      reserved.latest.subjects[0].Text,
	}
}
