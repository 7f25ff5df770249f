// Package wallclock provides a time of day that ignores short-lived steps of the system clock.
// See journal/clock-steps.md.
package wallclock

import "time"

const (
	// Tolerance is the largest difference at which two clocks agree. It exceeds a leap second.
	Tolerance = 2 * time.Second
	// AdoptionDelay is how long a step beyond Tolerance must last before it is trusted.
	AdoptionDelay = time.Hour
	// MaxLead is the largest lead of a replica's clock that it trusts without evidence. An idle ledger commits a block a day.
	MaxLead = 25 * time.Hour
)

// Filter derives the trusted time from readings of the wall clock and the boot clock. The zero value
// trusts its first reading. It is deterministic, and not safe for concurrent use.
type Filter struct {
	// LimitsLead means that only AdoptStep adopts a step ahead by more than MaxLead, however long it lasts.
	LimitsLead bool
	// Each origin is the time of day at boot time 0: by the last trusted reading, and by the last reading.
	trustedOrigin, latestOrigin time.Time
	// steppedAt is the boot time of the last step.
	steppedAt time.Duration
}

// AddReading returns wallTime, or during a step the last trusted time plus the boot time since then.
func (f *Filter) AddReading(wallTime time.Time, bootTime time.Duration) time.Time {
	origin := wallTime.Round(0).Add(-bootTime) // Round removes the monotonic reading, which would hide every step.
	if origin.Sub(f.latestOrigin).Abs() > Tolerance {
		f.steppedAt = bootTime
	}
	f.latestOrigin = origin
	isTooFarAhead := f.LimitsLead && f.GetStep() > MaxLead
	hasLasted := bootTime-f.steppedAt >= AdoptionDelay && !isTooFarAhead
	if f.trustedOrigin.IsZero() || f.GetStep().Abs() <= Tolerance || hasLasted {
		f.AdoptStep()
	}
	return f.trustedOrigin.Add(bootTime)
}

// GetStep returns how far the last reading was ahead of the trusted time. It is 0 unless a step is being ignored.
func (f *Filter) GetStep() time.Duration { return f.latestOrigin.Sub(f.trustedOrigin) }

// GetOrigin returns the time of day at boot time 0, by the last reading.
func (f *Filter) GetOrigin() time.Time { return f.latestOrigin }

// AdoptStep trusts the last reading.
func (f *Filter) AdoptStep() { f.trustedOrigin = f.latestOrigin }

// ShortenLead moves the trusted time ahead by distance, but not past the last reading, which is ahead of it.
func (f *Filter) ShortenLead(distance time.Duration) {
	f.trustedOrigin = f.trustedOrigin.Add(min(distance, f.GetStep()))
}

// IgnoreLead treats the last reading as a step of lead at bootTime, although it may have been the first.
func (f *Filter) IgnoreLead(lead, bootTime time.Duration) {
	f.trustedOrigin, f.steppedAt = f.latestOrigin.Add(-lead), bootTime
}
