package queryserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
)

// The correct replicas answer after the hedge delay, so the faulty ones are always the first to answer.
func TestFastReplicasThatDenyNewBlocksHideNothingFromAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		reader := query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
			if replica < f.committee.WeakQuorum()-1 {
				return protocol.Encode(&query.Response{Answer: protocol.Encode(&query.LinkedHistory{})}), nil
			}
			if err := wait.Sleep(ctx, 500*time.Millisecond); err != nil {
				return nil, err
			}
			return f.handlers[replica].HandleQuery(ctx, getClientKey(sparseMember), payload)
		}, sparseMember)
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			entries, _, err := reader.ReadEntries(ctx, blockCount-sparseInterval, query.HeadSequence)
			cancel()
			require.NoError(t, err)
			require.Equal(t, len(entries), 2)
		}
	})
}
