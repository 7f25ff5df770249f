package queryserver

import (
	"context"
	"sync/atomic"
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

// The correct replicas are demoted for their first answers, so the faulty ones are asked first from then on.
func TestReplicasThatSendPagesOfOneBlockDoNotSlowAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		var shortPageCount atomic.Int64
		reader := query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
			var request query.Request
			if err := protocol.Decode(payload, &request); err != nil {
				return nil, err
			}
			if replica >= f.committee.WeakQuorum()-1 {
				if err := wait.Sleep(ctx, 450*time.Millisecond); err != nil {
					return nil, err
				}
			} else if request.Kind == query.KindLinkedHistory {
				request.Index = 1
				shortPageCount.Add(1)
			}
			return f.handlers[replica].HandleQuery(ctx, getClientKey(sparseMember), protocol.Encode(&request))
		}, sparseMember)
		for range 10 {
			_, err := reader.ReadResultChain(t.Context(), 1)
			require.NoError(t, err)
		}
		_, _, err := reader.ReadEntries(t.Context(), 1, query.HeadSequence)
		require.NoError(t, err)
		if count, limit := shortPageCount.Load(), int64(blockCount/sparseInterval/2); count == 0 || count > limit {
			t.Errorf("the read requested %d pages of one block, expected 1 to %d, which is half of the member's blocks", count, limit)
		}
	})
}
