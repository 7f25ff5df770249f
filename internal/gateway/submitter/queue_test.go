package submitter

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestOnlyUnrelatedCallsOvertakeOneThatIsReadingTheOutbox(t *testing.T) {
	q := newQueue(1)
	addPayments := func(paymentIDs ...string) (releaseGroup func()) {
		var instructions []*instruction
		for _, id := range paymentIDs {
			instructions = append(instructions, &instruction{data: []byte(id), identifiers: []Identifier{{Text: id}}})
		}
		_, added, err := q.addGroup(instructions, q.fences.getToken(time.Now()), 0)
		require.NoError(t, err)
		return func() { q.releaseGroup(added, make([]*outgoingindex.Record, len(added.operations))) }
	}
	takePayments := func() (paymentIDs string) {
		operations, _ := q.takeRequest(true)
		for _, taken := range operations {
			paymentIDs += string(taken.data)
		}
		return paymentIDs
	}
	releaseFirst := addPayments("a", "b")
	addPayments("b", "c")()
	addPayments("d")()
	addPayments("c", "e")()
	require.Equal(t, takePayments(), "d")
	releaseFirst()
	require.Equal(t, takePayments(), "abce")
}

func TestRetryOfRowsThatShareAnIDAddsNoBacklog(t *testing.T) {
	q := newQueue(1)
	var rows []*instruction
	for _, content := range []string{"a", "b", "a", "c"} {
		rows = append(rows, &instruction{data: []byte(content), identifiers: []Identifier{{Text: "p"}}})
	}
	_, first, err := q.addGroup(rows, q.fences.getToken(time.Now()), 0)
	require.NoError(t, err)
	_, _, err = q.addGroup(rows, q.fences.getToken(time.Now()), 0)
	require.NoError(t, err)
	require.Equal(t, q.getUnresolvedCount(), len(rows))
	q.resolveOperations(first.operations)
	_, _, err = q.addGroup(rows, q.fences.getToken(time.Now()), 0)
	require.NoError(t, err)
	require.Equal(t, q.getUnresolvedCount(), len(rows))
}

func TestRetriesWithAlternatingBusinessDaysAddBoundedBacklog(t *testing.T) {
	const date = 10
	q, rows := newQueue(1), []*instruction{{data: []byte("a"), date: date, identifiers: []Identifier{{Text: "p"}}}}
	for _, businessDay := range []payment.Date{0, date - 1, date, date - 1, 0, date - 2} {
		operations, _, err := q.addGroup(rows, q.fences.getToken(time.Now()), businessDay)
		require.NoError(t, err)
		require.Equal(t, operations[0].isFutureDated, businessDay != 0 && businessDay < date)
	}
	require.Equal(t, q.getUnresolvedCount(), 2)
}

func TestFullQueueRefusesOnlyARetryThatCannotJoin(t *testing.T) {
	const date = 10
	q, rows := newQueue(1), []*instruction{{data: []byte("a"), date: date, identifiers: []Identifier{{Text: "p"}}}}
	q.unresolvedCount = MaxUnresolved - 1
	for range 2 {
		_, _, err := q.addGroup(rows, q.fences.getToken(time.Now()), date)
		require.NoError(t, err)
	}
	_, _, err := q.addGroup(rows, q.fences.getToken(time.Now()), date-1)
	require.ErrorIs(t, err, ErrOverloaded)
}
