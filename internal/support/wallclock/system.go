package wallclock

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// processStartTime has a monotonic reading, or else server.CheckStartTime ends the process.
var processStartTime = time.Now()

// GetMonotonicTime returns the current instant, for durations and comparisons with its other results. Unlike time.Now,
// it has a monotonic reading while the wall clock is past 2157. Its own wall reading ignores clock steps.
func GetMonotonicTime() time.Time { return processStartTime.Add(time.Since(processStartTime)) }

// ReadBootClock returns the time since the machine started. Unlike Go's monotonic clock, it includes suspensions.
func ReadBootClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) // Every kernel that Go supports has this clock.
	return time.Duration(reading.Nano())
}

// NewReader returns a function that passes readWallClock through a Filter. It is safe for concurrent use.
func NewReader(readWallClock func() time.Time) func() time.Time {
	var mutex sync.Mutex
	var filter Filter
	filter.AddReading(readWallClock(), ReadBootClock())
	return func() time.Time {
		mutex.Lock()
		defer mutex.Unlock()
		return filter.AddReading(readWallClock(), ReadBootClock())
	}
}
