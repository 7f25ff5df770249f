package queryserver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

const lastOldSequence = 100

// splitSource fails each read of a block through lastOldSequence with the result of readOld.
type splitSource struct {
	Source
	readOld func(context.Context) error
}

func (s splitSource) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	if sequence <= lastOldSequence {
		return nil, s.readOld(ctx)
	}
	return s.Source.ReadMemberBlock(ctx, member, sequence)
}

func queryKeyHistory(t *testing.T, handle answerFunc, asker protocol.KeyID, first, last protocol.Sequence) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := handle(ctx, asker, protocol.Encode(&query.Request{Kind: query.KindKeyHistory, Key: 1, First: first, Last: last}))
	return err
}

func TestStalledQueriesHoldOneWorkerAMemberAndNoneOfTheOtherPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalledCount atomic.Int64
		f := newFixture(t)
		config := f.newHandler(0, f.chain, 1, blockCount).config
		config.ArchiveSource = splitSource{config.Source, func(ctx context.Context) error {
			stalledCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}}
		handler, start := NewHandler(config), time.Now()
		startStalledQueries := func(asker protocol.KeyID) {
			for range 8 {
				go func() { _ = queryKeyHistory(t, handler.HandleArchiveQuery, asker, 1, 2) }()
			}
			synctest.Wait()
		}
		startStalledQueries(1)
		require.NoError(t, queryKeyHistory(t, handler.HandleArchiveQuery, 2, blockCount, blockCount))
		for asker := protocol.KeyID(2); asker < replicaCount; asker++ {
			startStalledQueries(asker)
		}
		require.Equal(t, stalledCount.Load(), archiveWorkerCount)
		require.NoError(t, queryKeyHistory(t, handler.HandleQuery, 1, blockCount, blockCount))
		require.Equal(t, time.Since(start), 0)
	})
}

// Replicas must agree on where a page ends, whatever each has pruned.
func TestKeyHistoryThatContinuesInTheArchiveIsNotCutShort(t *testing.T) {
	f := newFixture(t)
	config := f.newHandler(0, f.chain, 1, blockCount).config
	config.Source = splitSource{config.Source, func(context.Context) error { return query.ErrNeedsArchive }}
	handle := NewHandler(config).HandleQuery
	require.NoError(t, queryKeyHistory(t, handle, 1, lastOldSequence+1, lastOldSequence+5))
	require.ErrorIs(t, queryKeyHistory(t, handle, 1, lastOldSequence, lastOldSequence+5), query.ErrNeedsArchive)
}
