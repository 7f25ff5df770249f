package poller

import (
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	isSupported = true
	inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP
)

// readySet reports the descriptors that have input. Input wakes no thread except during waitForInput.
type readySet struct {
	// sockets is a level-triggered epoll instance.
	sockets int
	events  []unix.EpollEvent
	ready   []int
	// signal is an epoll instance in the runtime's network poller. It watches sockets in one-shot mode.
	signal *os.File
}

func newReadySet() (*readySet, error) {
	sockets, socketsError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	signal, signalError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	addError := unix.EpollCtl(signal, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	err := errors.Join(socketsError, signalError, addError, unix.SetNonblock(signal, true))
	set := &readySet{sockets: sockets, events: make([]unix.EpollEvent, maxReadyCount), signal: os.NewFile(uintptr(signal), "epoll")}
	if err != nil {
		set.stopWaiting()
		set.close()
		return nil, err
	}
	return set, nil
}

// addDescriptor also reports descriptor while it is writable, until watchOnlyInput.
func (s *readySet) addDescriptor(descriptor int) error {
	return unix.EpollCtl(s.sockets, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: inputEvents | unix.EPOLLOUT, Fd: int32(descriptor)})
}

func (s *readySet) watchOnlyInput(descriptor int) {
	// It fails only if descriptor is not in the set.
	_ = unix.EpollCtl(s.sockets, unix.EPOLL_CTL_MOD, descriptor, &unix.EpollEvent{Events: inputEvents, Fd: int32(descriptor)})
}

func (s *readySet) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(s.sockets, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only if descriptor is not in the set.
}

// listReady does not block. Its result is valid until the next call.
func (s *readySet) listReady() []int {
	count, _ := convertResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.sockets), uintptr(unsafe.Pointer(&s.events[0])), uintptr(len(s.events)), 0, 0, 0))
	s.ready = s.ready[:0]
	for _, event := range s.events[:count] {
		s.ready = append(s.ready, int(event.Fd))
	}
	return s.ready
}

// hasPeerClosed describes the descriptor at index in the latest result of listReady.
func (s *readySet) hasPeerClosed(index int) bool {
	return s.events[index].Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
}

// waitForInput returns once a descriptor is ready, or stopWaiting has been called.
func (s *readySet) waitForInput() {
	// The calls below fail only after stopWaiting.
	raw, _ := s.signal.SyscallConn()
	_ = raw.Control(func(signal uintptr) {
		_ = unix.EpollCtl(int(signal), unix.EPOLL_CTL_MOD, s.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	})
	_ = raw.Read(func(signal uintptr) bool {
		count, _ := unix.EpollWait(int(signal), s.events[:1], 0)
		return count != 0
	})
}

func (s *readySet) stopWaiting() { _ = s.signal.Close() }

func (s *readySet) close() { _ = unix.Close(s.sockets) }

func duplicateDescriptor(tcp *net.TCPConn) (duplicate int, err error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return -1, err
	}
	controlError := raw.Control(func(original uintptr) { duplicate, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlError, err)
}

// readDescriptor and writeDescriptor never block, so they bypass the scheduler, which would wake its monitor thread.
func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return convertResult(unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0))
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	return convertResult(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0))
}

func convertResult(result, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
