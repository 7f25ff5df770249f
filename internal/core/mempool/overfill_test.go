package mempool

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func newEmptyBatch(incarnation, number uint64) *protocol.Batch {
	position := protocol.LanePosition{Origin: relayedOrigin, Position: protocol.Position{Incarnation: incarnation, Number: number}}
	return protocol.AssembleBatch(position, nil, func(protocol.Hash) protocol.Signature { return protocol.Signature{} })
}

// fillLane inserts as many consecutive empty batches as the lane of relayedOrigin keeps, and returns their number.
func fillLane(lanes *Lanes) uint64 {
	batchCount := uint64(2 * lanes.peers.GetOriginLaneWeight(relayedOrigin) / protocol.EmptyBatchWeight)
	for number := range batchCount {
		lanes.HandleBatch(relayedOrigin, newEmptyBatch(1, number+1))
	}
	return batchCount
}

func TestOverfilledLaneIsTraversedInProportionToTheReceivedWeight(t *testing.T) {
	for name, gap := range map[string]uint64{"continuing the run": 0, "after a gap": 10} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{now: time.Second}
			lanes, _ := newCountingLanes(clock)
			capacity, lane, traversedCount := fillLane(lanes), &lanes.lanes[relayedOrigin], 0
			require.Equal(t, len(lane.items), int(capacity))
			for offset := range uint64(protocol.MaxFetchItems) {
				clock.now++
				previousCount := len(lane.items)
				if lanes.HandleBatch(relayedOrigin, newEmptyBatch(1, capacity+1+gap+offset)); len(lane.items) <= previousCount {
					traversedCount += previousCount // Each eviction traverses the lane.
				}
				require.Equal(t, len(lane.items) <= int(capacity), true)
			}
			if perBatch := traversedCount / protocol.MaxFetchItems; perBatch > 20 {
				t.Errorf("each batch caused a traversal of %d items, expected at most 20", perBatch)
			}
			for number := range capacity * 9 / 10 {
				require.Equal(t, lane.items[number].Position.Number, number+1)
			}
		})
	}
}

func TestViewChangeChecksOnlyTheStartOfAFullLane(t *testing.T) {
	lanes, verifier := newCountingLanes(&manualClock{now: time.Second})
	capacity := int(fillLane(lanes))
	lanes.EnterView(1)
	if limit := protocol.MaxBatchWeight/protocol.EmptyBatchWeight + 1; verifier.CheckCount > limit {
		t.Errorf("a view change caused %d signature checks, expected at most %d", verifier.CheckCount, limit)
	}
	selector, selectedCount := NewSelector(NewAvailability(lanes)), 0
	selector.StartSelecting(make(protocol.Lanes, len(lanes.lanes)))
	for range 100 {
		selectedCount += len(selector.SelectBatches(protocol.MaxBlockWeight))
	}
	require.Equal(t, selectedCount, capacity)
}

// deferredTasks keeps each task until the test runs it.
type deferredTasks struct {
	*manualClock
	tasks []func()
}

func (d *deferredTasks) Submit(_ environment.Queue, work, done func()) {
	d.tasks = append(d.tasks, work, done)
}

func TestCopiesOfAForwardedBatchAreVerifiedOnce(t *testing.T) {
	const relay = 6
	queue := &deferredTasks{manualClock: &manualClock{now: time.Second}}
	lanes, verifier := newCountingLanes(queue.manualClock)
	lanes.runtime.Environment = queue
	batch := newEmptyBatch(1, 1)
	for range 100 {
		lanes.HandleBatch(relay, batch)
	}
	for _, task := range queue.tasks {
		task()
	}
	require.Equal(t, verifier.CheckCount, 1)
	require.Equal(t, lanes.lanes[relayedOrigin].find(batch.Position).Batch, batch)
}

func TestFullLaneKeepsASupersedingBatchDuringItsVerification(t *testing.T) {
	queue := &deferredTasks{manualClock: &manualClock{now: time.Second}}
	lanes, _ := newCountingLanes(queue.manualClock)
	capacity, lane := int(fillLane(lanes)), &lanes.lanes[relayedOrigin]
	require.Equal(t, len(slices.Collect(lanes.listRun(relayedOrigin))), capacity)
	lanes.runtime.Environment = queue
	for number := range uint64(capacity) {
		queue.now++
		lanes.HandleBatch(relayedOrigin, newEmptyBatch(2, number+1))
		require.Equal(t, len(lane.items) <= capacity+1, true)
	}
	require.Equal(t, len(slices.Collect(lanes.listRun(relayedOrigin))) > capacity*9/10, true)
	for _, task := range queue.tasks {
		task()
	}
	require.Equal(t, slices.Collect(lanes.listRun(relayedOrigin))[0].Position, protocol.Position{Incarnation: 2, Number: 1})
}
