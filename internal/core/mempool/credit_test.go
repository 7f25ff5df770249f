package mempool

import (
	"testing"
	"time"
)

func TestCreditIsWhatTheLaneDeliversWithinTheTarget(t *testing.T) {
	const target = 300 * time.Millisecond
	for name, test := range map[string]struct {
		weight   int
		latency  time.Duration
		expected int
	}{
		"idle lane":        {1000, target / 10, idleCredit},
		"spare capacity":   {200_000, target / 10, 2_000_000},
		"at the target":    {200_000, target, 200_000},
		"link has slowed":  {200_000, 4 * target, 50_000},
		"link has stalled": {200_000, time.Minute, minCredit},
	} {
		if actual := computeCredit(test.weight, test.latency, target, 1); actual != test.expected {
			t.Errorf("%s: the credit is %d, expected %d", name, actual, test.expected)
		}
	}
}
