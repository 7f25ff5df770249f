package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

// PendingPollInterval is the delay between two lookups of a pending payment.
const PendingPollInterval = 20 * time.Millisecond

// ErrPending means that a payment of an earlier request had no outcome in time.
var ErrPending = errors.New("an earlier request with the same ID is pending")

var errResendExpected = errors.New("the gateway is waiting for the resend of a request with this identifier")

// isPending reports whether an accepted request may still use up the subject.
func (s subjectStatus) isPending() bool { return s.hasTransfer || s.hasPlaceholder }

// readSubjects reads the queue before the outbox, because payments move in that direction. It waits for the check of a
// request that has one of the subjects, since a stale request must not be reported as pending.
func (t *Term) readSubjects(ctx context.Context, subjects []payment.Subject) ([]subjectStatus, []*outgoingindex.Record, error) {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, nil, err
	}
	statuses := t.queue.listStatuses(subjects)
	for index := range statuses {
		for statuses[index].checkSignal != nil {
			if err := t.waitForSignal(ctx, statuses[index].checkSignal); err != nil {
				return nil, nil, err
			}
			statuses[index] = t.queue.listStatuses(subjects[index : index+1])[0]
		}
	}
	holders, err := t.config.Reads.FindHolders(ctx, t.config.Outbox, subjects)
	return statuses, holders, t.handleReadError(err)
}

// Peek returns StateRepeated with the holder of each subject, StatePending or StateAbsent. It orders no record, so an
// earlier request may still execute a payment that it reports absent.
func (t *Term) Peek(ctx context.Context, subjects []payment.Subject) ([]Outcome, error) {
	statuses, holders, err := t.readSubjects(ctx, subjects)
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, len(subjects))
	for index, holder := range holders {
		if holder != nil {
			outcomes[index] = Outcome{State: StateRepeated, Record: holder}
		} else if statuses[index].isPending() {
			outcomes[index] = Outcome{State: StatePending, PendingID: statuses[index].pendingID}
		}
	}
	// A successor may have given the identifier of an expired payment to another.
	if slices.ContainsFunc(holders, t.mayHaveExpired) {
		return outcomes, t.Confirm(ctx)
	}
	return outcomes, nil
}

// mayHaveExpired reports whether enough days can have closed, since the term last read the calendar, to drop record.
func (t *Term) mayHaveExpired(record *outgoingindex.Record) bool {
	return record != nil && GetPartition(record) != 0 && GetPartition(record) <= t.getMaxExpiringDate(0)
}

// getMaxExpiringDate returns the latest date that can have left the duplicate window after delay. One day may have closed
// directly after the term last read the calendar.
func (t *Term) getMaxExpiringDate(delay time.Duration) payment.Date {
	current := t.calendar.Load()
	// A change of the time zone's offset shortens a business day.
	minDayLength := max(t.config.DayLength*5/6, 1)
	elapsedDays := int64((time.Since(current.readTime) + delay) / minDayLength)
	return payment.Date(min(int64(current.cutoff)+elapsedDays, int64(payment.CurrentDay)))
}

// Lookup is Peek for one subject. If isFencing is set, no earlier request executes a payment that it reports absent.
func (t *Term) Lookup(ctx context.Context, subject payment.Subject, isFencing bool) (Outcome, error) {
	var outcomes []Outcome
	err := t.readFenced(ctx, subject, func() (isNegative bool, err error) {
		outcomes, err = t.Peek(ctx, []payment.Subject{subject})
		return isFencing && err == nil && outcomes[0].State == StateAbsent, err
	})
	if err != nil {
		return Outcome{}, err
	}
	return outcomes[0], nil
}

// readFenced calls read until its result is not negative, or follows a lookup record of subject.
func (t *Term) readFenced(ctx context.Context, subject payment.Subject, read func() (isNegative bool, err error)) error {
	isRecorded := false
	for {
		isNegative, err := read()
		switch {
		case err != nil || !isNegative || isRecorded:
			return err
		case t.resends.isResendExpected(subject, wallclock.GetMonotonicTime()):
			if wait.Sleep(ctx, PendingPollInterval) != nil {
				return errResendExpected
			}
		default:
			if err := t.orderLookupRecords(ctx, []payment.Subject{subject}); err != nil {
				return err
			}
			isRecorded = true
		}
	}
}

// FindHolders returns the record that has used up each subject, or nil. It waits for the outcome of a queued transfer.
func (t *Term) FindHolders(ctx context.Context, subjects []payment.Subject) ([]*outgoingindex.Record, error) {
	return t.waitForHolders(ctx, subjects, func(status subjectStatus) bool { return status.hasTransfer })
}

// FenceSubjects is FindHolders after which no earlier request executes a payment under one of subjects.
func (t *Term) FenceSubjects(ctx context.Context, subjects []payment.Subject) ([]*outgoingindex.Record, error) {
	if err := t.orderLookupRecords(ctx, subjects); err != nil {
		return nil, err
	}
	return t.waitForHolders(ctx, subjects, subjectStatus.isPending)
}

// waitForHolders returns the holder of each subject as of an instant at which it did not satisfy isPending.
func (t *Term) waitForHolders(ctx context.Context, subjects []payment.Subject, isPending func(subjectStatus) bool) ([]*outgoingindex.Record, error) {
	statuses, holders, err := t.readSubjects(ctx, subjects)
	if err != nil {
		return nil, err
	}
	for index := range subjects {
		for isPending(statuses[index]) {
			status, holder, err := t.readSubjects(ctx, subjects[index:index+1])
			if err != nil {
				return nil, errors.Join(ErrPending, err)
			}
			statuses[index] = status[0]
			holders[index] = holder[0]
			if t.lifetime.Err() != nil {
				return nil, ErrTermEnded
			}
			if isPending(status[0]) && wait.Sleep(ctx, PendingPollInterval) != nil {
				return nil, ErrPending
			}
		}
		holders[index], err = t.config.Reads.openRecord(holders[index])
		if err != nil {
			return nil, err
		}
	}
	return holders, nil
}
