package query_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// sharedLink is a downlink whose rate the responses share equally. Like a replica, a sender does not stop when its query ends.
type sharedLink struct {
	bytesPerSecond int
	senderCount    atomic.Int64
	senders        sync.WaitGroup
}

func (l *sharedLink) receiveResponse(ctx context.Context, response []byte) ([]byte, error) {
	const step = 10 * time.Millisecond
	var receivedSize atomic.Uint64
	query.ReportReceivedSize(ctx, receivedSize.Load)
	isDone := make(chan struct{})
	l.senderCount.Add(1)
	l.senders.Go(func() {
		for receivedSize.Load() < uint64(len(response)) {
			time.Sleep(step)
			receivedSize.Add(uint64(int64(l.bytesPerSecond) / int64(time.Second/step) / l.senderCount.Load()))
		}
		l.senderCount.Add(-1)
		close(isDone)
	})
	select {
	case <-isDone:
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// newPageReader returns a reader of replicaCount replicas, whose pages come from sendPage.
func newPageReader(replicaCount, pageSize int, sendPage func(ctx context.Context, replica int, response []byte) ([]byte, error)) *query.Reader {
	page, chain := newLinkedPage(1, pageSize)
	committee := fixture.NewCommittee(replicaCount)
	return query.NewReader(committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
		var request query.Request
		switch err := protocol.Decode(payload, &request); {
		case err != nil:
			return nil, err
		case request.Kind != query.KindBlocks:
			return protocol.Encode(&query.Response{Answer: chain[:]}), nil
		case replica == 0:
			return nil, errors.New("the replica lacks the block")
		}
		return sendPage(ctx, replica, protocol.Encode(&query.Response{Answer: page}))
	}, 0)
}

func TestPageThatArrivesSlowlyIsRarelyRequestedAgain(t *testing.T) {
	for megabits, maxCopyCount := range map[int]int64{10: 1, 5: 2, 2: 3} {
		synctest.Test(t, func(t *testing.T) {
			link := &sharedLink{bytesPerSecond: megabits * 125_000}
			defer link.senders.Wait()
			var copyCount atomic.Int64
			reader := newPageReader(31, 1_500_000, func(ctx context.Context, _ int, response []byte) ([]byte, error) {
				copyCount.Add(1)
				return link.receiveResponse(ctx, response)
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := reader.ReadBlocks(ctx, 1, 1); err != nil || copyCount.Load() > maxCopyCount {
				t.Errorf("at %d Mbit/s the read requested %d copies and returned %v, expected at most %d", megabits, copyCount.Load(), err, maxCopyCount)
			}
		})
	}
}

func TestCopiesOfConsecutiveSlowPagesDoNotAccumulate(t *testing.T) {
	const pageCount, maxCopyCount = 6, 12
	synctest.Test(t, func(t *testing.T) {
		link := &sharedLink{bytesPerSecond: 125_000}
		defer link.senders.Wait()
		var copyCount atomic.Int64
		reader := newPageReader(5, 420_000, func(ctx context.Context, _ int, response []byte) ([]byte, error) {
			copyCount.Add(1)
			return link.receiveResponse(ctx, response)
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for range pageCount {
			_, err := reader.ReadBlocks(ctx, 1, 1)
			require.NoError(t, err)
		}
		knownbug.ExpectFailure(t, "H3982", func(t testing.TB) {
			if copyCount.Load() > maxCopyCount {
				t.Errorf("the reads of %d pages requested %d copies, expected at most %d", pageCount, copyCount.Load(), maxCopyCount)
			}
		})
	})
}

func TestReplicaThatSendsEndlessBytesOrNoneDelaysFewReads(t *testing.T) {
	const faultyReplica, readCount = 1, 600
	for name, test := range map[string]struct {
		bytesPerMillisecond uint64
		maxTotalDelay       time.Duration
	}{"silent": {0, 5 * time.Second}, "endless": {100, 2500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reader := newPageReader(4, 1, func(ctx context.Context, replica int, response []byte) ([]byte, error) {
					if replica != faultyReplica {
						return response, nil
					}
					start := time.Now()
					query.ReportReceivedSize(ctx, func() uint64 { return test.bytesPerMillisecond * uint64(time.Since(start).Milliseconds()) })
					return nil, wait.Sleep(ctx, time.Hour)
				})
				var totalDelay time.Duration
				for range readCount {
					start := time.Now()
					_, err := reader.ReadBlocks(t.Context(), 1, 1)
					require.NoError(t, err)
					totalDelay += time.Since(start)
					time.Sleep(500 * time.Millisecond)
				}
				if totalDelay == 0 || totalDelay > test.maxTotalDelay {
					t.Errorf("the reads of 5 minutes waited for %v, expected a positive time of at most %v", totalDelay, test.maxTotalDelay)
				}
			})
		})
	}
}

// The faulty replicas send bytes that belong to no answer, and then the true answer just before a hedge of a page.
func TestPaddingOfFaultyReplicasDelaysFewReads(t *testing.T) {
	const readCount = 300
	for name, faultyReplicas := range map[string][]int{"others": {1, 4, 7}, "own": {0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				page, chain := newLinkedPage(1, 1)
				reader := query.NewReader(fixture.NewCommittee(10), func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
					var request query.Request
					err := protocol.Decode(payload, &request)
					if slices.Contains(faultyReplicas, replica) {
						start := time.Now()
						query.ReportReceivedSize(ctx, func() uint64 { return 100 * uint64(time.Since(start).Milliseconds()) })
						err = wait.Sleep(ctx, 1850*time.Millisecond)
					} else if replica == 0 {
						err = errors.New("the replica lacks the block")
					}
					if request.Kind == query.KindBlocks {
						return protocol.Encode(&query.Response{Answer: page}), err
					}
					return protocol.Encode(&query.Response{Answer: chain[:]}), err
				}, 0)
				var totalDelay time.Duration
				for range readCount {
					start := time.Now()
					_, err := reader.ReadBlocks(t.Context(), 1, 1)
					require.NoError(t, err)
					totalDelay += time.Since(start)
					time.Sleep(200 * time.Millisecond)
				}
				// Each faulty replica may use the time of one page, and one hedge delay in each of three demotion periods.
				if limit := time.Duration(len(faultyReplicas)) * 3200 * time.Millisecond; totalDelay == 0 || totalDelay > limit {
					t.Errorf("%d reads waited for %v, expected a positive time of at most %v", readCount, totalDelay, limit)
				}
			})
		})
	}
}
