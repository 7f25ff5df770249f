package environment

import "time"

// Pacer spaces out an action that is attempted after every event.
type Pacer struct {
	clock       Clock
	nextRunAt   time.Duration
	isScheduled bool
}

// NewPacer returns a Pacer that is ready.
func NewPacer(clock Clock) *Pacer { return &Pacer{clock: clock} }

// IsReady reports whether the interval has passed. If not, it schedules an event for then.
func (p *Pacer) IsReady() bool {
	wait := p.nextRunAt - p.clock.Now()
	if wait > 0 && !p.isScheduled {
		p.isScheduled = true
		p.clock.After(wait, func() { p.isScheduled = false })
	}
	return wait <= 0
}

// StartInterval begins an interval during which IsReady is false.
func (p *Pacer) StartInterval(interval time.Duration) { p.nextRunAt = p.clock.Now() + interval }
