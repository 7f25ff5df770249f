package incomingindex

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// runIdleStep runs one step that no lookup has demanded, with voters whose blocks all precede the duplicate window.
func runIdleStep(t *testing.T, head protocol.Sequence, roundTripTime time.Duration) (cursor protocol.Sequence) {
	synctest.Test(t, func(t *testing.T) {
		committee, x := fixture.NewCommittee(4), newTestIndex(t, memoryfs.New())
		answer := query.StateAnswer{Sequence: head, Data: payment.AppendResult(nil, payment.Result{Partition: 1, Cutoff: 2})}
		x.Reader = query.NewReader(committee, func(ctx context.Context, _ int, _ []byte) ([]byte, error) {
			return protocol.Encode(&query.Response{Answer: protocol.Encode(&answer)}), wait.Sleep(ctx, roundTripTime)
		}, committee.GetFirstParticipant())
		if err := x.advanceTo(t.Context(), 0); err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		cursor = x.cursor
	})
	return cursor
}

func TestIndexOfADistantParticipantFollowsHistory(t *testing.T) {
	const head = 5
	require.Equal(t, runIdleStep(t, head, 300*time.Millisecond), head)
	cursor := runIdleStep(t, head, 350*time.Millisecond)
	knownbug.ExpectFailure(t, "M4003", func(t testing.TB) { require.Equal(t, cursor, head) })
}
