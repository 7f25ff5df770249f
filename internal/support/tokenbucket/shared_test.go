package tokenbucket

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestSharedRateIsDividedEquallyAmongTheKeysThatNeedIt(t *testing.T) {
	// A consumer takes cost tokens at a time, at most at its rate.
	type consumer struct{ cost, rate, expectedRate float64 }
	const unlimited, duration = 1e9, 1000 * time.Second
	limit := Limit{Rate: 120, Burst: 10}
	for name, consumers := range map[string][]consumer{
		"alone":                 {{1, unlimited, 120}},
		"unequal costs":         {{1, unlimited, 40}, {7, unlimited, 40}, {100, unlimited, 40}},
		"one below its share":   {{1, 20, 20}, {1, unlimited, 50}, {30, unlimited, 50}},
		"above an equal share":  {{1, 10, 10}, {1, 50, 50}, {30, unlimited, 60}},
		"all within the limits": {{1, 90, 90}, {1, 10, 10}},
	} {
		var shared Shared[int]
		dueTimes, totals := make([]time.Duration, len(consumers)), make([]float64, len(consumers))
		for now := time.Duration(0); now < duration; now = slices.Min(dueTimes) {
			key := slices.Index(dueTimes, now)
			c := consumers[key]
			shared.Take(now, limit, key, c.cost)
			totals[key] += c.cost
			dueTimes[key] += max(shared.GetWait(now, limit, key), time.Duration(c.cost/c.rate*float64(time.Second)))
		}
		for key, c := range consumers {
			if actual := totals[key] / duration.Seconds(); math.Abs(actual/c.expectedRate-1) > 0.01 {
				t.Errorf("%s: key %d got %.1f tokens a second, expected %.0f", name, key, actual, c.expectedRate)
			}
		}
	}
}

func TestSharedBucketSavesOnlyItsOwnBurst(t *testing.T) {
	var shared Shared[string]
	limit := Limit{Rate: 10, Burst: 5}
	shared.Take(time.Hour, limit, "overdrawn", 1000)
	for _, expected := range []time.Duration{0, time.Second} {
		shared.Take(time.Hour, limit, "idle", 5)
		if actual := shared.GetWait(time.Hour, limit, "idle"); actual != expected {
			t.Errorf("the wait is %v, expected %v", actual, expected)
		}
	}
}
