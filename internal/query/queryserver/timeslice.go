package queryserver

import (
	"errors"
	"time"
)

// sliceLengths limits the first attempts of a participant's query. Its cost is unknown until it runs, so many expensive
// ones that begin at once would otherwise all precede a cheap one.
var sliceLengths = [...]time.Duration{10 * time.Millisecond, 50 * time.Millisecond}

var errPreempted = errors.New("the query has used up its time slice")

// timeSlice is the time for which one attempt of a query may read blocks while others wait for workers. The zero value has no end.
type timeSlice struct {
	length  time.Duration
	workers *fairQueue
	// startTime is that of the first call of checkTime.
	startTime time.Time
	// isExceeded means that checkTime has failed, so the attempt's answer must be discarded.
	isExceeded bool
}

// checkTime precedes each read of a block.
func (s *timeSlice) checkTime() error {
	if s.startTime.IsZero() {
		s.startTime = time.Now()
	}
	s.isExceeded = s.isExceeded || s.workers != nil && time.Since(s.startTime) > s.length && s.workers.hasWaiters()
	if s.isExceeded {
		return errPreempted
	}
	return nil
}
