package acceptance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// pollInterval separates the queries for decisions while a payment waits and the feed is silent.
	pollInterval = 5 * time.Millisecond
	// feedSilence is the time without a page from which the feed is silent.
	feedSilence = 200 * time.Millisecond
	// scanInterval separates the searches for waiting payments whose deadlines have passed. Unless the feed is silent, it
	// also separates the queries for decisions, and the outcome records.
	scanInterval = 50 * time.Millisecond
	// uncheckedScanCount scans pass before the outbox is searched for the outcome of a payment that has just been reserved.
	uncheckedScanCount = 10
	// maxEarlyOutcomes bounds each generation of collector.earlyOutcomes.
	maxEarlyOutcomes = 1 << 14
	// confirmationInterval separates the ordered reads of a term while a payment waits.
	confirmationInterval = 500 * time.Millisecond
)

var (
	errUndecided   = errors.New("the amount is reserved, and the payee has not decided")
	errNotReserved = errors.New("the amount is no longer reserved, and the payment has no recorded outcome; the ledger refunds an overdue payment whose date has left the duplicate window")
)

// collector records the final outcomes of the reserved payments that calls of one term have asked for.
type collector struct {
	*Service
	term *dispatch.Term
	// additions signals that waiters has grown.
	additions chan struct{}

	mutex   sync.Mutex
	waiters map[payment.Position]*waiter
	// unchecked holds the waiters whose outcomes have not been searched in the outbox.
	unchecked []*waiter
	// unrecorded holds the reservations whose outcomes the feed has reported, until their records are ordered.
	unrecorded []payment.Position
	// earlyOutcomes and olderEarlyOutcomes hold the latest outcomes of the feed that have had no waiter.
	earlyOutcomes, olderEarlyOutcomes map[payment.Position]*feedOutcome
}

// waiter is a reserved payment. It stays after its calls have ended until its outcome is recorded, so that it is released in time.
type waiter struct {
	reserved *outgoingindex.Record
	deadline payment.Deadline
	// isOrdering means that its release or its outcome record is in flight.
	isOrdering bool
	// isNotReserved means that the ledger has no reservation to record, so that only the outbox can hold an outcome.
	isNotReserved bool
	// isFirstReport means that its outcome is due to one call as dispatch.StateExecuted.
	isFirstReport bool
	// scansUntilCheck reaches 0 when a new payment enters collector.unchecked.
	scansUntilCheck int
	subscribers     []subscriber
	// final is set if the feed or a query has found the outcome before it is recorded.
	final *outgoingindex.Record
}

// subscriber is the outcome at index of one call of WaitForEach. The capacity of notifications suffices for all of that call.
type subscriber struct {
	notifications chan<- notification
	index         int
}

type notification struct {
	index   int
	outcome *dispatch.Outcome
	// err is set if outcome is nil.
	err error
}

// WaitForEach calls report once for each of outcomes, which term has returned, that is reserved, on the calling goroutine,
// as soon as it has the final outcome or an error. Every error satisfies dispatch.IsOutcomeUnknown.
func (s *Service) WaitForEach(ctx context.Context, term *dispatch.Term, outcomes []dispatch.Outcome, report func(index int, final *dispatch.Outcome, err error)) {
	c := s.getCollector(term)
	notifications := make(chan notification, len(outcomes))
	remaining := c.addSubscribers(outcomes, notifications)
	deliver := func(received notification) {
		delete(remaining, received.index)
		report(received.index, received.outcome, received.err)
	}
	var failure error
	for len(remaining) > 0 && failure == nil {
		select {
		case received := <-notifications:
			deliver(received)
		case <-term.GetLifetime().Done():
			failure = dispatch.ErrTermEnded
		case <-ctx.Done():
			failure = errUndecided
		}
	}
	c.removeSubscribers(remaining, notifications)
	for len(notifications) > 0 {
		deliver(<-notifications)
	}
	for index := range remaining {
		report(index, nil, dispatch.MarkUnknown(failure))
	}
}

func (s *Service) getCollector(term *dispatch.Term) *collector {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.collector != nil && s.collector.term == term {
		return s.collector
	}
	created := &collector{Service: s, term: term, additions: make(chan struct{}, 1), waiters: map[payment.Position]*waiter{}}
	// A late call of an ended term must not displace the collector of its successor.
	if term.GetLifetime().Err() == nil {
		s.collector = created
		go created.runUntilTermEnds(term.GetLifetime())
		startTask(term.GetLifetime(), func() { created.confirmTermWhileWaiting(term.GetLifetime()) })
	}
	return created
}

// addSubscribers returns the waiter of each index of outcomes that is reserved.
func (c *collector) addSubscribers(outcomes []dispatch.Outcome, notifications chan<- notification) map[int]*waiter {
	subscribed := make(map[int]*waiter, len(outcomes))
	instruction := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(instruction)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range outcomes {
		record := outcomes[index].Record
		if !record.IsReserved() {
			continue
		}
		current := c.waiters[record.GetPosition()]
		if current == nil {
			_ = instruction.Decode(record.Instruction) // The ledger has reserved it.
			current = &waiter{reserved: new(*record), deadline: instruction.ExpiresAt}
			c.waiters[record.GetPosition()] = current
			if outcomes[index].State == dispatch.StateExecuted {
				current.scansUntilCheck = uncheckedScanCount
			} else {
				c.unchecked = append(c.unchecked, current)
			}
			if early := cmp.Or(c.earlyOutcomes[record.GetPosition()], c.olderEarlyOutcomes[record.GetPosition()]); early != nil {
				c.applyFeedOutcome(current, early)
			}
		}
		current.isFirstReport = current.isFirstReport || outcomes[index].State == dispatch.StateExecuted
		current.subscribers = append(current.subscribers, subscriber{notifications, index})
		subscribed[index] = current
		if current.final != nil {
			current.notifySubscribers(current.final)
		}
	}
	c.feed.markUsed()
	wait.Notify(c.additions)
	return subscribed
}

// applyFeedOutcomes responds to the calls that wait for outcomes. A decision that f+1 replicas have executed is final.
func (c *collector) applyFeedOutcomes(outcomes []feedOutcome) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range outcomes {
		outcome := &outcomes[index]
		if current := c.waiters[outcome.reservation]; current != nil {
			c.applyFeedOutcome(current, outcome)
			continue
		}
		if c.earlyOutcomes == nil || len(c.earlyOutcomes) == maxEarlyOutcomes {
			c.olderEarlyOutcomes = c.earlyOutcomes
			c.earlyOutcomes = map[payment.Position]*feedOutcome{}
		}
		c.earlyOutcomes[outcome.reservation] = new(*outcome)
	}
}

// applyFeedOutcome needs the mutex.
func (c *collector) applyFeedOutcome(decided *waiter, outcome *feedOutcome) {
	result := payment.Result{Reason: outcome.reason, CreditorMember: outcome.creditorMember, Decided: outcome.decided}
	decided.final = outgoingindex.NewFinalRecord(decided.reserved, &result, c.config.Member)
	decided.notifySubscribers(decided.final)
	if !decided.isOrdering {
		decided.isOrdering = true
		c.unrecorded = append(c.unrecorded, outcome.reservation)
	}
}

// startFeedRecords records the outcomes that the feed has reported.
func (c *collector) startFeedRecords(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if unrecorded := c.unrecorded; len(unrecorded) > 0 {
		c.unrecorded = nil
		startTask(ctx, func() { _, _ = c.recordOutcomes(ctx, unrecorded) })
	}
}

// omitOrdering removes the reservations whose outcome records the collector is about to order, or has in flight.
func (c *collector) omitOrdering(reservations []payment.Position) []payment.Position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(reservations, func(position payment.Position) bool {
		return c.waiters[position] != nil && c.waiters[position].isOrdering
	})
}

func (c *collector) removeSubscribers(subscribed map[int]*waiter, notifications chan<- notification) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, current := range subscribed {
		current.subscribers = slices.DeleteFunc(current.subscribers, func(other subscriber) bool { return other.notifications == notifications })
	}
}

// finishWaiter gives final to the subscribers of finished, unless that has ended. If final is nil, they get errNotReserved.
// The caller holds the mutex.
func (c *collector) finishWaiter(finished *waiter, final *outgoingindex.Record) {
	if c.waiters[finished.reserved.GetPosition()] != finished {
		return
	}
	delete(c.waiters, finished.reserved.GetPosition())
	finished.notifySubscribers(final)
}

// notifySubscribers also removes them. The caller holds the collector's mutex.
func (w *waiter) notifySubscribers(final *outgoingindex.Record) {
	for _, current := range w.subscribers {
		if final == nil {
			current.notifications <- notification{index: current.index, err: dispatch.MarkUnknown(errNotReserved)}
			continue
		}
		outcome := &dispatch.Outcome{State: dispatch.StateRepeated, Record: final}
		if w.isFirstReport {
			outcome.State = dispatch.StateExecuted
			w.isFirstReport = false
		}
		current.notifications <- notification{index: current.index, outcome: outcome}
	}
	w.subscribers = nil
}

// runUntilTermEnds starts run again after a panic.
func (c *collector) runUntilTermEnds(ctx context.Context) {
	for ctx.Err() == nil {
		_ = recovery.Run(ctx, func() { c.run(ctx) }) // It has logged the cause.
	}
}

// confirmTermWhileWaiting orders reads through the term while there is a waiter. A standby takes over only if a request of
// the term stalls, and the polls for decisions are none: they also succeed at a replica that is cut off.
func (c *collector) confirmTermWhileWaiting(ctx context.Context) {
	for wait.Sleep(ctx, confirmationInterval) == nil {
		if c.hasWaiters() {
			_ = c.term.Confirm(ctx) // It fails only once the term has ended.
		}
	}
}

func (c *collector) hasWaiters() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.waiters) > 0
}

// startTask runs task in the background. After a panic, the sweeps end its reservations.
func startTask(ctx context.Context, task func()) {
	go func() { _ = recovery.Run(ctx, task) }()
}

// run polls for the decisions that the feed misses, while there is a waiter. A replica that hides them delays an outcome
// only until the next sweep.
func (c *collector) run(ctx context.Context) {
	decided := payment.ReservationQuery{List: payment.ListDecided}
	var lastScan time.Time
	for wait.Sleep(ctx, c.getPollInterval()) == nil {
		if !c.checkOutbox() {
			select {
			case <-c.additions:
			case <-ctx.Done():
			}
			decided.Cursor = payment.Position{}
			continue
		}
		c.startFeedRecords(ctx)
		if now := time.Now(); now.Sub(lastScan) >= scanInterval {
			lastScan = now
			c.scanWaiters(ctx, now)
		}
		if page, err := c.queryPage(ctx, decided); err == nil {
			decided.Cursor = page.Cursor
			// The member's own replica is ahead of the confirmations, so the feed gets the time to report these too.
			if c.getPollInterval() == pollInterval {
				c.startRecords(ctx, page.Reservations)
			} else {
				time.AfterFunc(scanInterval, func() { c.startRecords(ctx, page.Reservations) })
			}
		}
	}
}

func (c *collector) getPollInterval() time.Duration {
	if silence, _ := c.feed.getIdleTimes(); silence < feedSilence {
		return scanInterval
	}
	return pollInterval
}

// checkOutbox finishes the unchecked waiters whose outcomes are already recorded, or never will be.
func (c *collector) checkOutbox() (hasWaiters bool) {
	c.mutex.Lock()
	unchecked := c.unchecked
	c.unchecked = nil
	// The absence of an outcome is final only if the outbox is read after the ledger's refusal.
	isAbsenceFinal := make([]bool, len(unchecked))
	for index, current := range unchecked {
		isAbsenceFinal[index] = current.isNotReserved
	}
	c.mutex.Unlock()
	records := make([]*outgoingindex.Record, len(unchecked))
	pointers := make([]**outgoingindex.Record, len(unchecked))
	for index, current := range unchecked {
		records[index] = current.reserved
		pointers[index] = &records[index]
	}
	if c.term.ApplyOutcomes(pointers) != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, record := range records {
		if !record.IsReserved() {
			c.finishWaiter(unchecked[index], record)
		} else if isAbsenceFinal[index] {
			c.finishWaiter(unchecked[index], nil)
		}
	}
	return len(c.waiters) > 0
}

// startRecords records the outcomes of those of decided that have a waiter.
func (c *collector) startRecords(ctx context.Context, decided []payment.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	decided = slices.DeleteFunc(decided, func(position payment.Position) bool {
		current := c.waiters[position]
		if current == nil || current.isOrdering {
			return true
		}
		current.isOrdering = true
		return false
	})
	if len(decided) == 0 {
		return
	}
	startTask(ctx, func() {
		queryContext, cancel := context.WithCancel(ctx)
		defer cancel()
		startTask(ctx, func() { c.queryOutcomes(queryContext, decided[:min(len(decided), payment.MaxOutcomeQueryCount)]) })
		_, _ = c.recordOutcomes(ctx, decided)
	})
}

// queryOutcomes spares the calls the commit of their outcome records. A decision that a correct replica has executed is final.
func (c *collector) queryOutcomes(ctx context.Context, reservations []payment.Position) {
	response, _ := c.config.Reader.QueryAgreedAnswer(ctx, payment.AppendOutcomeQuery(nil, reservations))
	results, _ := payment.DecodeQueriedOutcomes(response, len(reservations)) // After a failure, the calls wait for the records.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range results {
		if current := c.waiters[reservations[index]]; current != nil && results[index].Decided.Execution.Sequence != 0 {
			current.final = outgoingindex.NewFinalRecord(current.reserved, &results[index], c.config.Member)
			current.notifySubscribers(current.final)
		}
	}
}

// FindOutcome returns the final record of reserved, which term has returned, or else reserved. With isOrdered it finds every
// outcome that any gateway has reported before, and otherwise those of term.
func (s *Service) FindOutcome(ctx context.Context, term *dispatch.Term, reserved *outgoingindex.Record, isOrdered bool) (*outgoingindex.Record, error) {
	c := s.getCollector(term)
	c.mutex.Lock()
	var final *outgoingindex.Record
	if current := c.waiters[reserved.GetPosition()]; current != nil {
		final = current.final
	}
	c.mutex.Unlock()
	if final != nil {
		return final, nil
	}
	if isOrdered {
		if _, err := c.recordOutcomes(ctx, []payment.Position{reserved.GetPosition()}); err != nil {
			return nil, err
		}
	}
	err := term.ApplyOutcomes([]**outgoingindex.Record{&reserved})
	return reserved, err
}

// scanWaiters releases the waiters whose deadlines are before now, and then records their outcomes. It also counts scansUntilCheck.
func (c *collector) scanWaiters(ctx context.Context, now time.Time) {
	var releases []payment.Decision
	var positions []payment.Position
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, current := range c.waiters {
		if current.scansUntilCheck--; current.scansUntilCheck == 0 {
			c.unchecked = append(c.unchecked, current)
		}
		if !current.isOrdering && !current.isNotReserved && current.deadline.HasPassed(now) {
			current.isOrdering = true
			releases = append(releases, payment.Decision{Reservation: position, Verdict: payment.VerdictRelease, Transfer: current.reserved.Instruction})
			positions = append(positions, position)
		}
	}
	if len(releases) == 0 {
		return
	}
	startTask(ctx, func() {
		_, _ = c.submitDecisions(ctx, releases) // After a failure the record is refused, and the release is repeated.
		_, _ = c.recordOutcomes(ctx, positions)
	})
}

// recordOutcomes returns the number of reservations whose outcomes it has recorded. It fails only once the term or ctx has ended.
func (c *collector) recordOutcomes(ctx context.Context, reservations []payment.Position) (recordedCount int, _ error) {
	results, err := c.term.RecordOutcomes(ctx, reservations)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range results {
		isRecorded := results[index].IsRecorded()
		if isRecorded {
			recordedCount++
		}
		current := c.waiters[reservations[index]]
		switch {
		case current == nil:
		case isRecorded:
			c.finishWaiter(current, outgoingindex.NewFinalRecord(current.reserved, &results[index], c.config.Member))
		default:
			current.isOrdering = false
			current.isNotReserved = current.isNotReserved || results[index].Reason == payment.ReasonNotReserved
			c.unchecked = append(c.unchecked, current)
		}
	}
	return recordedCount, err
}
