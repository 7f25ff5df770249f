package dispatch

import (
	"cmp"
	"sync/atomic"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/payment"
)

// role says what an unresolved operation means for other requests with its subjects.
type role uint8

const (
	// roleTransfer may use up its identifiers.
	roleTransfer role = iota
	// roleRecord orders only a refusal record.
	roleRecord
	// rolePlaceholder stands for a row of a BatchReservation, and is never sent.
	rolePlaceholder
	roleCount
)

// operation is a queued row. Requests that submit the same payment share one.
type operation struct {
	*Row
	// group is that of the request which added the operation.
	group *group
	// reservations has an element for each subject. The first is ownReservation, unless the subject was held.
	reservations   [maxSubjects]*reservation
	ownReservation reservation
	// isContended means that an earlier operation held one of the subjects when this one was added.
	isContended bool
	// The mutex of the queue guards role, isDisplaced, isResolved, isFinished and finished.
	role                    role
	isDisplaced, isResolved bool
	// isFinished means that the outcome is final. finished, unless it is nil, is closed then.
	isFinished bool
	finished   chan struct{}
	// joinedMessageIDs holds the MsgIds of other messages that have joined the operation. The mutex of the queue guards it until isResolved.
	joinedMessageIDs []string
	// original is held from the addition of a return until it is resolved.
	original *returnedPayment

	// The fields below belong to checkGroup, then to the dispatcher and the completer, and are final with isFinished.

	// sealed, unless it is nil, is signed in place of data.
	sealed []byte
	// reason, unless it is ReasonNone, refuses the transfer. Its refusal record is signed instead, unless isPermanent is set.
	reason      payment.Reason
	isPermanent bool
	// isRefusedByPin means that the cause of reason has ended, so that it applies only to this batch.
	isRefusedByPin bool
	// checkIndependentGroup sets isKnown if it has found holder, and isWithdrawn if the operation gets no outcome.
	isKnown, isWithdrawn bool
	// isDeferred means that the operation was withdrawn only because its envelope needs an answer of the replicas.
	isDeferred bool
	// failure is the Outcome.Failure of an operation that checkIsolatedGroup has withdrawn.
	failure error
	// isSettled means that the result in record has no reason.
	isSettled bool
	// isReported means that a request has taken the outcome of the operation's execution.
	isReported atomic.Bool
	// holder is the outbox's record of the same transfer, or nil.
	holder *outgoingindex.Record
	// earlierRow is the operation of the same group that was in flight with one of the subjects, or nil.
	earlierRow *operation
	// record is the ledger's result for what was signed.
	record outgoingindex.Record
}

func (o *operation) listReservations() []*reservation { return o.reservations[:len(o.subjects)] }

// getFinishSignal returns a channel that is closed with isFinished, which must be false. The caller holds the mutex of the queue.
func (o *operation) getFinishSignal() <-chan struct{} {
	if o.finished == nil {
		o.finished = make(chan struct{})
	}
	return o.finished
}

// needsSignature reports whether the operation's instruction, or its refusal record, must be ordered.
func (o *operation) needsSignature() bool { return o.holder == nil && !o.isPermanent && !o.isWithdrawn }

// mayExecute reports whether the operation's own instruction is to be signed.
func (o *operation) mayExecute() bool { return o.holder == nil && o.reason == payment.ReasonNone }

// applyHistory sets holder or reason of a transfer that must not execute. It never reverses a refusal, because the
// fencing token was not checked for a refused row.
func (o *operation) applyHistory(history *rowHistory, current *calendar) {
	if o.kind != payment.KindTransfer {
		return
	}
	pinnedDay := o.group.attempt.Pin.BusinessDay
	pinnedRefusal := cmp.Or(history.pinnedRefusal, markedReasons[o.group.attempt.Pin.Marks.getMark(o.number)])
	switch {
	case o.matchesRecord(history.holder):
		o.holder = history.holder
		return
	case o.reason == payment.ReasonExpiredDate:
	case history.holder != nil && o.mayRepeat(history.holder):
		o.reason = payment.ReasonUnreadableEnvelope
		o.isPermanent = true
	case history.holder != nil:
		o.reason = payment.ReasonDuplicateID
		o.isPermanent = history.isIDHeld && GetPartition(history.holder) == 0
	case o.reason == payment.ReasonUnknownOriginal && pinnedRefusal != payment.ReasonNone:
		// The original of the earlier attempt has expired, or the pin hides its successor.
		o.reason = pinnedRefusal
		o.isRefusedByPin = true
	case o.reason == payment.ReasonAmbiguousOriginal && pinnedRefusal == payment.ReasonReturnExceedsOriginal:
		// The second match has arrived since the earlier attempt, perhaps as a later row of the batch.
		o.reason = pinnedRefusal
		o.isRefusedByPin = true
	case o.reason != payment.ReasonNone:
	case o.date > current.today:
		o.reason = payment.ReasonFutureDate
	case pinnedDay != 0 && o.date > pinnedDay:
		o.reason = payment.ReasonFutureDate
		o.isRefusedByPin = true
	case pinnedRefusal != payment.ReasonNone:
		o.reason = pinnedRefusal
		o.isRefusedByPin = true
	}
	// The transfer may have executed before its identifier expired, so it must not be reported as rejected.
	if o.reason != payment.ReasonNone && o.hasExpired(current.cutoff) {
		o.reason = payment.ReasonExpiredDate
	}
	o.isPermanent = o.isPermanent || o.reason == payment.ReasonExpiredDate
}

// getRefusal returns the record of a refused operation. Other batches repeat only a record that has a reason.
func (o *operation) getRefusal() payment.Refusal {
	if o.isRefusedByPin {
		return o.newRefusal(payment.ReasonNone)
	}
	return o.newRefusal(o.reason)
}

// takeOutcome returns the outcome of the resolved operation for the request that added requester.
func (o *operation) takeOutcome(requester *group) Outcome {
	if o.failure != nil {
		return Outcome{Failure: o.failure}
	}
	if o.holder != nil {
		return o.getOutcome(o.holder, false)
	}
	if o.reason == payment.ReasonNone {
		isFirstReport := !o.isReported.Swap(true)
		if o.isSettled && isFirstReport {
			return Outcome{State: StateExecuted, Record: &o.record}
		}
		return o.getOutcome(&o.record, isFirstReport)
	}
	if o.isPermanent {
		return Outcome{State: StateRefused, Reason: o.reason, isPermanent: true}
	}
	if o.earlierRow != nil && o.matchesRow(o.earlierRow.Row) {
		return o.getOutcome(&o.earlierRow.record, false)
	}
	// The ledger refuses a record only for an expired date. That is the date of the row, unless the row's is in the future.
	if !o.isRecorded() && DecodeTransfer(&o.record).Date == o.date {
		return o.getOutcome(&o.record, false)
	}
	// A record that another request has ordered may be older than this request.
	return Outcome{State: StateRefused, Reason: o.reason, isRecorded: o.isRecorded() && o.group == requester}
}

// isRecorded reports whether the ledger has stored what was signed for the resolved operation.
func (o *operation) isRecorded() bool {
	result := decodeResult(&o.record)
	return result.IsRecorded()
}

func listRows(operations []*operation) []*Row {
	rows := make([]*Row, len(operations))
	for index, current := range operations {
		rows[index] = current.Row
	}
	return rows
}
