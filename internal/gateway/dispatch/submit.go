package dispatch

import (
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/payment"
)

// Submit executes rows in order and returns their outcomes. It may modify rows, and keeps them. After an error, no row
// has executed unless IsOutcomeUnknown. With IsolationStop, only the first rows may have outcomes.
func (t *Term) Submit(ctx context.Context, rows []Row, attempt *Attempt) ([]Outcome, error) {
	if attempt.isBatch() {
		NumberRows(rows)
	}
	outcomes, err := t.SubmitSegment(ctx, rows, attempt)
	if err == nil && !attempt.IsCancellation && hasOutdatedLayout(rows, outcomes) {
		outcomes, err = t.SubmitSegment(ctx, rows, attempt)
	}
	if err != nil {
		return nil, err
	}
	if err := t.FinalizeRefusals(ctx, rows, outcomes); err != nil {
		return nil, MarkUnknown(err)
	}
	return outcomes, MarkUnknown(t.findOutcomesOfOtherAgents(ctx, rows, outcomes))
}

// SubmitSegment is Submit whose refusals may not be reported before FinalizeRefusals.
func (t *Term) SubmitSegment(ctx context.Context, rows []Row, attempt *Attempt) ([]Outcome, error) {
	execute := t.executeUnknownRows
	if attempt.IsCancellation {
		execute = t.cancelRows
	}
	outcomes, err := execute(ctx, rows, attempt)
	if stale, isStale := errors.AsType[*StaleError](err); isStale && attempt.NeedsPin {
		return nil, t.issuePin(ctx, stale)
	}
	t.recordReservedOrigins(ctx, rows, outcomes, attempt)
	return outcomes, markUnlessRefused(err)
}

// Read orders instructions that change nothing.
func (t *Term) Read(ctx context.Context, attempt *Attempt, instructions ...[]byte) ([]Outcome, error) {
	return t.executeRows(ctx, NewRows(instructions...), attempt)
}

func (t *Term) cancelRows(ctx context.Context, rows []Row, attempt *Attempt) ([]Outcome, error) {
	version := uint8(t.config.GetVersion())
	for index := range rows {
		row := &rows[index]
		row.isCancellation = true
		row.returnTerms = nil
		if row.data != nil {
			row.data, _ = payment.AppendCancellation(nil, row.data, version) // The row is a valid transfer.
		}
	}
	outcomes, err := t.executeUnknownRows(ctx, rows, attempt)
	if version < payment.CancellationVersion && slices.ContainsFunc(outcomes, func(outcome Outcome) bool { return outcome.isLedgerRefusal }) {
		return nil, ErrCancellationUndecided
	}
	return outcomes, err
}

// ChangeStatus executes the encoded status change of an account after a record that makes earlier requests for that
// account stale. Its errors are those of Submit.
func (t *Term) ChangeStatus(ctx context.Context, instruction []byte, attempt *Attempt) (Outcome, error) {
	var decoded payment.Instruction
	if err := decoded.Decode(instruction); err != nil {
		return Outcome{}, err
	}
	// The ledger would refuse a record with an outdated day, and still execute the change.
	if err := t.Confirm(ctx); err != nil {
		return Outcome{}, err
	}
	account := payment.Subject{Kind: payment.SubjectAccount, Text: payment.NormalizeAccountID(string(decoded.Account))}
	record := newRecordRow(t.encodeRefusal(payment.Refusal{Subject: account, Date: payment.CurrentDay}))
	record.subjects = []payment.Subject{account}
	outcomes, err := t.Submit(ctx, []Row{record, NewRow(instruction)}, attempt)
	if err != nil {
		return Outcome{}, err
	}
	return outcomes[1], nil
}

// executeUnknownRows is executeRows, except that known outcomes need no capacity in the queue.
func (t *Term) executeUnknownRows(ctx context.Context, rows []Row, attempt *Attempt) ([]Outcome, error) {
	outcomes, err := t.executeRows(ctx, rows, attempt)
	if !errors.Is(err, ErrOverloaded) || attempt.Isolation == IsolationStop {
		return outcomes, err
	}
	// A request that begins with a new payment is refused after one lookup, so that it leaves the disk to the accepted ones.
	var histories []rowHistory
	for _, rowCount := range []int{1, len(rows)} {
		histories, err = t.config.Reads.readHistoriesWithContext(ctx, t.config.Outbox, listPointers(rows[:rowCount]))
		if err != nil {
			return nil, t.handleReadError(err)
		}
		if histories[0].holder == nil {
			return nil, ErrOverloaded
		}
	}
	outcomes = make([]Outcome, len(rows))
	var unknownIndexes []int
	var unknownRows []Row
	for index, history := range histories {
		candidate := operation{Row: &rows[index], group: &group{}}
		candidate.applyHistory(&history, t.calendar.Load())
		if !candidate.needsSignature() {
			outcomes[index] = candidate.takeOutcome(nil)
		} else {
			unknownIndexes = append(unknownIndexes, index)
			unknownRows = append(unknownRows, rows[index])
		}
	}
	executed, err := t.executeRows(ctx, unknownRows, attempt)
	for offset, outcome := range executed {
		outcomes[unknownIndexes[offset]] = outcome
	}
	return outcomes, err
}

// executeRows reads the outbox before the dispatcher sees the request, so a known outcome never waits for the queue.
func (t *Term) executeRows(ctx context.Context, rows []Row, attempt *Attempt) ([]Outcome, error) {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, err
	}
	if err := t.findInheritedHolders(ctx, rows, true); err != nil {
		return nil, err
	}
	if err := t.refuseMisreadRepeats(ctx, rows); err != nil {
		return nil, err
	}
	originals := t.queue.returns.acquireOriginals(rows)
	defer func() {
		for _, original := range originals {
			t.queue.returns.releasePayment(original)
		}
	}()
	if err := t.loadSums(ctx, originals); err != nil {
		return nil, err
	}
	operations, added, err := t.addGroup(ctx, rows, attempt, roleTransfer)
	if err != nil {
		return nil, err
	}
	if added.hasSubjects {
		go t.runTask(func() { t.checkGroup(added, operations) })
	}
	if err := t.waitForGroup(ctx, added, operations, attempt.OnAccepted); err != nil {
		t.queue.abandonGroup(added)
		attempt.FirstReports.addFinished(t.queue, operations, added)
		return nil, err
	}
	operations = operations[:len(operations)-added.omittedRowCount]
	outcomes := make([]Outcome, len(operations))
	for index, current := range operations {
		outcomes[index] = current.takeOutcome(added)
	}
	return outcomes, nil
}

// addGroup repeats queue.tryAddGroup until nothing blocks it.
func (t *Term) addGroup(ctx context.Context, rows []Row, attempt *Attempt, newRole role) ([]*operation, *group, error) {
	added := newGroup(attempt)
	if added.isOrdered {
		added.checked = make(chan struct{})
	}
	for t.lifetime.Err() == nil {
		if err := attempt.VerifyCaller(ctx); err != nil {
			return nil, nil, err
		}
		operations, blocker, err := t.queue.tryAddGroup(added, rows, newRole)
		if blocker == nil {
			return operations, added, err
		}
		if err := t.waitForSignal(ctx, blocker); err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, ErrTermEnded
}

// waitForGroup returns once operations, those of the request of added, are finished, or added has been withdrawn.
func (t *Term) waitForGroup(ctx context.Context, added *group, operations []*operation, onAccepted func()) error {
	var err error
	firstNew := slices.IndexFunc(operations, func(current *operation) bool { return current.group == added })
	switch {
	case added.isOrdered:
		err = t.waitForSignal(ctx, added.checked)
	case firstNew >= 0 && slices.ContainsFunc(operations, func(current *operation) bool { return current.group != added }):
		// A withdrawal must not wait for the operations of other requests.
		err = t.waitForOperations(ctx, operations[firstNew:firstNew+1])
	default:
		err = t.waitForOperations(ctx, operations)
	}
	if err != nil {
		return err
	}
	if added.failure != nil {
		return added.failure
	}
	if onAccepted != nil && !added.mayFail {
		onAccepted()
	}
	return t.waitForOperations(ctx, operations[:len(operations)-added.omittedRowCount])
}

// waitForOperations returns once each of operations is nil or finished.
func (t *Term) waitForOperations(ctx context.Context, operations []*operation) error {
	for {
		signal := t.queue.getUnfinishedSignal(operations)
		if signal == nil {
			return nil
		}
		// The end of the term directly precedes its last outcomes.
		if err := t.waitForSignal(ctx, signal); err != nil && t.queue.getUnfinishedSignal(operations) != nil {
			return err
		}
	}
}
