package queryserver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

func TestCheapQueriesPassThoseOfManyExpensiveParticipants(t *testing.T) {
	const faultyCount, expensiveTime, cheapTime = 60, 250 * time.Millisecond, 100 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		pool := newWorkerPool(nil, logWorkerCount)
		runQuery := func(ctx context.Context, member protocol.MemberID, duration time.Duration) error {
			_, err := pool.getShare(member, true).runQuery(ctx, &scanner{}, func() ([]byte, error) {
				time.Sleep(duration)
				return nil, nil
			})
			return err
		}
		ctx, cancel := context.WithCancel(t.Context())
		var faulty sync.WaitGroup
		for member := range protocol.MemberID(faultyCount) {
			faulty.Go(func() {
				for ctx.Err() == nil {
					_ = runQuery(ctx, member, expensiveTime+time.Duration(member)*time.Millisecond) // It fails only when ctx ends.
				}
			})
		}
		time.Sleep(20 * time.Second)
		for range 20 {
			start := time.Now()
			require.NoError(t, runQuery(ctx, faultyCount, cheapTime))
			if elapsed := time.Since(start); elapsed > 2*expensiveTime {
				t.Errorf("a cheap query took %v, expected at most %v", elapsed, 2*expensiveTime)
			}
		}
		cancel()
		faulty.Wait()
		require.NoError(t, runQuery(t.Context(), faultyCount, cheapTime))
	})
}

func TestSearchForAParticipantsEarlierBlockEndsInTime(t *testing.T) {
	// The first range is searched block by block, and the second from the newest block.
	for _, last := range []protocol.Sequence{sparseInterval, 4 * sparseInterval} {
		synctest.Test(t, func(t *testing.T) {
			f := newSlowFixture(t, 100*time.Millisecond)
			start := time.Now()
			request := &query.Request{Kind: query.KindLinkedHistory, First: 1, Last: last}
			_, err := f.handlers[0].HandleQuery(t.Context(), getClientKey(sparseMember), protocol.Encode(request))
			require.ErrorContains(t, err, "too many blocks")
			require.Equal(t, time.Since(start) < 2*maxPageTime, true)
		})
	}
}

func TestCheapQueryPassesExpensiveOnesThatBeginAtOnce(t *testing.T) {
	const faultyCount, blockTime, expensiveBlockCount = 60, time.Millisecond, 250
	synctest.Test(t, func(t *testing.T) {
		pool := newWorkerPool(nil, logWorkerCount)
		runQuery := func(member protocol.MemberID, blockCount int) {
			scan := &scanner{}
			answer, err := pool.getShare(member, true).runQuery(t.Context(), scan, func() (answer []byte, _ error) {
				for len(answer) < blockCount && scan.slice.checkTime() == nil {
					time.Sleep(blockTime)
					answer = append(answer, 0)
				}
				return answer, nil
			})
			if err != nil || len(answer) != blockCount {
				t.Errorf("member %d got %d blocks and the error %v, expected %d blocks", member, len(answer), err, blockCount)
			}
		}
		var faulty sync.WaitGroup
		for member := range protocol.MemberID(faultyCount) {
			faulty.Go(func() { runQuery(member, expensiveBlockCount) })
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			runQuery(faultyCount, 1)
			if elapsed := time.Since(start); elapsed > 2*maxPageTime {
				t.Errorf("a cheap query took %v, expected at most %v", elapsed, 2*maxPageTime)
			}
		}
		faulty.Wait()
	})
}

func TestPreemptedQueryGivesTheSamePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request := protocol.Encode(&query.Request{Kind: query.KindLinkedHistory, First: 1, Last: blockCount})
		f := newSlowFixture(t, 4*time.Millisecond)
		expected, err := f.handlers[0].HandleQuery(t.Context(), getClientKey(denseMember), request)
		require.NoError(t, err)

		// Other members keep one query waiting at all times.
		ctx, cancel := context.WithCancel(t.Context())
		var others sync.WaitGroup
		for member := range protocol.MemberID(logWorkerCount + 1) {
			others.Go(func() {
				for finish := time.Duration(0); ctx.Err() == nil; {
					_ = f.handlers[1].logPool.participantWorkers.runTask(ctx, &finish, 0, func() { time.Sleep(time.Duration(1+member) * time.Millisecond) }) // It fails only when ctx ends.
				}
			})
		}
		actual, err := f.handlers[1].HandleQuery(t.Context(), getClientKey(denseMember), request)
		cancel()
		others.Wait()
		require.NoError(t, err)
		require.DeepEqual(t, actual, expected)
	})
}
