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
	all := make([]int, len(rows))
	for index := range all {
		all[index] = index
	}
	submission := independentSubmission{Term: t, rows: rows, attempt: attempt, report: report}
	isPaying := wait.IsClosed(t.ready) && t.lifetime.Err() == nil
	if !isPaying || t.findInheritedHolders(ctx, rows, false) != nil || !t.tryRefuseMisreadRepeats(ctx, rows) {
		for index := range rows {
			report(index, nil, ErrSubmitAlone)
		}
		return
	}
	first := submission.startPart(ctx, all, t.sealKnownOperations)
	// An unknown creditor may need an ordered read, for which the other payments must not wait.
	deferred := submission.reportChecked(ctx, first)
	if len(deferred) == 0 {
		submission.reportExecuted(ctx, first)
		return
	}
	second := submission.startPart(ctx, deferred, t.sealOperations)
	submission.reportExecuted(ctx, first)
	submission.reportChecked(ctx, second)
	submission.reportExecuted(ctx, second)
}

// independentSubmission is one call of SubmitEach.
type independentSubmission struct {
	*Term
	rows    []Row
	attempt *Attempt
	report  func(index int, outcome *Outcome, err error)
	// outcome is the argument of report.
	outcome Outcome
}

// independentPart is a group of the rows of an independentSubmission.
type independentPart struct {
	added   *group
	indexes []int
	// operations has an element for each of indexes. It is nil if the row has not been queued, or has been reported.
	operations []*operation
}

// startPart queues the rows at indexes, and starts their check.
func (s *independentSubmission) startPart(ctx context.Context, indexes []int, seal func([]*operation) error) *independentPart {
	part := &independentPart{added: newGroup(s.attempt), indexes: indexes, operations: make([]*operation, len(indexes))}
	part.added.checked = make(chan struct{})
	if s.attempt.VerifyCaller(ctx) != nil {
		close(part.added.checked)
		return part
	}
	s.queue.addIndependentGroup(part, s.rows)
	go s.runTask(func() { s.checkIndependentGroup(part.added, seal) })
	return part
}

// reportChecked waits for the check of part, and reports the rows that will not be signed, except those that it returns.
func (s *independentSubmission) reportChecked(ctx context.Context, part *independentPart) (deferredIndexes []int) {
	err := s.waitForSignal(ctx, part.added.checked)
	for offset, current := range part.operations {
		index := part.indexes[offset]
		switch {
		case current != nil && err != nil:
			s.report(index, nil, MarkUnknown(err))
		case current != nil && current.isDeferred:
			deferredIndexes = append(deferredIndexes, index)
		case current == nil || current.isWithdrawn:
			s.report(index, nil, ErrSubmitAlone)
		case current.isKnown:
			s.outcome = current.takeOutcome(part.added)
			s.report(index, &s.outcome, nil)
		default:
			continue
		}
		part.operations[offset] = nil
	}
	return deferredIndexes
}

// reportExecuted reports the rows that reportChecked has left.
func (s *independentSubmission) reportExecuted(ctx context.Context, part *independentPart) {
	err := s.waitForOperations(ctx, part.operations)
	for offset, current := range part.operations {
		if current == nil {
			continue
		}
		index := part.indexes[offset]
		if err != nil && s.queue.getUnfinishedSignal(part.operations[offset:offset+1]) != nil {
			s.report(index, nil, MarkUnknown(err))
			continue
		}
		s.outcome = current.takeOutcome(part.added)
		if s.outcome.State == StateRefused && !s.outcome.isPermanent {
			s.report(index, nil, ErrSubmitAlone)
		} else {
			s.report(index, &s.outcome, nil)
		}
	}
}

// addIndependentGroup sets the operation of each row of part that is a plain payment, fits the queue and shares no subject
// with another operation.
func (q *queue) addIndependentGroup(part *independentPart, rows []Row) {
	added := part.added
	added.allocateOperations(len(part.indexes))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for offset, index := range part.indexes {
		row := &rows[index]
		isPlain := row.kind == payment.KindTransfer && !row.isLiquidity && row.returnDigest == ""
		if isPlain && q.unresolvedCount < MaxUnresolved && !q.reservations.hasSubjectOf(row) {
			part.operations[offset] = q.addOperation(added, row, roleTransfer)
		}
	}
	added.element = q.groups.PushBack(added)
}

// checkIndependentGroup is checkGroup that withdraws each operation which is neither a repeat nor ready to be signed.
func (t *Term) checkIndependentGroup(added *group, seal func([]*operation) error) {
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
	isSealed := seal(added.operations) == nil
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
