package environment

import (
	"log/slog"
	"time"
)

// Runtime is an Environment with the node's diagnostics. It holds no protocol state.
type Runtime struct {
	Environment
	// IsClockUnchecked, if set, reports that the wall clock has yet to be compared with those of the peers, so no reading may be signed.
	IsClockUnchecked func() bool
	// NeedsPreciseTime, if set, is that of application.PreciseTimeUser.
	NeedsPreciseTime func() bool
	// CountDeadlines, if set, is that of application.DeadlineCounter.
	CountDeadlines func() uint64
	Logger         *slog.Logger
	// OnMark, if set, is called with the name of each rare branch that is reached.
	OnMark func(name string)
	// OnStage, if set, is called at the end of each stage.
	OnStage func(stage Stage, duration time.Duration)
}

// Mark records that a rare branch was reached, for coverage reports and metrics.
func (r Runtime) Mark(name string) {
	if r.OnMark != nil {
		r.OnMark(name)
	}
}

// WrapCallbacks returns a runtime that passes the callback of each timer and task to run, instead of
// calling it.
func (r Runtime) WrapCallbacks(run func(callback func())) Runtime {
	r.Environment = &wrappingEnvironment{Environment: r.Environment, run: run}
	return r
}

type wrappingEnvironment struct {
	Environment
	run func(callback func())
}

func (e *wrappingEnvironment) After(delay time.Duration, callback func()) {
	e.Environment.After(delay, func() { e.run(callback) })
}

func (e *wrappingEnvironment) Submit(queue Queue, work, done func()) {
	e.Environment.Submit(queue, work, func() { e.run(done) })
}
