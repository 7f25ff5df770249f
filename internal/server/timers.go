package server

import (
	"cmp"
	"container/heap"
	"time"

	"mirova.example/viewsync/internal/support/epoll"
)

// timers is a heap of callbacks behind one epoll.Timer. Except for run and close, its methods are called on the loop.
type timers struct {
	source     *epoll.Timer
	pending    timerHeap
	addedCount uint64
	// isRunningExpired defers arming until the expired callbacks have added their timers.
	isRunningExpired bool
}

type timer struct {
	deadline time.Duration
	// index orders timers with equal deadlines.
	index    uint64
	callback func()
}

func newTimers() (*timers, error) {
	source, err := epoll.NewTimer()
	return &timers{source: source}, err
}

// run calls onExpiry once and then whenever the first deadline has passed, until close.
func (t *timers) run(onExpiry func()) {
	t.source.Run(func() bool {
		onExpiry()
		return false
	})
}

func (t *timers) close() { t.source.Close() }

func (t *timers) add(now, delay time.Duration, callback func()) {
	t.addedCount++
	heap.Push(&t.pending, timer{deadline: now + max(delay, 0), index: t.addedCount, callback: callback})
	if t.pending[0].index == t.addedCount && !t.isRunningExpired {
		t.arm(now)
	}
}

// runExpired runs the callbacks that were due at its start, so other events get a turn between a
// callback and the timers that it adds.
func (t *timers) runExpired(getTime func() time.Duration) {
	t.isRunningExpired = true
	for now, lastIndex := getTime(), t.addedCount; len(t.pending) > 0 && t.pending[0].deadline <= now && t.pending[0].index <= lastIndex; {
		heap.Pop(&t.pending).(timer).callback()
	}
	t.isRunningExpired = false
	if len(t.pending) > 0 {
		t.arm(getTime())
	}
}

func (t *timers) arm(now time.Duration) { t.source.Arm(t.pending[0].deadline - now) }

type timerHeap []timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].deadline, h[j].deadline), cmp.Compare(h[i].index, h[j].index)) < 0
}

func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *timerHeap) Push(value any) { *h = append(*h, value.(timer)) }

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	value := (*h)[last]
	(*h)[last] = timer{}
	*h = (*h)[:last]
	return value
}
