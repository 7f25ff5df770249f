package dispatch

import (
	"testing"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPartialRequestWaitsOnlyWhileItIsNotAllowed(t *testing.T) {
	d := &dispatcher{Term: NewTerm(t.Context(), Config{})}
	operations, added := addRows(t, d.queue, newRows(t, "p", 1))
	d.queue.acceptGroup(added)
	operations[0].holder = &outgoingindex.Record{} // The dispatcher resolves such an operation without a session.
	for _, allowsPartial := range []bool{false, true} {
		hasPartial, err := d.sendRequests(allowsPartial)
		require.NoError(t, err)
		require.Equal(t, hasPartial, !allowsPartial)
		require.Equal(t, operations[0].isResolved, allowsPartial)
	}
}
