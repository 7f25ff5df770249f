package dispatch

import (
	"context"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// maxTransactionMatches suffices to show that a transaction ID is ambiguous.
const maxTransactionMatches = 2

// TransactionMatches describes the payments that a transaction ID names.
type TransactionMatches struct {
	// IsPending means that one of them is queued. Records is then empty.
	IsPending bool
	// Records has at least two elements if several have executed.
	Records []*outgoingindex.Record
}

// FindTransaction returns the payments that have transactionID as their ID or as their transaction ID, and that satisfy
// isSelected. Unless one of them is pending or has settled, no earlier request executes a further one.
func (t *Term) FindTransaction(ctx context.Context, transactionID string, isSelected func(*outgoingindex.Record) bool) (TransactionMatches, error) {
	subject := payment.Subject{Kind: payment.SubjectPaymentID, Text: transactionID}
	var matches TransactionMatches
	err := t.readFenced(ctx, subject, func() (isNegative bool, err error) {
		matches, err = t.peekTransaction(ctx, subject, isSelected)
		hasSettled := slices.ContainsFunc(matches.Records, func(record *outgoingindex.Record) bool {
			return decodeResult(record).Reason == payment.ReasonNone
		})
		return !matches.IsPending && !hasSettled, err
	})
	return matches, err
}

// peekTransaction waits while a queued row may be the repeat or the cancellation of a payment that has its outcome.
func (t *Term) peekTransaction(ctx context.Context, subject payment.Subject, isSelected func(*outgoingindex.Record) bool) (TransactionMatches, error) {
	for {
		matches, err := t.readTransaction(ctx, subject, isSelected)
		if err != nil || !matches.IsPending || len(matches.Records) == 0 {
			return matches, err
		}
		if wait.Sleep(ctx, PendingPollInterval) != nil {
			return TransactionMatches{}, ErrPending
		}
	}
}

// readTransaction reads the queue before the outbox, as readSubjects does. It may set both fields of its result.
func (t *Term) readTransaction(ctx context.Context, subject payment.Subject, isSelected func(*outgoingindex.Record) bool) (TransactionMatches, error) {
	outcomes, err := t.Peek(ctx, []payment.Subject{subject})
	if err != nil {
		return TransactionMatches{}, err
	}
	if outcomes[0].State == StatePending {
		return TransactionMatches{IsPending: true}, nil
	}
	isQueued := t.queue.hasTransaction(subject.Text)
	records, err := readDetached(ctx, t.config.Reads, func() ([]*outgoingindex.Record, error) {
		return t.config.Outbox.ListByTransactionID(t.lifetime, subject.Text, maxTransactionMatches, isSelected)
	})
	if holder := outcomes[0].Record; holder != nil && isSelected(holder) {
		records = append(records, holder)
	}
	return TransactionMatches{IsPending: isQueued, Records: records}, t.handleReadError(err)
}

func (q *queue) hasTransaction(transactionID string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.reservations.transactionCounts[transactionID] > 0
}
