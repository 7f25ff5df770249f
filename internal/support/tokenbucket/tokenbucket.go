// Package tokenbucket limits rates in deterministic code, which reads no clock.
package tokenbucket

import "time"

// Limit is the refill rate, in tokens per second, and the capacity of a bucket. It may change between calls.
type Limit struct {
	Rate, Burst float64
}

// Bucket may be overdrawn, because a cost is often known only afterwards. The zero value is full.
type Bucket struct {
	// deficit is the capacity minus the tokens at updatedAt.
	deficit   float64
	updatedAt time.Duration
}

// GetTokens returns the tokens at now, which are negative in an overdrawn bucket.
func (b *Bucket) GetTokens(now time.Duration, limit Limit) float64 {
	if b.deficit > 0 {
		b.deficit = max(0, b.deficit-(now-b.updatedAt).Seconds()*limit.Rate)
	}
	b.updatedAt = now
	return limit.Burst - b.deficit
}

// SetTokens replaces the tokens at now. They may exceed the capacity, at which refilling stops.
func (b *Bucket) SetTokens(now time.Duration, limit Limit, tokens float64) {
	b.deficit, b.updatedAt = limit.Burst-tokens, now
}

// Take removes cost tokens, whether or not they are there.
func (b *Bucket) Take(now time.Duration, limit Limit, cost float64) {
	b.SetTokens(now, limit, b.GetTokens(now, limit)-cost)
}

// TryTake removes cost tokens if they are there, and reports whether it did.
func (b *Bucket) TryTake(now time.Duration, limit Limit, cost float64) bool {
	if b.GetTokens(now, limit) < cost {
		return false
	}
	b.deficit += cost
	return true
}

// GetWait returns the time until the bucket is no longer overdrawn.
func (b *Bucket) GetWait(now time.Duration, limit Limit) time.Duration {
	return time.Duration(max(0, -b.GetTokens(now, limit)) / limit.Rate * float64(time.Second))
}
