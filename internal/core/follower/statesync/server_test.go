package statesync

import (
	"testing"
	"time"
)

func TestSustainedBudgetSavesUpOneBurst(t *testing.T) {
	const rate, burst, responseSize = 1000, 5000, 100
	var budget sustainedBudget
	servedSize := 0
	for now := time.Hour; now < time.Hour+10*time.Second; now += time.Millisecond {
		if budget.getWait(now, rate, burst) <= 0 {
			budget.debt += responseSize
			servedSize += responseSize
		}
	}
	if expected := burst + 10*rate; servedSize != expected {
		t.Errorf("served %d bytes in 10 s after an idle hour, expected %d", servedSize, expected)
	}
}
