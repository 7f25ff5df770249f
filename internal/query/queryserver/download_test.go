package queryserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
)

func TestReadersOfAParticipantShareADownloadThatOutlastsTheirTimeouts(t *testing.T) {
	const downloadTime, readTimeout = 1500 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		var downloadCount atomic.Int64
		reader := query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
			var request query.Request
			if protocol.Decode(payload, &request) == nil && request.Kind == query.KindLinkedHistory {
				downloadCount.Add(1)
				start := time.Now()
				query.ReportReceivedSize(ctx, func() uint64 { return 600 * uint64(time.Since(start).Milliseconds()) })
				if err := wait.Sleep(ctx, downloadTime); err != nil {
					return nil, err
				}
			}
			return f.handlers[replica].HandleQuery(ctx, getClientKey(sparseMember), payload)
		}, sparseMember)
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				for range 2 {
					ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
					entries, _, err := reader.ReadEntries(ctx, blockCount-sparseInterval, query.HeadSequence)
					cancel()
					if err == nil && len(entries) == 2 {
						return
					}
				}
				t.Errorf("two reads of %v each did not return the 2 entries of a page that takes %v", readTimeout, downloadTime)
			})
		}
		readers.Wait()
		require.Equal(t, downloadCount.Load(), 1)
	})
}

func TestFailingReadOfOldBlocksDelaysNoOtherReaderOfAParticipant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		reader := query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
			var request query.Request
			if protocol.Decode(payload, &request) == nil && request.First == 1 {
				return nil, errors.New("block 1 is offline")
			}
			return f.handlers[replica].HandleQuery(ctx, getClientKey(sparseMember), payload)
		}, sparseMember)
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, _, err := reader.ReadEntries(ctx, 1, query.HeadSequence); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the read of block 1 returned %v, expected context.DeadlineExceeded", err)
			}
		})
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		entries, _, err := reader.ReadEntries(ctx, blockCount-sparseInterval, query.HeadSequence)
		require.NoError(t, err)
		require.Equal(t, len(entries), 2)
	})
}
