package environment

import "time"

// Pacer spaces out an action that is attempted after every event.
type Pacer struct {
	clock     Clock
	nextRunAt time.Duration
	// eventAt is the time of the earliest scheduled event, or 0.
	eventAt time.Duration
}

// NewPacer returns a Pacer that is ready.
func NewPacer(clock Clock) *Pacer { return &Pacer{clock: clock} }

// IsReady reports whether the interval has passed. If not, it schedules an event for then.
func (p *Pacer) IsReady() bool { return p.IsDue(p.nextRunAt) }

// IsDue reports whether dueAt has passed. If not, it makes sure that an event comes no later.
func (p *Pacer) IsDue(dueAt time.Duration) bool {
	wait := dueAt - p.clock.Now()
	if wait > 0 && (p.eventAt == 0 || dueAt < p.eventAt) {
		p.eventAt = dueAt
		p.clock.After(wait, func() {
			if p.eventAt == dueAt {
				p.eventAt = 0
			}
		})
	}
	return wait <= 0
}

// StartInterval begins an interval during which IsReady is false.
func (p *Pacer) StartInterval(interval time.Duration) { p.nextRunAt = p.clock.Now() + interval }
