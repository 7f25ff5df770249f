package server

import (
	"cmp"
	"container/heap"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timers is a heap of callbacks behind one timerfd. The runtime's timers fire up to a millisecond
// late in an idle process, because epoll_wait counts in milliseconds; see journal/event-loop.md.
// Except for run and close, its methods are called on the loop.
type timers struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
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
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timer: %w", err)
	}
	t := &timers{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// run calls onExpiry once and then whenever the timerfd expires, until close. The descriptor is never
// read: the poller is edge-triggered, and arming resets the expiry count.
func (t *timers) run(onExpiry func()) {
	_ = t.raw.Read(func(uintptr) bool {
		onExpiry()
		return false
	})
}

func (t *timers) close() { _ = t.file.Close() }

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

func (t *timers) arm(now time.Duration) {
	// A zero value would disarm the timer. The call fails only for an invalid descriptor or value.
	value := unix.NsecToTimespec(int64(max(t.pending[0].deadline-now, 1)))
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: value}, nil); err != nil {
		panic(fmt.Sprintf("timerfd_settime(%d, %v): %v", t.descriptor, value, err))
	}
}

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
