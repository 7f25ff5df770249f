package peers

import "time"

// A Backoff lasts backoffGrowthFactor times as long as the previous one, up to maxBackoffFactor times the first.
const backoffGrowthFactor, maxBackoffFactor, backoffMemoryFactor = 4, 64, 8

// Backoff is the period for which a peer or a lane is avoided after a failure. The zero value is inactive.
type Backoff struct {
	period, endsAt time.Duration
}

// RecordFailure starts a period unless one is active, and reports whether it did. The period is firstPeriod, or
// longer if the previous one ended less than backoffMemoryFactor times its length ago.
func (b *Backoff) RecordFailure(now, firstPeriod time.Duration) bool {
	if b.IsActive(now) {
		return false
	}
	if now < b.endsAt+backoffMemoryFactor*b.period {
		b.period = min(backoffGrowthFactor*b.period, maxBackoffFactor*firstPeriod)
	} else {
		b.period = firstPeriod
	}
	b.endsAt = now + b.period
	return true
}

// IsActive reports whether a period includes now.
func (b *Backoff) IsActive(now time.Duration) bool { return now < b.endsAt }
