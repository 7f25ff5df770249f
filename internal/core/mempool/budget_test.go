package mempool

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

func TestOnlyUnorderedBatchesExhaustTheReceiveBudget(t *testing.T) {
	clock := &manualClock{now: time.Second}
	lanes := newTestLanes(clock, 31)
	const ordered, flooding = 0, 1
	weight, floodedWeight := lanes.timing.GetLaneWeight()/2, 0
	for range 1000 {
		clock.now += 10 * time.Millisecond
		if lanes.chargeWeight(ordered, weight); lanes.IsOverBudget(ordered) {
			t.Fatalf("an origin whose batches commit is over budget at %s", clock.now)
		}
		lanes.chargeWeight(ordered, -refundFactor*weight)
		if !lanes.IsOverBudget(flooding) {
			lanes.chargeWeight(flooding, weight)
			floodedWeight += weight
		}
	}
	if expected := (allowedLaneCount + 10) * lanes.timing.GetLaneWeight(); floodedWeight < expected-2*weight || floodedWeight > expected+weight {
		t.Errorf("read a weight of %d of a flood in 10 s, expected about %d", floodedWeight, expected)
	}
}

func TestLightBatchesAreReadAtLittleMoreThanTheRateOfACorrectOrigin(t *testing.T) {
	clock := &manualClock{now: time.Second}
	tuning := environment.NewDefaultTuning(31)
	lanes := newTestLanes(clock, 31)
	const correct, flooding, intervalCount = 0, 1, 100_000
	receive := func(origin protocol.MemberID, weight int) {
		lanes.chargeBatch(origin, weight)
		lanes.chargeWeight(origin, -refundFactor*weight)
	}
	floodedCount := 0
	for interval := range intervalCount {
		clock.now += tuning.BatchInterval
		// The link stalls for 500 intervals at a time, after which their batches arrive at once.
		for index := 0; interval%500 == 499 && index < 500; index++ {
			if receive(correct, protocol.EmptyBatchWeight); lanes.IsOverBudget(correct) {
				t.Fatalf("a correct origin is over budget at %s", clock.now)
			}
		}
		for ; !lanes.IsOverBudget(flooding); floodedCount++ {
			receive(flooding, protocol.EmptyBatchWeight)
		}
	}
	if expected := intervalCount * 4 / 3; floodedCount < intervalCount || floodedCount > expected {
		t.Errorf("read %d empty batches in %d intervals, expected up to %d", floodedCount, intervalCount, expected)
	}
}
