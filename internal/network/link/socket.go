package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// outputLimit bounds the ciphertext that is buffered. A flush stays far below it; only a remote end
// that requests TLS key updates and never reads can reach it.
const outputLimit = 1 << 20

var (
	errWouldBlock = errors.New("socket send buffer is full")
	errOutputFull = errors.New("remote end does not read TLS responses")

	outputPool = sync.Pool{New: func() any { return new([]byte) }}
)

// socket is the net.Conn below TLS. After the handshake Write only buffers, so that several records
// share one system call and a sender can try to write without blocking.
//
// Reads and writes are raw system calls on the non-blocking descriptor. The ordinary path wakes the
// runtime's monitor thread whenever the process was idle; see journal/transport.md.
type socket struct {
	net.Conn
	raw          syscall.RawConn
	receivedSize atomic.Uint64

	// State of the one reader.
	reading  transfer
	readFunc func(descriptor uintptr) bool

	// State of the one flusher.
	writing     transfer
	writeFunc   func(descriptor uintptr) bool
	shouldBlock bool
	unsent      *[]byte

	mutex      sync.Mutex
	isBuffered bool
	output     *[]byte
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

func newSocket(connection *net.TCPConn) (*socket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: connection, raw: raw}
	s.readFunc = func(descriptor uintptr) bool {
		s.reading.call(unix.SYS_READ, descriptor)
		return s.reading.errno != unix.EAGAIN
	}
	s.writeFunc = func(descriptor uintptr) bool {
		s.writing.call(unix.SYS_WRITE, descriptor)
		return s.writing.errno != unix.EAGAIN || !s.shouldBlock
	}
	return s, nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.reading.buffer = buffer
	if err := s.raw.Read(s.readFunc); err != nil {
		return 0, err
	}
	if s.reading.errno != 0 {
		return 0, os.NewSyscallError("read", s.reading.errno)
	}
	if s.reading.size == 0 {
		return 0, io.EOF
	}
	s.receivedSize.Add(uint64(s.reading.size))
	return s.reading.size, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffered {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		s.output = outputPool.Get().(*[]byte)
	}
	if len(*s.output) > outputLimit {
		return 0, errOutputFull
	}
	*s.output = append(*s.output, data...)
	return len(data), nil
}

// flush writes the buffered ciphertext. If shouldBlock is false and the kernel's buffer fills, it
// returns errWouldBlock and the next call continues.
func (s *socket) flush(shouldBlock bool) error {
	s.shouldBlock = shouldBlock
	for s.unsent != nil || s.takeOutput() {
		for len(s.writing.buffer) > 0 {
			if err := s.raw.Write(s.writeFunc); err != nil {
				return err
			}
			if s.writing.errno == unix.EAGAIN {
				return errWouldBlock
			}
			if s.writing.errno != 0 {
				return os.NewSyscallError("write", s.writing.errno)
			}
			s.writing.buffer = s.writing.buffer[s.writing.size:]
		}
		*s.unsent = (*s.unsent)[:0]
		outputPool.Put(s.unsent)
		s.unsent, s.writing.buffer = nil, nil
	}
	return nil
}

func (s *socket) takeOutput() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		return false
	}
	s.unsent, s.output = s.output, nil
	s.writing.buffer = *s.unsent
	return true
}
