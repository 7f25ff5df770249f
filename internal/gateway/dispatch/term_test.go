package dispatch

import (
	"log/slog"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newPaymentRow(t *testing.T, id string, amount int64) Row {
	encoded, err := payment.AppendTransfer(nil, payment.Transfer{ID: id, Debtor: "a", Creditor: "b", Amount: amount})
	require.NoError(t, err)
	return NewRow(encoded)
}

func newRows(t *testing.T, prefix string, count int) []Row {
	rows := make([]Row, count)
	for index := range rows {
		rows[index] = newPaymentRow(t, prefix+strconv.Itoa(index), 1)
	}
	return rows
}

// startTerm returns a term whose dispatcher does not run, and whose outbox holds the payments of settled.
func startTerm(t *testing.T, settled []Row, options ...outgoingindex.Option) *Term {
	outbox, err := outgoingindex.Open(t.Context(), t.TempDir(), outgoingindex.Identity{}, 1000, slog.New(slog.DiscardHandler), options...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, outbox.Close()) })
	var records []*outgoingindex.Record
	for index, row := range settled {
		records = append(records, &outgoingindex.Record{
			Sequence: 1, Index: uint32(index), Time: 1, Instruction: row.data, Result: payment.AppendResult(nil, payment.Result{}),
		})
	}
	require.NoError(t, outbox.Commit(records, outgoingindex.Progress{}))
	term := NewTerm(t.Context(), Config{
		Outbox: outbox, Reads: NewReadMonitor(keylessOpener{}), Sealer: version4Sealer{}, GetVersion: func() protocol.Version { return protocol.Version4 },
		Predecessors: incomingindex.NewPredecessors(incomingindex.Config{}),
	})
	term.Start(&reconcile.State{Sequence: 1}, Floor{})
	return term
}

// addRows returns an unchecked group.
func addRows(t *testing.T, q *queue, rows []Row) ([]*operation, *group) {
	t.Helper()
	added := &group{}
	operations, blocker, err := q.tryAddGroup(added, rows, roleTransfer)
	require.NoError(t, err)
	require.Equal(t, blocker, nil)
	return operations, added
}

type keylessOpener struct{ payment.NoKeys }

func (keylessOpener) RaiseMinimumSequence(protocol.Sequence) {}
