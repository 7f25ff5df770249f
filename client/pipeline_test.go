package client

import (
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestSendDelayEndsAfterAClockPast2157IsCorrected(t *testing.T) {
	const clockStepPast2157 = 200 * 365 * 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		for nextPartialAt, expected := range map[time.Duration]time.Duration{
			partialRequestInterval: partialRequestInterval, -partialRequestInterval: 0, clockStepPast2157: 0,
		} {
			s := &Session{client: &Client{startTime: time.Now()}, nextPartialAt: nextPartialAt}
			require.Equal(t, s.GetSendDelay(), expected)
		}
	})
}
