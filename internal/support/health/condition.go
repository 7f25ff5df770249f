package health

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Condition is one named way of being stuck. It is safe for concurrent use. Its causes are served
// without credentials, so they must hold no payment data or secrets.
type Condition struct {
	name     string
	severity Severity
	delay    time.Duration
	logger   *slog.Logger
	gauge    prometheus.Gauge
	// problem is read without the mutex, so that a blocked log write does not block the status.
	problem atomic.Pointer[Problem]

	mutex    sync.Mutex
	isClosed bool
	// reported is the occurrence that Report maintains, or nil.
	reported *occurrence
	// overdue holds the occurrences that have lasted for delay, oldest first.
	overdue []*occurrence
}

// occurrence is an interval during which a condition holds.
type occurrence struct {
	start    time.Time
	describe func() string
	timer    *time.Timer
	hasEnded bool
}

// Report sets the current cause of the condition. A nil cause means that it does not hold.
func (c *Condition) Report(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case cause != nil && c.reported == nil:
		c.reported = c.beginOccurrence(cause.Error)
	case cause != nil:
		c.reported.describe = cause.Error
		c.publishProblem()
	case c.reported != nil:
		c.endOccurrence(c.reported)
		c.reported = nil
	}
}

// TrackOperation makes the condition hold until finish is called, for an operation that may never
// return. Operations may overlap; each has its own delay.
func (c *Condition) TrackOperation(description string) (finish func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tracked := c.beginOccurrence(func() string { return fmt.Sprintf("%s has not finished after %v", description, c.delay) })
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.endOccurrence(tracked)
	}
}

func (c *Condition) beginOccurrence(describe func() string) *occurrence {
	begun := &occurrence{start: time.Now(), describe: describe}
	if c.delay == 0 {
		c.markOverdue(begun)
		return begun
	}
	begun.timer = time.AfterFunc(c.delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !begun.hasEnded && !c.isClosed {
			c.markOverdue(begun)
		}
	})
	return begun
}

func (c *Condition) markOverdue(current *occurrence) {
	c.overdue = append(c.overdue, current)
	c.publishProblem()
}

func (c *Condition) endOccurrence(ended *occurrence) {
	ended.hasEnded = true
	if ended.timer != nil {
		ended.timer.Stop()
	}
	c.overdue = slices.DeleteFunc(c.overdue, func(current *occurrence) bool { return current == ended })
	c.publishProblem()
}

func (c *Condition) publishProblem() {
	if len(c.overdue) == 0 {
		c.gauge.Set(0)
		if previous := c.problem.Swap(nil); previous != nil {
			c.logger.Info("problem resolved", "problem", c.name, "duration", time.Since(previous.Since).Round(time.Millisecond))
		}
		return
	}
	oldest := c.overdue[0]
	problem := &Problem{Name: c.name, Severity: c.severity, Cause: oldest.describe(), Since: oldest.start}
	c.gauge.Set(1)
	if c.problem.Swap(problem) == nil {
		level := slog.LevelWarn
		if c.severity == Critical {
			level = slog.LevelError
		}
		c.logger.Log(context.Background(), level, "problem detected", "problem", c.name, "cause", problem.Cause)
	}
}
