package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// idleVoters have executed no block. Each answers after its delay, and counts the query even if that is canceled.
type idleVoters struct {
	delays     [7]atomic.Int64
	queryCount atomic.Int64
}

// startFollowing lets a participant wait for block 1 until the test ends.
func (v *idleVoters) startFollowing(t *testing.T) *query.Reader {
	committee := fixture.NewCommittee(len(v.delays))
	reader := query.NewReader(committee, func(ctx context.Context, replica int, _ []byte) ([]byte, error) {
		v.queryCount.Add(1)
		return protocol.Encode(&query.Response{Answer: protocol.Encode(&query.LinkedHistory{})}), wait.Sleep(ctx, time.Duration(v.delays[replica].Load()))
	}, committee.GetFirstParticipant())
	go func() { _, _, _ = reader.ReadEntries(t.Context(), 1, query.HeadSequence) }() // It ends with the test.
	return reader
}

// measureQueryRate gives delay to the first voterCount voters, and returns the queries per second from 10 s later on.
func (v *idleVoters) measureQueryRate(voterCount int, delay time.Duration) float64 {
	const period = 10 * time.Second
	for voter := range voterCount {
		v.delays[voter].Store(int64(delay))
	}
	time.Sleep(period)
	v.queryCount.Store(0)
	time.Sleep(period)
	return float64(v.queryCount.Load()) / period.Seconds()
}

func requireRateBetween(t *testing.T, rate, lowest, highest float64) {
	t.Helper()
	if rate < lowest || rate > highest {
		t.Fatalf("the participant sends %.1f queries a second, expected %.1f to %.1f", rate, lowest, highest)
	}
}

func TestParticipantPollsAndHedgesLessWhileItsQueriesWaitInQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := &idleVoters{}
		reader := voters.startFollowing(t)
		requireRateBetween(t, voters.measureQueryRate(7, time.Millisecond), 6.5, 7)
		requireRateBetween(t, voters.measureQueryRate(7, 140*time.Millisecond), 1.5, 1.8)
		require.Equal(t, reader.ScalePollInterval(time.Second), 4*time.Second)
		// A hedge after 400 ms would double these.
		requireRateBetween(t, voters.measureQueryRate(7, 700*time.Millisecond), 1.3, 1.6)
		requireRateBetween(t, voters.measureQueryRate(7, time.Millisecond), 6.5, 7)
	})
}

func TestFaultyVotersAndDistanceSlowNoPollDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := &idleVoters{}
		for voter := range voters.delays {
			voters.delays[voter].Store(int64(60 * time.Millisecond))
		}
		reader := voters.startFollowing(t)
		requireRateBetween(t, voters.measureQueryRate(0, 0), 6.5, 7)
		requireRateBetween(t, voters.measureQueryRate(2, 140*time.Millisecond), 6.5, 7)
		requireRateBetween(t, voters.measureQueryRate(7, 140*time.Millisecond), 2, 3.5)
		time.Sleep(time.Minute)
		require.Equal(t, reader.ScalePollInterval(time.Second), time.Second)
	})
}

// H3996
func TestSilentVoterDelaysAParticipantLittleBesideJitter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voters := &idleVoters{}
		reader := voters.startFollowing(t)
		voters.measureQueryRate(7, time.Millisecond)
		voters.measureQueryRate(7, 140*time.Millisecond)
		require.Equal(t, reader.ScalePollInterval(time.Second), 4*time.Second)
		voters.delays[0].Store(int64(time.Hour))
		lastQueryTime := time.Now()
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			if voters.queryCount.Swap(0) > 0 {
				lastQueryTime = time.Now()
			}
			if gap := time.Since(lastQueryTime); gap > 1100*time.Millisecond {
				t.Fatalf("the participant has asked no voter for %v, expected a hedge within 1.1 s", gap)
			}
		}
	})
}
