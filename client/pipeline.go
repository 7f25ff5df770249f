package client

import (
	"time"

	"mirova.example/viewsync/internal/session"
)

// maxSendDelay exceeds every delay that an origin can ask for.
const maxSendDelay = 100 * time.Millisecond

// GetSendDelay returns how long a caller of TrySendAll should still collect instructions for a partly filled request.
func (s *Session) GetSendDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return limitSendDelay(s.state.GetNextSendTime() - time.Since(s.client.startTime))
}

// GetSendTimeAfter returns the first time after readyTime at which the origin expects requests. While the origin has no
// regular schedule, the result is the end of the send delay, which may precede readyTime.
func (s *Session) GetSendTimeAfter(readyTime time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(s.client.startTime)
	remaining := s.state.GetSendTimeAfter(elapsed+readyTime.Sub(now)) - elapsed
	return now.Add(min(remaining, limitSendDelay(remaining)))
}

func limitSendDelay(remaining time.Duration) time.Duration {
	// A time after 2157 has no monotonic reading, so the last send is far ahead once such a clock is corrected.
	if remaining < 0 || remaining > maxSendDelay {
		return 0
	}
	return remaining
}

// TrySendAll queues each list of instructions as one request, before the session sends any of them, so
// they travel together at once, as far as the window allows. It never blocks. An error wraps ErrRefused.
func (s *Session) TrySendAll(requests [][][]byte) (calls []*Call, err error) {
	var queueCost int64
	for _, instructions := range requests {
		call, err := s.client.newCall(instructions)
		if err != nil {
			return nil, err
		}
		call.state.IsDue = true
		call.state.OnDone = func(*session.Call) { s.finishCall(call) }
		calls, queueCost = append(calls, call), queueCost+s.getQueueCost(call)
	}
	if !s.queue.TryAcquire(queueCost) {
		return nil, ErrQueueFull
	}
	s.update(func(time.Duration) {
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
