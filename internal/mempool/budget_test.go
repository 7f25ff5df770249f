package mempool

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/environment"
)

func TestOnlyUnorderedBatchesExhaustTheReceiveBudget(t *testing.T) {
	clock := &manualClock{now: time.Second}
	pool := &Pool{Context: &environment.Context{Environment: clock, Tuning: environment.NewDefaultTuning(31)}, lanes: make([]lane, 2)}
	const ordered, flooding = 0, 1
	weight, floodedWeight := pool.GetLaneWeight()/2, 0
	for range 1000 {
		clock.now += 10 * time.Millisecond
		if pool.chargeOrigin(ordered, weight); pool.IsOverBudget(ordered) {
			t.Fatalf("an origin whose batches commit is over budget at %s", clock.now)
		}
		pool.chargeOrigin(ordered, -creditFactor*weight)
		if !pool.IsOverBudget(flooding) {
			pool.chargeOrigin(flooding, weight)
			floodedWeight += weight
		}
	}
	if expected := (allowedLaneCount + 10) * pool.GetLaneWeight(); floodedWeight < expected-2*weight || floodedWeight > expected+weight {
		t.Errorf("read a weight of %d of a flood in 10 s, expected about %d", floodedWeight, expected)
	}
}
