package link

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stream reads and writes a TCP connection with raw system calls on its non-blocking descriptor. The
// ordinary path wakes the runtime's monitor thread whenever the process was idle; see journal/transport.md.
type stream struct {
	raw syscall.RawConn

	// State of the one reader.
	reading  transfer
	readFunc func(descriptor uintptr) bool

	// State of the one writer.
	writing     transfer
	writeFunc   func(descriptor uintptr) bool
	shouldBlock bool
}

// transfer holds the argument and results of one read or write, so that its callback is allocated once.
type transfer struct {
	buffer []byte
	size   int
	errno  syscall.Errno
}

func (t *transfer) call(number, descriptor uintptr) {
	for {
		size, _, errno := unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		if errno != unix.EINTR {
			t.size, t.errno = int(size), errno
			return
		}
	}
}

func newStream(tcp *net.TCPConn) (*stream, error) {
	raw, err := tcp.SyscallConn()
	s := &stream{raw: raw}
	s.readFunc = func(descriptor uintptr) bool {
		s.reading.call(unix.SYS_READ, descriptor)
		return s.reading.errno != unix.EAGAIN
	}
	s.writeFunc = func(descriptor uintptr) bool {
		s.writing.call(unix.SYS_WRITE, descriptor)
		return s.writing.errno != unix.EAGAIN || !s.shouldBlock
	}
	return s, err
}

func (s *stream) read(buffer []byte) (int, error) {
	s.reading.buffer = buffer
	switch err := s.raw.Read(s.readFunc); {
	case err != nil:
		return 0, err
	case s.reading.errno != 0:
		return 0, os.NewSyscallError("read", s.reading.errno)
	case s.reading.size == 0:
		return 0, io.EOF
	}
	return s.reading.size, nil
}

// write writes a prefix of data, which is not empty.
func (s *stream) write(data []byte, shouldBlock bool) (int, error) {
	s.writing.buffer, s.shouldBlock = data, shouldBlock
	err := s.raw.Write(s.writeFunc)
	s.writing.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.writing.errno == unix.EAGAIN:
		return 0, errWouldBlock
	case s.writing.errno != 0:
		return 0, os.NewSyscallError("write", s.writing.errno)
	}
	return s.writing.size, nil
}
