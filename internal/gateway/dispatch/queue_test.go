package dispatch

import (
	"context"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newNamedRows returns a payment for each letter of paymentIDs.
func newNamedRows(t *testing.T, paymentIDs string) (rows []Row) {
	for id := range strings.SplitSeq(paymentIDs, "") {
		rows = append(rows, newPaymentRow(t, id, 1))
	}
	return rows
}

func takePaymentIDs(q *queue) (paymentIDs string) {
	operations, _ := q.takeRequest(true)
	for _, taken := range operations {
		paymentIDs += taken.subjects[0].Text
	}
	return paymentIDs
}

func acceptRows(t *testing.T, q *queue, rows []Row) []*operation {
	t.Helper()
	operations, added := addRows(t, q, rows)
	if added.hasSubjects {
		q.acceptGroup(added)
	}
	return operations
}

func requireBlocker(t *testing.T, q *queue, rows []Row) <-chan struct{} {
	t.Helper()
	previousCount := q.getUnresolvedCount()
	_, blocker, err := q.tryAddGroup(&group{}, rows, roleTransfer)
	require.NoError(t, err)
	require.Equal(t, blocker != nil && !wait.IsClosed(blocker), true)
	require.Equal(t, q.getUnresolvedCount(), previousCount)
	return blocker
}

func TestOnlyUnrelatedRequestsOvertakeOneThatIsReadingTheOutbox(t *testing.T) {
	q := newQueue()
	_, first := addRows(t, q, newNamedRows(t, "ab"))
	blocker := requireBlocker(t, q, newNamedRows(t, "bc"))
	acceptRows(t, q, newNamedRows(t, "d"))
	require.Equal(t, takePaymentIDs(q), "d")
	q.acceptGroup(first)
	require.Equal(t, wait.IsClosed(blocker), true)
	acceptRows(t, q, newNamedRows(t, "bc"))
	acceptRows(t, q, newNamedRows(t, "ce"))
	require.Equal(t, takePaymentIDs(q), "abce")
}

func TestWithdrawnGroupLeavesEarlierOperationsJoinable(t *testing.T) {
	q := newQueue()
	accepted := acceptRows(t, q, newNamedRows(t, "a"))
	_, stale := addRows(t, q, []Row{newPaymentRow(t, "a", 2), newPaymentRow(t, "b", 1)})
	q.withdrawGroup(stale, &StaleError{})
	require.Equal(t, acceptRows(t, q, newNamedRows(t, "a"))[0], accepted[0])
	require.Equal(t, takePaymentIDs(q), "a")
	q.resolveOperations(accepted)
	require.Equal(t, len(q.reservations.bySubject[payment.SubjectPaymentID])+len(q.reservations.displaced)+q.getUnresolvedCount(), 0)
}

func TestRetryOfRowsThatShareAnIDAddsNoBacklog(t *testing.T) {
	q := newQueue()
	var rows []Row
	for _, amount := range []int64{1, 2, 1, 3} {
		rows = append(rows, newPaymentRow(t, "p", amount))
	}
	first := acceptRows(t, q, rows)
	acceptRows(t, q, rows)
	require.Equal(t, q.getUnresolvedCount(), len(rows))
	q.resolveOperations(first)
	acceptRows(t, q, rows)
	require.Equal(t, q.getUnresolvedCount(), len(rows))
}

func TestRetryWaitsForThePendingRecordOfItsRefusal(t *testing.T) {
	q, rows := newQueue(), newNamedRows(t, "a")
	operations, added := addRows(t, q, rows)
	operations[0].reason = payment.ReasonFutureDate
	q.acceptGroup(added)
	blocker := requireBlocker(t, q, rows)
	require.Equal(t, q.listStatuses(rows[0].subjects)[0].isPending(), false)
	q.resolveOperations(operations)
	require.Equal(t, wait.IsClosed(blocker), true)
	require.Equal(t, acceptRows(t, q, rows)[0].mayExecute(), true)
}

func TestFullQueueRefusesOnlyARetryThatCannotJoin(t *testing.T) {
	q := newQueue()
	q.unresolvedCount = MaxUnresolved - 1
	for range 2 {
		acceptRows(t, q, newNamedRows(t, "a"))
	}
	_, _, err := q.tryAddGroup(&group{}, []Row{newPaymentRow(t, "a", 2)}, roleTransfer)
	require.ErrorIs(t, err, ErrOverloaded)
}

// A request that is reading the outbox may have missed the lookup's record, or may be about to be withdrawn.
func TestLookupWaitsForTheCheckOfARequestWithItsID(t *testing.T) {
	for _, expected := range []State{StatePending, StateAbsent} {
		term, rows := startTerm(t, nil), newNamedRows(t, "a")
		_, added := addRows(t, term.queue, rows)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := term.Lookup(ctx, rows[0].subjects[0], false)
		cancel()
		require.ErrorContains(t, err, "1 instructions are waiting")
		if expected == StatePending {
			term.queue.acceptGroup(added)
		} else {
			term.queue.withdrawGroup(added, &StaleError{})
		}
		outcome, err := term.Lookup(t.Context(), rows[0].subjects[0], false)
		require.NoError(t, err)
		require.Equal(t, outcome.State, expected)
	}
}

func TestLargestRefusalRecordFitsItsBound(t *testing.T) {
	refusal := payment.Refusal{Subject: payment.Subject{Text: strings.Repeat("\U00020000", 36)}, Reason: payment.ReasonDuplicateID, Date: 1}
	for _, version := range []uint8{4, payment.CancellationVersion} {
		encoded, err := payment.AppendRefusal(nil, refusal, version)
		require.NoError(t, err)
		require.Equal(t, len(encoded) <= maxRefusalSize, true)
	}
}

func TestOrderedGroupOvertakesOnlyAnUncheckedOne(t *testing.T) {
	q := newQueue()
	acceptOrdered := func(paymentIDs string) {
		_, added := addRows(t, q, newNamedRows(t, paymentIDs))
		added.isOrdered = true
		q.acceptGroup(added)
	}
	addRows(t, q, newNamedRows(t, "a"))
	acceptOrdered("b")
	require.Equal(t, takePaymentIDs(q), "b")
	blocked := acceptRows(t, q, newNamedRows(t, "c"))[0].group
	q.restoreOperations(nil, []*group{blocked})
	acceptOrdered("d")
	acceptRows(t, q, newNamedRows(t, "e"))
	require.Equal(t, takePaymentIDs(q), "e")
	q.unblockGroups()
	require.Equal(t, takePaymentIDs(q), "cd")
}
