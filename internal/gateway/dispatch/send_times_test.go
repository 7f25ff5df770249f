package dispatch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

const millisecond = time.Millisecond

func getTestTime(milliseconds int) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(milliseconds) * millisecond)
}

// newTestSchedule returns the schedule of an origin that expects requests at each multiple of 20 ms.
func newTestSchedule(writeDuration time.Duration) schedule {
	const interval = 20 * millisecond
	return schedule{func(readyTime time.Time) time.Time { return readyTime.Truncate(interval).Add(interval) }, writeDuration}
}

func delaySchedule(original schedule, delay time.Duration) schedule {
	return schedule{func(readyTime time.Time) time.Time {
		return original.getSendTimeAfter(readyTime.Add(-delay)).Add(delay)
	}, original.writeDuration}
}

func TestRequestsAreReadOnceForEachBatch(t *testing.T) {
	for previous, expected := range map[int]int{13: 33, 14: 33, 20: 33, 32: 33, 33: 53} {
		require.Equal(t, newTestSchedule(5*millisecond).getReadTime(getTestTime(previous)), getTestTime(expected))
	}
}

func TestAuditLogIsWrittenOnceForEachBatch(t *testing.T) {
	for name, test := range map[string]struct{ usualDuration, start, end, correction, now, expected int }{
		"after a usual write":               {usualDuration: 5, start: 15, end: 20, now: 20, expected: 35},
		"after a fast write":                {usualDuration: 5, start: 15, end: 16, now: 16, expected: 35},
		"after a corrected batch time":      {usualDuration: 5, start: 15, end: 20, correction: 3, now: 28, expected: 38},
		"after a write between batches":     {usualDuration: 5, start: 5, end: 10, now: 13, expected: 15},
		"after a slow write":                {usualDuration: 5, start: 15, end: 36, now: 36, expected: 36},
		"after a write that missed a batch": {usualDuration: 5, start: 15, end: 38, now: 38, expected: 55},
		"on a slow disk":                    {usualDuration: 25, start: 15, end: 40, now: 40, expected: 55},
		"after a pause":                     {usualDuration: 5, start: 15, end: 20, now: 105, expected: 105},
		"at the read after a pause":         {usualDuration: 5, start: 15, end: 20, now: 113, expected: 115},
	} {
		t.Run(name, func(t *testing.T) {
			current := newTestSchedule(time.Duration(test.usualDuration) * millisecond)
			var times sendTimes
			times.recordWrite(current.planWrite(getTestTime(test.start)), getTestTime(test.end))
			current = delaySchedule(current, time.Duration(test.correction)*millisecond)
			now := getTestTime(test.now)
			require.Equal(t, now.Add(times.getDelay(current, now)), getTestTime(test.expected))
		})
	}
}
