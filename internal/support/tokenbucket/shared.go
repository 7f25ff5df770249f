package tokenbucket

import (
	"slices"
	"time"
)

// Shared holds one bucket for each key. Limit.Burst is the capacity of each, and Limit.Rate is divided equally among
// those that are not full. So each key has an equal share of the rate, and gets more only while others leave it
// unused. The zero value is full.
type Shared[Key comparable] struct {
	// level counts the tokens that a bucket would have received by updatedAt if it had never been full.
	level     float64
	updatedAt time.Duration
	// fullLevels holds the level at which each bucket is full, and pendingLevels those above level, sorted.
	fullLevels    map[Key]float64
	pendingLevels []float64
}

func (s *Shared[Key]) refill(now time.Duration, limit Limit) {
	tokens, fullCount := max(now-s.updatedAt, 0).Seconds()*limit.Rate, 0
	s.updatedAt = max(s.updatedAt, now)
	for ; fullCount < len(s.pendingLevels); fullCount++ {
		bucketCount := float64(len(s.pendingLevels) - fullCount)
		if level := s.level + tokens/bucketCount; level < s.pendingLevels[fullCount] {
			s.level = level
			break
		}
		tokens = max(0, tokens-(s.pendingLevels[fullCount]-s.level)*bucketCount)
		s.level = s.pendingLevels[fullCount]
	}
	s.pendingLevels = slices.Delete(s.pendingLevels, 0, fullCount)
}

// CountRefilling returns the number of buckets that were not full at the last call of another method.
func (s *Shared[Key]) CountRefilling() int { return len(s.pendingLevels) }

// Take removes cost tokens from the bucket of key, whether or not they are there.
func (s *Shared[Key]) Take(now time.Duration, limit Limit, key Key, cost float64) {
	s.refill(now, limit)
	if s.fullLevels == nil {
		s.fullLevels = map[Key]float64{}
	}
	if index, isPending := slices.BinarySearch(s.pendingLevels, s.fullLevels[key]); isPending {
		s.pendingLevels = slices.Delete(s.pendingLevels, index, index+1)
	}
	fullLevel := max(s.fullLevels[key], s.level) + cost
	index, _ := slices.BinarySearch(s.pendingLevels, fullLevel)
	s.fullLevels[key], s.pendingLevels = fullLevel, slices.Insert(s.pendingLevels, index, fullLevel)
}

// GetWait returns the time until the bucket of key is no longer overdrawn, if no more tokens are taken from any.
func (s *Shared[Key]) GetWait(now time.Duration, limit Limit, key Key) time.Duration {
	s.refill(now, limit)
	overdraft, tokens := s.fullLevels[key]-s.level-limit.Burst, 0.0
	if overdraft <= 0 {
		return 0
	}
	for _, fullLevel := range s.pendingLevels {
		tokens += min(fullLevel-s.level, overdraft)
	}
	return time.Duration(tokens / limit.Rate * float64(time.Second))
}
