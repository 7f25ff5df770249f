package client

import (
	"time"

	"mirova.example/viewsync/internal/session"
)

// partialRequestInterval lets instructions share a signature, which every verifying replica must check.
const partialRequestInterval = 2 * time.Millisecond

// GetSendDelay returns how long a caller of TrySendAll should still collect instructions for a partly filled request.
func (s *Session) GetSendDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := s.nextPartialAt - time.Since(s.client.startTime)
	// A time after 2157 has no monotonic reading, so nextPartialAt is far ahead once such a clock is corrected.
	if delay < 0 || delay > partialRequestInterval {
		return 0
	}
	return delay
}

// TrySendAll queues each list of instructions as one request, before the session sends any of them, so
// they travel together as far as the window allows. It never blocks. An error wraps ErrRefused.
func (s *Session) TrySendAll(requests [][][]byte) (calls []*Call, err error) {
	var queueCost int64
	for _, instructions := range requests {
		call, err := newCall(instructions)
		if err != nil {
			return nil, err
		}
		call.state.OnDone = func(*session.Call) { s.finishCall(call) }
		calls, queueCost = append(calls, call), queueCost+s.getQueueCost(call)
	}
	if !s.queue.TryAcquire(queueCost) {
		return nil, ErrQueueFull
	}
	s.update(func(now time.Duration) {
		s.nextPartialAt = now + partialRequestInterval
		for index := 0; index < len(calls) && err == nil; index++ {
			err = s.state.Submit(&calls[index].state)
		}
	})
	if err != nil { // A closed session refuses the first call.
		s.queue.Release(queueCost)
		return nil, err
	}
	return calls, nil
}
