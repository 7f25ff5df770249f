package simulation

import "time"

// event is a callback that is due at a simulated time. The order field breaks
// ties, so events with equal times run in the order of scheduling.
type event struct {
	due      time.Duration
	order    uint64
	callback func()
}

func (e *event) precedes(other *event) bool {
	return e.due < other.due || e.due == other.due && e.order < other.order
}

// scheduler is the simulated clock and a binary min-heap of pending events. It
// does not use container/heap, whose interface allocates on every push.
type scheduler struct {
	now        time.Duration
	eventCount uint64
	heap       []event
}

// schedule runs callback after delay. A negative delay counts as zero.
func (s *scheduler) schedule(delay time.Duration, callback func()) {
	s.eventCount++
	s.heap = append(s.heap, event{due: s.now + max(delay, 0), order: s.eventCount, callback: callback})
	for index := len(s.heap) - 1; index > 0; {
		parent := (index - 1) / 2
		if !s.heap[index].precedes(&s.heap[parent]) {
			break
		}
		s.heap[index], s.heap[parent] = s.heap[parent], s.heap[index]
		index = parent
	}
}

// runNext runs the earliest event if it is due by deadline and reports whether
// it did. Otherwise it advances the clock to deadline.
func (s *scheduler) runNext(deadline time.Duration) bool {
	if len(s.heap) == 0 || s.heap[0].due > deadline {
		s.now = max(s.now, deadline)
		return false
	}
	next := s.removeEarliest()
	s.now = next.due
	next.callback()
	return true
}

func (s *scheduler) removeEarliest() event {
	earliest, last := s.heap[0], len(s.heap)-1
	s.heap[0], s.heap[last] = s.heap[last], event{}
	s.heap = s.heap[:last]
	for index := 0; ; {
		child := 2*index + 1
		if child+1 < last && s.heap[child+1].precedes(&s.heap[child]) {
			child++
		}
		if child >= last || !s.heap[child].precedes(&s.heap[index]) {
			return earliest
		}
		s.heap[index], s.heap[child] = s.heap[child], s.heap[index]
		index = child
	}
}
