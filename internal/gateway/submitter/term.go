package submitter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// errPayerEnded means that a call must be repeated with the next payer. Its instructions may have executed.
var errPayerEnded = errors.New("the paying session has ended")

// payer is the member's paying session: a term of this gateway, or a peer.
type payer interface {
	getTermID() uint64
	submitInstructions(ctx context.Context, instructions []*instruction) ([]Outcome, error)
	// findPayments confirms with the cluster that the session is still paying before it reports StateAbsent, or a
	// record that may have expired. identifiers is not empty, and all are of one kind. No earlier call executes
	// a payment under an identifier in scope, unless that is reported pending.
	findPayments(ctx context.Context, identifiers []Identifier, scope fenceScope) ([]Outcome, error)
	findExpiringDuplicates(ctx context.Context, instructions []*instruction) ([]Outcome, error)
}

// term is the time from one claim of this gateway until its session fails or another gateway claims.
// Its queue ends with it, because the next payer may report a queued payment as absent.
type term struct {
	// credential authenticates the calls that other gateways forward.
	credential string
	// startTime is the origin of the clock in which standbys state deadlines.
	startTime time.Time
	outbox    *outgoingindex.Outbox
	reads     *readMonitor
	queue     *queue
	// ready is closed once the claim has succeeded and the outbox is complete.
	ready chan struct{}
	// lifetime ends with the term, and end ends it.
	lifetime context.Context
	end      context.CancelCauseFunc
	// generation is that of the latest claim of the term.
	generation atomic.Uint64
	// cutoff is a payment.Date. It is raised before the outbox drops a partition.
	cutoff            atomic.Uint32
	sinceConfirmation stopwatch
	// minDayLength is less than a business day, also one that a change of the time zone's offset shortens.
	minDayLength time.Duration
	// replyWait and outboxWait time the dispatcher's waits for the cluster and for the disk.
	replyWait, outboxWait stopwatch
}

func newTerm(ctx context.Context, credential string, opened *outgoingindex.Outbox, reads *readMonitor) *term {
	t := &term{credential: credential, outbox: opened, reads: reads, queue: newQueue(getTermID(credential)), ready: make(chan struct{})}
	t.startTime = t.queue.fences.startTime
	t.lifetime, t.end = context.WithCancelCause(ctx)
	return t
}

// waitForSignal returns nil once signal is closed, even if the term or ctx has ended too.
func (t *term) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	if isClosed(signal) {
		return nil
	}
	select {
	case <-signal:
		return nil
	case <-t.lifetime.Done():
		if isClosed(signal) {
			return nil
		}
		return errPayerEnded
	case <-ctx.Done():
		if err := cmp.Or(t.checkOutboxWait(), t.checkReadWait()); err != nil {
			return err
		}
		return fmt.Errorf("too few replicas have replied; %d instructions are waiting", t.queue.getUnresolvedCount())
	}
}

func (t *term) checkOutboxWait() error {
	if t.outboxWait.hasExceeded(stallThreshold) {
		return fmt.Errorf("a write to the outbox has not finished after %v", stallThreshold)
	}
	return nil
}

func (t *term) checkReadWait() error {
	if t.reads.getLongestWait() > stallThreshold {
		return fmt.Errorf("%w after %v", errReadUnfinished, stallThreshold)
	}
	return nil
}

// getLongestWait returns the age of the term's oldest wait for the cluster or for the disk, or 0.
func (t *term) getLongestWait() time.Duration {
	if !isClosed(t.ready) {
		return time.Since(t.startTime)
	}
	return max(t.replyWait.getElapsed(), t.outboxWait.getElapsed(), t.reads.getLongestWait())
}

func (t *term) findRecords(ctx context.Context, instructions []*instruction) ([]*outgoingindex.Record, error) {
	records, err := t.reads.findRecordsWithContext(ctx, t.outbox, instructions)
	if err != nil && !errors.Is(err, errReadUnfinished) {
		t.end(err)
		return nil, errPayerEnded
	}
	return records, err
}

func (t *term) submitInstructions(ctx context.Context, instructions []*instruction) ([]Outcome, error) {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, err
	}
	outcomes, err := t.executeInstructions(ctx, instructions)
	if !errors.Is(err, ErrOverloaded) {
		return outcomes, err
	}
	// Known outcomes need no room in the queue. A call that begins with a new payment is refused after
	// one lookup, so that refused calls leave the disk to the accepted ones.
	records, err := t.findRecords(ctx, instructions[:1])
	if err != nil || records[0] == nil {
		return nil, cmp.Or(err, ErrOverloaded)
	}
	if records, err = t.findRecords(ctx, instructions); err != nil {
		return nil, err
	}
	outcomes = make([]Outcome, len(instructions))
	for index, record := range records {
		if record != nil && !instructions[index].conflictsWithDated(record) {
			outcomes[index] = instructions[index].getOutcome(record, false, payment.Date(t.cutoff.Load()))
		}
	}
	return outcomes, completeOutcomes(ctx, outcomes, instructions, t.executeInstructions)
}

// executeInstructions reads the outbox before the dispatcher sees the call, so a known outcome never waits for the queue.
func (t *term) executeInstructions(ctx context.Context, instructions []*instruction) ([]Outcome, error) {
	originals := t.queue.returns.acquireOriginals(instructions)
	defer func() {
		for _, original := range originals {
			t.queue.returns.releasePayment(original)
		}
	}()
	if err := t.loadSums(ctx, originals); err != nil {
		return nil, err
	}
	origin := getOrigin(ctx)
	token, err := origin.selectToken(t.queue.fences.getToken(origin.arrivalTime))
	if err != nil {
		return nil, err
	}
	operations, added, err := t.queue.addGroup(instructions, token, origin.BusinessDay)
	if err != nil {
		return nil, err
	}
	if added.hasPayments {
		go t.checkGroup(added)
	}
	for _, current := range operations {
		if err := t.waitForSignal(ctx, current.done); err != nil {
			t.queue.abandonGroup(added)
			return nil, err
		}
	}
	outcomes := make([]Outcome, len(operations))
	for index, current := range operations {
		outcomes[index] = current.getOutcome(current.record, current.takeFirstReport(), payment.Date(t.cutoff.Load()))
	}
	return outcomes, nil
}

func listInstructions(operations []*operation) []*instruction {
	instructions := make([]*instruction, len(operations))
	for index, current := range operations {
		instructions[index] = current.instruction
	}
	return instructions
}

// readOutcomes reads the queue before the outbox, because payments move in that direction. A record in scope
// does not hide a pending payment, which executes if that record expires.
func (t *term) readOutcomes(ctx context.Context, identifiers []Identifier, scope fenceScope) ([]Outcome, error) {
	outcomes := t.queue.findPending(identifiers)
	records, err := t.findRecords(ctx, newLookups(identifiers))
	for index, record := range records {
		if record != nil && (outcomes[index].State != StatePending || !scope.includesRecord(record)) {
			outcomes[index] = Outcome{State: StateRepeated, Record: record}
		}
	}
	return outcomes, err
}

// readFencedOutcomes is readOutcomes that has fenced, before the read, each identifier in scope that is not pending.
func (t *term) readFencedOutcomes(ctx context.Context, identifiers []Identifier, scope fenceScope) ([]Outcome, error) {
	isFenced := make([]bool, len(identifiers))
	for {
		outcomes, err := t.readOutcomes(ctx, identifiers, scope)
		if err != nil {
			return nil, err
		}
		isFinal, isResendExpected := true, false
		for index, outcome := range outcomes {
			if outcome.State != StatePending && scope.includesRecord(outcome.Record) && !isFenced[index] {
				isFenced[index] = t.queue.tryFence(identifiers[index])
				isFinal, isResendExpected = false, isResendExpected || !isFenced[index]
			}
		}
		if isFinal {
			return outcomes, nil
		}
		if isResendExpected && wait.Sleep(ctx, pendingPollInterval) != nil {
			return nil, errors.New("the gateway is waiting for the resend of a call with this identifier")
		}
	}
}

func (t *term) findPayments(ctx context.Context, identifiers []Identifier, scope fenceScope) ([]Outcome, error) {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, err
	}
	outcomes, err := t.readFencedOutcomes(ctx, identifiers, scope)
	if err == nil && slices.ContainsFunc(outcomes, func(outcome Outcome) bool {
		return outcome.State == StateAbsent || outcome.Record != nil && t.mayHaveExpired(outcome.Record)
	}) {
		err = t.waitForConfirmation(ctx)
	}
	return outcomes, err
}

func (t *term) waitForConfirmation(ctx context.Context) error {
	confirmed, added := t.requestConfirmation()
	defer t.queue.abandonGroup(added)
	return t.waitForSignal(ctx, confirmed)
}

// requestConfirmation orders a read of the paying session ahead of the queue. The returned channel is
// closed if this term still holds it; otherwise the term ends.
func (t *term) requestConfirmation() (<-chan struct{}, *group) {
	read := newOperation(&instruction{data: payment.AppendReadPayer(nil), kind: payment.KindReadPayer})
	return read.done, t.queue.prependOperation(read)
}
