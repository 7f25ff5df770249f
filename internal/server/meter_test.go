package server

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// The sleep stands for a thread that waits for a core. A charge for it would keep the peer's next batches unread.
func TestPeerIsNotChargedForTimeWithoutACore(t *testing.T) {
	const pause = 30 * time.Millisecond
	var meter workMeter
	newTestLoop(t, nil).runPeerEvent(&meter, func() { time.Sleep(pause) })
	if work := meter.takeWork(); work.TotalTime > pause/2 {
		t.Errorf("the peer is charged %+v for a pause of %v, expected at most half", work, pause)
	}
}

func TestStallIsSpreadOverThePeersLaterSteps(t *testing.T) {
	const stall, stepTime, stepCount = 70 * time.Millisecond, 100 * time.Microsecond, 200
	var meter stepMeter
	meter.addStep(stall, 2)
	total := meter.takeCharge()
	require.Equal(t, total, maxImmediateCharge)
	for range stepCount {
		meter.addStep(stepTime, 2)
		charge := meter.takeCharge()
		if total += charge; charge > (1+deferredChargeFactor)*stepTime {
			t.Fatalf("a step of %v is charged %v, expected at most %d times as much", stepTime, charge, 1+deferredChargeFactor)
		}
	}
	require.Equal(t, total, stall+stepCount*stepTime)
}

func TestFloodOfExpensiveFramesDefersItsChargeOnlyOnce(t *testing.T) {
	const stepTime, stepCount = 30 * time.Millisecond, 100
	var meter stepMeter
	for range stepCount {
		meter.addStep(stepTime, 1)
	}
	require.Equal(t, meter.takeCharge(), stepCount*stepTime-maxDeferredCharge)
}

// The transport would leave the peer unread for n times a charge above its burst of 20 ms.
func TestLongStallsAreNotChargedAtOnce(t *testing.T) {
	const stall, stallCount = 3 * time.Second, 5
	for _, coreCount := range []int{1, 4} {
		var meter stepMeter
		for range stallCount {
			meter.addStep(stall, coreCount)
			require.Equal(t, meter.takeCharge(), maxImmediateCharge)
		}
		for range stallCount {
			meter.addStep(stall, coreCount)
		}
		meter.takeCharge()
		meter.addStep(stall, coreCount)
		require.Equal(t, meter.takeCharge(), maxStepTime*time.Duration(coreCount))
	}
}
