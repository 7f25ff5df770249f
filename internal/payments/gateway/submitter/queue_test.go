package submitter

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/testing/require"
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
		return func() { q.releaseGroup(added, make([]*outbox.Record, len(added.operations))) }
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
