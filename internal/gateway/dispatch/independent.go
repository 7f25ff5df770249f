package dispatch

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

// ErrSubmitAlone means that SubmitEach has not executed a row, and that the caller must pass it to Submit.
var ErrSubmitAlone = errors.New("the payment needs a submission of its own")

// SubmitEach is Submit for the payments of many requests with equal attempts, which share one read of the outbox. No row
// depends on another, and one that would delay the others gets ErrSubmitAlone. It calls report once for each row, on the
// calling goroutine, with either an outcome that is valid during that call or an error. It keeps rows.
func (t *Term) SubmitEach(ctx context.Context, rows []Row, attempt *Attempt, report func(index int, outcome *Outcome, err error)) {
	added := newGroup(attempt)
	operations := make([]*operation, len(rows))
	var err error
	isPaying := wait.IsClosed(t.ready) && t.lifetime.Err() == nil
	isCompared := isPaying && t.tryFindInheritedHolders(ctx, rows) && t.refuseMisreadRepeats(ctx, rows) == nil
	if isCompared && attempt.VerifyCaller(ctx) == nil {
		checked := t.queue.addIndependentGroup(added, rows, operations)
		go t.runTask(func() { t.checkIndependentGroup(added) })
		err = t.waitForSignal(ctx, checked)
	}
	var outcome Outcome
	for index, current := range operations {
		switch {
		case current != nil && err != nil:
			report(index, nil, MarkUnknown(err))
		case current == nil || current.isWithdrawn:
			report(index, nil, ErrSubmitAlone)
		case current.isKnown:
			outcome = current.takeOutcome(added)
			report(index, &outcome, nil)
		default:
			continue
		}
		operations[index] = nil
	}
	err = t.waitForOperations(ctx, operations)
	for index, current := range operations {
		if current == nil {
			continue
		}
		if err != nil && t.queue.getUnfinishedSignal(operations[index:index+1]) != nil {
			report(index, nil, MarkUnknown(err))
			continue
		}
		outcome = current.takeOutcome(added)
		if outcome.State == StateRefused && !outcome.isPermanent {
			report(index, nil, ErrSubmitAlone)
		} else {
			report(index, &outcome, nil)
		}
	}
}

// addIndependentGroup sets the element of operations for each row that is a plain payment, fits the queue and shares no
// subject with another operation. It returns a channel that is closed once added has been checked.
func (q *queue) addIndependentGroup(added *group, rows []Row, operations []*operation) <-chan struct{} {
	added.checked = make(chan struct{})
	added.allocateOperations(len(rows))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range rows {
		row := &rows[index]
		isPlain := row.kind == payment.KindTransfer && !row.isLiquidity && row.returnDigest == ""
		if isPlain && q.unresolvedCount < MaxUnresolved && !q.reservations.hasSubjectOf(row) {
			operations[index] = q.addOperation(added, row, roleTransfer)
		}
	}
	added.element = q.groups.PushBack(added)
	return added.checked
}

// checkIndependentGroup is checkGroup that withdraws each operation which is neither a repeat nor ready to be signed.
func (t *Term) checkIndependentGroup(added *group) {
	rows := listRows(added.operations)
	histories, err := t.config.Reads.readHistories(t.config.Outbox, rows, added.attempt.Pin.Sequence)
	if err != nil {
		t.end(err)
		return
	}
	current := t.calendar.Load()
	for index, candidate := range added.operations {
		candidate.applyHistory(&histories[index], current)
		isSignable := candidate.mayExecute() && t.checkFieldsByLatestBlock(candidate) == nil
		if !isSignable || t.checkToken(&added.attempt, candidate.Row, &histories[index]) != nil {
			candidate.isKnown = candidate.holder != nil
			candidate.isWithdrawn = !candidate.isKnown
		}
	}
	// Submit reports the error or the refusal.
	isSealed := t.sealOperations(added.operations) == nil
	acceptedRows := rows[:0]
	for _, candidate := range added.operations {
		if isSealed && candidate.needsSealing() {
			acceptedRows = append(acceptedRows, candidate.Row)
		} else {
			candidate.isWithdrawn = !candidate.isKnown
		}
	}
	t.resends.endWaits(acceptedRows, wallclock.GetMonotonicTime())
	t.queue.acceptGroup(added)
}
