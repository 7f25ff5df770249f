package client

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestSendDelayEndsAfterAClockPast2157IsCorrected(t *testing.T) {
	const clockStepPast2157, usualDelay = 200 * 365 * 24 * time.Hour, 14 * time.Millisecond
	for remaining, expected := range map[time.Duration]time.Duration{usualDelay: usualDelay, -usualDelay: 0, clockStepPast2157: 0} {
		require.Equal(t, limitSendDelay(remaining), expected)
	}
}
