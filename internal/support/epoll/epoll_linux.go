// Package epoll watches sockets outside the runtime's network poller, which wakes two threads for each packet that
// reaches an idle process. Its calls never block, so they bypass the scheduler, which would wake its monitor thread.
package epoll

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// HangupEvents are the events of a socket whose input has ended.
const HangupEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR

// Set reports the descriptors that are ready. An event wakes no thread except during WaitForEvent. One goroutine
// at a time may call ListEvents and WaitForEvent.
type Set struct {
	sockets int
	events  []unix.EpollEvent
	// signal is an epoll instance in the runtime's network poller. It watches sockets in one-shot mode.
	signal    *os.File
	rawSignal syscall.RawConn
}

// NewSet returns an empty set whose ListEvents returns at most maxEventCount events.
func NewSet(maxEventCount int) (*Set, error) {
	sockets, socketsError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	signal, signalError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	addError := unix.EpollCtl(signal, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	err := errors.Join(socketsError, signalError, addError, unix.SetNonblock(signal, true))
	s := &Set{sockets: sockets, events: make([]unix.EpollEvent, maxEventCount), signal: os.NewFile(uintptr(signal), "epoll")}
	if err == nil {
		s.rawSignal, err = s.signal.SyscallConn()
	}
	if err != nil {
		s.StopWaiting()
		s.Close()
		return nil, err
	}
	return s, nil
}

// AddDescriptor watches descriptor for events.
func (s *Set) AddDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(s.sockets, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// SetEvents replaces the events of descriptor, if it is in the set.
func (s *Set) SetEvents(descriptor int, events uint32) {
	_ = unix.EpollCtl(s.sockets, unix.EPOLL_CTL_MOD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// RemoveDescriptor stops watching descriptor, if it is in the set.
func (s *Set) RemoveDescriptor(descriptor int) {
	_ = unix.EpollCtl(s.sockets, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// ListEvents does not block. Its result is valid until the next call of ListEvents or WaitForEvent.
func (s *Set) ListEvents() []unix.EpollEvent { return pollEvents(uintptr(s.sockets), s.events) }

func pollEvents(instance uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	count, _ := convertResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, instance, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0))
	return events[:count]
}

// WaitForEvent returns once a descriptor is ready, or StopWaiting has been called.
func (s *Set) WaitForEvent() {
	isArmed := false
	// The calls fail only after StopWaiting.
	_ = s.rawSignal.Read(func(signal uintptr) bool {
		if !isArmed {
			isArmed = true
			_ = unix.EpollCtl(int(signal), unix.EPOLL_CTL_MOD, s.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return len(pollEvents(signal, s.events[:1])) > 0
	})
}

// StopWaiting ends the current call of WaitForEvent, and all later ones.
func (s *Set) StopWaiting() { _ = s.signal.Close() }

// Close follows StopWaiting and the last use of the set.
func (s *Set) Close() { _ = unix.Close(s.sockets) }

// DuplicateDescriptor returns a descriptor of the socket of connection. Once connection is closed, the runtime's
// network poller no longer watches that socket.
func DuplicateDescriptor(connection syscall.Conn) (duplicate int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return -1, err
	}
	controlError := raw.Control(func(original uintptr) { duplicate, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlError, err)
}

// ReadSocket fails with unix.EAGAIN if the socket has no input.
func ReadSocket(descriptor int, buffer []byte) (int, error) {
	return convertResult(unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0))
}

// WriteSocket writes a prefix of data. It fails with unix.EAGAIN if the send buffer is full.
func WriteSocket(descriptor int, data []byte) (int, error) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	return convertResult(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0))
}

func convertResult(result, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
