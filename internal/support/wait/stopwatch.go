package wait

import (
	"sync/atomic"
	"time"
)

// Stopwatch measures one wait at a time. The zero value is stopped, and ready for concurrent use.
type Stopwatch struct{ startTime atomic.Pointer[time.Time] }

// Start does nothing while the stopwatch runs.
func (s *Stopwatch) Start() { s.startTime.CompareAndSwap(nil, new(time.Now())) }

// Stop ends the measurement.
func (s *Stopwatch) Stop() { s.startTime.Store(nil) }

// GetElapsed returns 0 unless the stopwatch runs.
func (s *Stopwatch) GetElapsed() time.Duration {
	if startTime := s.startTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

// HasExceeded reports whether the stopwatch has been running for longer than limit, which is not negative.
func (s *Stopwatch) HasExceeded(limit time.Duration) bool { return s.GetElapsed() > limit }
