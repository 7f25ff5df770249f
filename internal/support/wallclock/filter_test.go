package wallclock

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

const day = 24 * time.Hour

func TestFilterAdoptsOnlySmallOrLastingSteps(t *testing.T) {
	type reading struct{ bootTime, clockError, expectedError time.Duration }
	for name, readings := range map[string][]reading{
		"corrected step ahead": {{time.Second, 9 * day, 0}, {3 * time.Second, 0, 0}, {2 * time.Hour, 0, 0}},
		"corrected step back":  {{time.Second, -9 * day, 0}, {time.Hour, -9 * day, 0}, {2 * time.Hour, 0, 0}},
		"lasting step":         {{time.Minute, day, 0}, {61*time.Minute - 1, day, 0}, {61 * time.Minute, day, day}},
		"step after an hour":   {{2 * time.Hour, 0, 0}, {4 * time.Hour, day, 0}},
		"second step":          {{time.Minute, day, 0}, {time.Hour, 2 * day, 0}, {119 * time.Minute, 2 * day, 0}, {2 * time.Hour, 2 * day, 2 * day}},
		"recurring step":       {{time.Minute, day, 0}, {2 * time.Minute, 0, 0}, {2 * time.Hour, day, 0}},
		"leap second":          {{time.Minute, -time.Second, -time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			var filter Filter
			origin := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
			require.Equal(t, filter.AddReading(origin, 0), origin)
			for _, next := range readings {
				trueTime := origin.Add(next.bootTime)
				require.Equal(t, filter.AddReading(trueTime.Add(next.clockError), next.bootTime).Sub(trueTime), next.expectedError)
				require.Equal(t, filter.GetStep(), next.clockError-next.expectedError)
			}
		})
	}
}

func TestReaderAdvancesDuringAStep(t *testing.T) {
	var clockError time.Duration
	readTime := NewReader(func() time.Time { return time.Now().Add(clockError) })
	clockError = 9 * day
	first := readTime()
	time.Sleep(time.Millisecond)
	require.Equal(t, readTime().Sub(first) >= time.Millisecond, true)
	require.Equal(t, time.Since(first).Abs() < time.Minute, true)
}
