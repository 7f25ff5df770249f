package mempool

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

func TestOnlyUnorderedBatchesExhaustTheReceiveBudget(t *testing.T) {
	clock := &manualClock{now: time.Second}
	pool := &Pool{Context: &environment.Context{Environment: clock, Identity: protocol.Identity{Committee: fixture.NewCommittee(31)}, Tuning: environment.NewDefaultTuning(31)}, lanes: make([]lane, 2)}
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

func TestLightBatchesAreReadAtLittleMoreThanTheRateOfACorrectOrigin(t *testing.T) {
	clock := &manualClock{now: time.Second}
	tuning := environment.NewDefaultTuning(31)
	pool := &Pool{Context: &environment.Context{Environment: clock, Identity: protocol.Identity{Committee: fixture.NewCommittee(31)}, Tuning: tuning, Timeout: protocol.NewDefaultParameters(4).BaseTimeout, NetworkTimeout: protocol.NewDefaultParameters(4).BaseTimeout}, lanes: make([]lane, 31)}
	const correct, flooding, intervalCount = 0, 1, 100_000
	receive := func(origin protocol.MemberID, weight int) {
		pool.chargeBatch(origin, weight)
		pool.chargeOrigin(origin, -creditFactor*weight)
	}
	floodedCount := 0
	for interval := range intervalCount {
		clock.now += tuning.BatchInterval
		// The link stalls for 500 intervals at a time, after which their batches arrive at once.
		for index := 0; interval%500 == 499 && index < 500; index++ {
			if receive(correct, protocol.EmptyBatchWeight); pool.IsOverBudget(correct) {
				t.Fatalf("a correct origin is over budget at %s", clock.now)
			}
		}
		for ; !pool.IsOverBudget(flooding); floodedCount++ {
			receive(flooding, protocol.EmptyBatchWeight)
		}
	}
	if !pool.hasOverflowed(&pool.lanes[flooding]) || pool.hasOverflowed(&pool.lanes[correct]) {
		t.Error("expected only the flooded lane to count as overflowed")
	}
	if expected := intervalCount * 4 / 3; floodedCount < intervalCount || floodedCount > expected {
		t.Errorf("read %d empty batches in %d intervals, expected up to %d", floodedCount, intervalCount, expected)
	}
}
