package dispatch

import (
	"context"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

// checkGroup accepts or withdraws added, whose request has operations. It fails only together with the term, which then
// fails the requests that wait for added.
func (t *Term) checkGroup(added *group, operations []*operation) {
	rows := listRows(added.operations)
	histories, err := t.readCurrentHistories(rows, added.attempt.Pin)
	if err != nil {
		t.end(err)
		return
	}
	current := t.calendar.Load()
	for index, candidate := range added.operations {
		candidate.applyHistory(&histories[index], current)
	}
	if added.attempt.Isolation != IsolationNone {
		t.checkIsolatedGroup(added, operations, histories)
		return
	}
	if err := t.checkFields(added.operations); err != nil {
		t.queue.withdrawGroup(added, err)
		return
	}
	stale := t.checkOperations(added, histories)
	// The last row precedes no other, so its refusal cannot reorder the batch, unless further groups follow.
	if !added.isOrdered {
		operations = operations[:len(operations)-1]
	}
	if stale == nil && added.attempt.NeedsPin && slices.ContainsFunc(operations, added.mayRecordRefusal) {
		stale = t.newStaleError(&added.attempt, missingPinCause)
	}
	marks := t.listMarks(added, histories)
	if stale == nil && marks != added.attempt.Pin.Marks {
		stale = t.newStaleError(&added.attempt, newMarksCause)
	}
	if stale != nil {
		stale.Pin.Marks = marks
		t.queue.withdrawGroup(added, stale)
		return
	}
	if err := t.sealOperations(added.operations); err != nil {
		t.queue.withdrawGroup(added, err)
		return
	}
	t.resends.endWaits(rows, wallclock.GetMonotonicTime())
	t.queue.acceptGroup(added)
}

// hasOtherDebtor reports whether the row is a transfer from another account than record.
func (r *Row) hasOtherDebtor(record *outgoingindex.Record) bool {
	return r.kind == payment.KindTransfer && r.data != nil && !payment.MayBeSameAccount(DecodeTransfer(record).Debtor, r.DecodeTransfer().Debtor)
}

// readCurrentHistories first confirms the term if that may reverse or change a refusal of rows. The calendar may have advanced, or a motion
// may have given the member the debtor of a row, which then may repeat a predecessor's payment.
func (t *Term) readCurrentHistories(rows []*Row, pin Pin) ([]rowHistory, error) {
	today := t.calendar.Load().today
	histories, err := t.config.Reads.readHistories(t.config.Outbox, rows, pin.Sequence)
	for index, history := range histories {
		isDuplicate := history.holder != nil && !rows[index].matchesRecord(history.holder)
		mayBeReversed := isDuplicate && (GetPartition(history.holder) != 0 || rows[index].hasOtherDebtor(history.holder))
		if !mayBeReversed && rows[index].date <= today {
			continue
		}
		if err := t.Confirm(t.lifetime); err != nil {
			return nil, err
		}
		return t.config.Reads.readHistories(t.config.Outbox, rows, pin.Sequence)
	}
	return histories, err
}

// checkOperations applies checkToken to each operation of added that may execute.
func (t *Term) checkOperations(added *group, histories []rowHistory) *StaleError {
	for index, candidate := range added.operations {
		if !candidate.mayExecute() {
			continue
		}
		stale := t.checkToken(&added.attempt, candidate.Row, &histories[index])
		if stale == nil {
			continue
		}
		if slices.ContainsFunc(histories, func(history rowHistory) bool { return history.latestRefusal != 0 }) {
			t.resends.expectResend(listRows(added.operations), added.attempt.Token, stale, wallclock.GetMonotonicTime())
		}
		return stale
	}
	return nil
}

// mayRecordRefusal reports whether candidate, an operation of the request that added g, is refused or may still be.
func (g *group) mayRecordRefusal(candidate *operation) bool {
	isDecidedLater := candidate.isContended || candidate.returnTerms != nil
	if candidate.group != g {
		return isDecidedLater
	}
	return candidate.needsSignature() && (isDecidedLater || candidate.reason != payment.ReasonNone)
}

// BatchReservation accepts a batch whose rows are submitted in several segments. Until Release, its rows are pending, so no
// segment can become stale after an earlier one has executed.
type BatchReservation struct {
	// Attempt is the argument of SubmitSegment.
	Attempt      Attempt
	queue        *queue
	placeholders []*operation
}

// ReserveBatch checks the token of attempt for all of rows, which need no instructions yet. Its errors are those of Submit.
func (t *Term) ReserveBatch(ctx context.Context, rows []Row, attempt *Attempt) (*BatchReservation, error) {
	// Isolated rows are not accepted together, so each segment checks its own.
	if attempt.Isolation != IsolationNone {
		return &BatchReservation{Attempt: *attempt, queue: t.queue}, nil
	}
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, err
	}
	placeholders, added, err := t.addGroup(ctx, slices.Clone(rows), attempt, rolePlaceholder)
	if err != nil {
		return nil, err
	}
	histories, err := t.config.Reads.readHistoriesWithContext(ctx, t.config.Outbox, listRows(placeholders))
	if err != nil {
		err = t.handleReadError(err)
		t.queue.withdrawGroup(added, err)
		return nil, err
	}
	if stale := t.checkOperations(added, histories); stale != nil {
		t.queue.withdrawGroup(added, stale)
		return nil, stale
	}
	t.queue.acceptPlaceholders(added)
	reservation := &BatchReservation{Attempt: *attempt, queue: t.queue, placeholders: placeholders}
	reservation.Attempt.isReserved = true
	return reservation, nil
}

// Release must be called once, after the last SubmitSegment and before FinalizeRefusals.
func (r *BatchReservation) Release() { r.queue.resolveOperations(r.placeholders) }
