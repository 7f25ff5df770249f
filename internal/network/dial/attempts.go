package dial

import (
	"context"
	"math/bits"
)

// attemptSlots bounds overlapping attempts without a timeout. Attempt k cancels the previous attempt in
// the slot whose index is the number of trailing zero bits of k, so slot i keeps an attempt while the
// next 2^(i+1) start. An operation that needs time T therefore succeeds within 3T of becoming possible,
// whatever happened before.
type attemptSlots struct {
	startedCount uint
	cancels      []context.CancelFunc
}

func newAttemptSlots(slotCount int) attemptSlots {
	return attemptSlots{cancels: make([]context.CancelFunc, slotCount)}
}

// startAttempt returns the context of a new attempt. The first one gets the longest lifetime.
func (s *attemptSlots) startAttempt(ctx context.Context) context.Context {
	index := min(bits.TrailingZeros(s.startedCount), len(s.cancels)-1)
	s.startedCount++
	if cancel := s.cancels[index]; cancel != nil {
		cancel()
	}
	ctx, s.cancels[index] = context.WithCancel(ctx)
	return ctx
}
