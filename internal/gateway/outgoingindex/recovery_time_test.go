package outgoingindex

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
)

// The rebuild itself would take hours, so this checks the estimate from its measured rates.
func TestEstimatedRebuildOfTheBusiestFirmTakesAtMostTwoMinutes(t *testing.T) {
	const paymentsPerSecond, windowSeconds = 12_000, 7 * 24 * 60 * 60
	knownbug.ExpectFailure(t, "H11", func(t testing.TB) {
		if duration := EstimateReplay(paymentsPerSecond * windowSeconds); duration > 2*time.Minute {
			t.Fatalf("a rebuild without a checkpoint takes %v, expected at most 2m", duration)
		}
	})
}
