package mempool

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDuplicatesAreFoundOnlyDuringCongestionAndForABoundedTime(t *testing.T) {
	const timeout = 5 * time.Second
	for name, test := range map[string]struct {
		isCongested, isCommitted, isSuperseded bool
		age                                    time.Duration
		expectedUnordered, expectedCommitted   bool
	}{
		"no congestion":      {},
		"unordered":          {isCongested: true, expectedUnordered: true},
		"committed":          {isCongested: true, isCommitted: true, expectedCommitted: true},
		"superseded":         {isCongested: true, isSuperseded: true},
		"never ordered":      {isCongested: true, age: timeout},
		"committed long ago": {isCongested: true, isCommitted: true, age: timeout},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{now: time.Second}
			lanes, batch := newTestLanes(clock, 7), newRelayedBatch(1)
			lanes.insert(&Item{Batch: batch, verification: verified})
			lanes.updateCongestion(test.isCongested)
			if ref := batch.BatchRef; test.isCommitted {
				lanes.HandleCommit(&ref)
			} else if ref.Position.Incarnation++; test.isSuperseded {
				lanes.HandleCommit(&ref)
			}
			clock.now += test.age
			lanes.updateCongestion(test.isCongested)
			lanes.insert(&Item{Batch: newRelayedBatch(2), verification: verified}) // It repeats the requests.

			isUnordered, isCommitted := lanes.findDuplicates(protocol.Run{&batch.Requests[0]})
			require.Equal(t, isUnordered, test.expectedUnordered)
			require.Equal(t, isCommitted, test.expectedCommitted)
			_, isCommitted = lanes.findDuplicates(protocol.Run{&batch.Requests[0], {Digest: protocol.Hash{1}}})
			require.Equal(t, isCommitted, false)
		})
	}
}

func TestFaultyOriginCannotProlongAHoldWithOtherRequestsOfTheRun(t *testing.T) {
	const step, holdTime, requestCount = 100 * time.Millisecond, 5 * time.Second, 4
	clock := &manualClock{now: time.Second}
	lanes := newTestLanes(clock, 7)
	var run protocol.Run
	for index := range requestCount {
		run = append(run, &protocol.Request{Number: uint64(index + 1)})
	}
	var heldTime time.Duration
	for _, request := range run {
		// The lane lacks its first batch, so no leader can order this one.
		position := protocol.LanePosition{Origin: relayedOrigin, Position: protocol.Position{Incarnation: 1, Number: request.Number + 1}}
		batch := protocol.AssembleBatch(position, []*protocol.Request{request}, func(protocol.Hash) protocol.Signature { return protocol.Signature{} })
		lanes.insert(&Item{Batch: batch, verification: verified})
		for end := clock.now + holdTime; clock.now < end; clock.now += step {
			lanes.updateCongestion(true)
			if isHeld, _ := lanes.findDuplicates(run); isHeld {
				heldTime += step
			}
		}
	}
	if heldTime > holdTime {
		t.Errorf("a run of %d requests was held for %s, expected at most %s", requestCount, heldTime, holdTime)
	}
}
