package epoll

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is a timerfd in the runtime's network poller. The runtime's own timers fire up to a millisecond late in an
// idle process, because epoll_wait counts in milliseconds; see journal/event-loop.md.
type Timer struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
}

// NewTimer returns a timer that is not armed.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timer: %w", err)
	}
	t := &Timer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// Arm makes the timer expire after delay, in place of any earlier setting. It must not follow Close.
func (t *Timer) Arm(delay time.Duration) {
	// A zero value would disarm the timer. The call fails only for an invalid descriptor or value.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("timerfd_settime(%d, %v): %v", t.descriptor, delay, errno))
	}
}

// Run calls onExpiry once and then whenever the timer expires, until it returns true or the timer is closed. The descriptor
// is never read: the poller is edge-triggered, and arming resets the expiry count.
func (t *Timer) Run(onExpiry func() (isDone bool)) {
	_ = t.raw.Read(func(uintptr) bool { return onExpiry() })
}

// Sleep arms the timer and waits until it expires or is closed.
func (t *Timer) Sleep(duration time.Duration) {
	isArmed := false
	t.Run(func() bool {
		if isArmed {
			return true
		}
		isArmed = true
		t.Arm(duration)
		return false
	})
}

// Close ends Run, and waits until it has returned.
func (t *Timer) Close() { _ = t.file.Close() }
