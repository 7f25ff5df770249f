package mempool

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

const relayedOrigin, relayedRequestCount = 5, 100

func newRelayedBatch(number uint64) *protocol.Batch {
	requests := make([]*protocol.Request, relayedRequestCount)
	for index := range requests {
		requests[index] = &protocol.Request{}
	}
	position := protocol.LanePosition{Origin: relayedOrigin, Position: protocol.Position{Incarnation: 1, Number: number}}
	return protocol.AssembleBatch(position, requests, func(protocol.Hash) protocol.Signature { return protocol.Signature{} })
}

func newCountingLanes(clock *manualClock) (*Lanes, *fixture.CountingVerifier) {
	lanes, verifier := newTestLanes(clock, 31), &fixture.CountingVerifier{}
	lanes.committee.Verifier, lanes.tuning.VerifyAllBatches = verifier, true
	return lanes, verifier
}

func TestForwardedBatchesThatAreNeverOrderedCauseBoundedSignatureChecks(t *testing.T) {
	const sender = 6
	for name, forwardBatch := range map[string]func(*Lanes, *protocol.Batch){
		"relay": func(lanes *Lanes, batch *protocol.Batch) { lanes.HandleBatch(sender, batch) },
		"leader": func(lanes *Lanes, batch *protocol.Batch) {
			lanes.HandleLaneResponse(sender, &protocol.LaneResponse{Batches: []*protocol.Batch{batch}})
		},
	} {
		lanes, verifier := newCountingLanes(&manualClock{now: time.Second})
		for number := uint64(2); number < 500 && !lanes.IsOverBudget(sender); number++ {
			forwardBatch(lanes, newRelayedBatch(number))
		}
		if limit := allowedLaneCount * lanes.timing.GetLaneWeight() / new(protocol.Request).Weight(); verifier.CheckCount > limit {
			t.Errorf("a %s caused %d signature checks, expected at most the %d of an origin", name, verifier.CheckCount, limit)
		}
	}
}

func TestCorrectRelaysAreAcceptedBesideOneThatFloods(t *testing.T) {
	const floodingRelay, firstRelay = 6, 7
	clock := &manualClock{now: time.Second}
	lanes, _ := newCountingLanes(clock)
	for number := range uint64(100) {
		lanes.HandleBatch(floodingRelay, newRelayedBatch(10_000+number))
	}
	clock.now++
	for number := uint64(1); number < 1000; number++ {
		batch := newRelayedBatch(number)
		lanes.HandleBatch(firstRelay+protocol.MemberID(number%10), batch)
		require.Equal(t, lanes.FindBatch(&batch.BatchRef), batch)
		lanes.HandleCommit(&batch.BatchRef)
	}
}

func TestBatchesReplayedToAStaleReplicaNeitherThrottleNorKeepEvictingTheirOrigin(t *testing.T) {
	const relay = 6
	clock := &manualClock{now: time.Second}
	lanes, _ := newCountingLanes(clock)
	lanes.SetState(protocol.ReceiverBehind)
	replayBatches := func(first uint64) {
		for number := first; number < first+100; number++ {
			clock.now += time.Millisecond
			lanes.HandleBatch(relay, newRelayedBatch(number))
		}
	}
	replayBatches(1)
	require.Equal(t, lanes.IsOverBudget(relayedOrigin), false)
	live := newRelayedBatch(10_000)
	lanes.HandleBatch(relayedOrigin, live)
	replayBatches(101)
	require.Equal(t, lanes.FindBatch(&live.BatchRef), live)
	for other := range protocol.MemberID(9) {
		for number := range uint64(20) {
			lanes.HandleBatch(relay+1+other, newRelayedBatch(300+20*uint64(other)+number))
		}
	}
	require.Equal(t, lanes.IsOverBudget(relayedOrigin), false)
}

func TestFollowerChecksALongBacklogOnlyOnDemand(t *testing.T) {
	lanes, verifier := newCountingLanes(&manualClock{now: time.Second})
	for number := range uint64(500) {
		position := protocol.LanePosition{Origin: relayedOrigin, Position: protocol.Position{Incarnation: 1, Number: number + 1}}
		lanes.HandleBatch(relayedOrigin, protocol.AssembleBatch(position, nil, func(protocol.Hash) protocol.Signature { return protocol.Signature{} }))
	}
	require.Equal(t, verifier.CheckCount, maxPrecheckedBatches)
	lanes.IsChecked(lanes.lanes[relayedOrigin].items[499])
	require.Equal(t, verifier.CheckCount, maxPrecheckedBatches+1)
}
