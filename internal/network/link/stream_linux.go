package link

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/epoll"
)

// stream reads and writes a TCP connection with raw system calls on its non-blocking descriptor. The
// ordinary path wakes the runtime's monitor thread whenever the process was idle; see journal/transport.md.
type stream struct {
	tcp *net.TCPConn
	raw syscall.RawConn
	// polled replaces tcp and raw once it is set. mutex orders that change with close and Control.
	polled atomic.Pointer[polledSocket]
	mutex  sync.Mutex

	// State of the one reader.
	reading  transfer
	readFunc func(descriptor uintptr) bool
	// isDrained is true if the last read left the receive buffer empty.
	isDrained bool

	// State of the one writer.
	writing     transfer
	writeFunc   func(descriptor uintptr) bool
	shouldBlock bool
}

// transfer holds the argument and results of one read or write, so that its callback is allocated once.
type transfer struct {
	buffer []byte
	size   int
	err    error
}

func (t *transfer) wouldBlock() bool { return t.err != nil && errors.Is(t.err, unix.EAGAIN) }

func newStream(tcp *net.TCPConn) (*stream, error) {
	raw, err := tcp.SyscallConn()
	s := &stream{tcp: tcp, raw: raw}
	s.readFunc = func(descriptor uintptr) bool {
		s.reading.size, s.reading.err = epoll.ReadSocket(int(descriptor), s.reading.buffer)
		return !s.reading.wouldBlock()
	}
	s.writeFunc = func(descriptor uintptr) bool {
		s.writing.size, s.writing.err = epoll.WriteSocket(int(descriptor), s.writing.buffer)
		return !s.writing.wouldBlock() || !s.shouldBlock
	}
	return s, err
}

func (s *stream) getRawConn() syscall.RawConn {
	if polled := s.polled.Load(); polled != nil {
		return polled
	}
	return s.raw
}

// pollIfDistant moves the socket to the poller of the process, if its round trip is far longer than pollInterval.
// Only the reader calls it. The stream works without the poller.
func (s *stream) pollIfDistant() {
	if s.getTCPState().MinRoundTrip < minPolledRoundTrip {
		return
	}
	if p, err := getPoller(); err == nil {
		_ = s.moveToPoller(p)
	}
}

func (s *stream) moveToPoller(p *poller) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	polled, err := p.addSocket(s.tcp)
	if err != nil {
		return err
	}
	s.polled.Store(polled)
	return s.tcp.Close()
}

func (s *stream) read(buffer []byte) (int, error) {
	if polled := s.polled.Load(); polled != nil && s.isDrained {
		polled.waitForInput()
	}
	s.reading.buffer = buffer
	switch err := s.getRawConn().Read(s.readFunc); {
	case err != nil:
		return 0, err
	case s.reading.err != nil:
		return 0, os.NewSyscallError("read", s.reading.err)
	case s.reading.size == 0:
		return 0, io.EOF
	}
	s.isDrained = s.reading.size < len(buffer)
	return s.reading.size, nil
}

// write writes a prefix of data, which is not empty.
func (s *stream) write(data []byte, shouldBlock bool) (int, error) {
	s.writing.buffer, s.shouldBlock = data, shouldBlock
	raw := s.getRawConn()
	err := raw.Write(s.writeFunc)
	if err != nil && s.getRawConn() != raw {
		err = s.getRawConn().Write(s.writeFunc) // moveToPoller has interrupted the call before it wrote anything.
	}
	s.writing.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.writing.wouldBlock():
		return 0, errWouldBlock
	case s.writing.err != nil:
		return 0, os.NewSyscallError("write", s.writing.err)
	}
	return s.writing.size, nil
}

// inspectSocket calls inspect unless the stream is closed.
func (s *stream) inspectSocket(inspect func(descriptor int)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.getRawConn().Control(func(descriptor uintptr) { inspect(int(descriptor)) })
}

func (s *stream) getTCPState() (state TCPState) {
	s.inspectSocket(func(descriptor int) { state = readTCPState(descriptor) })
	return state
}

func (s *stream) enableQuickAcknowledgments() {
	s.inspectSocket(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // The connection works without it.
	})
}

func (s *stream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if polled := s.polled.Load(); polled != nil {
		polled.close()
	} else {
		_ = s.tcp.Close()
	}
}

// abort is close with a reset.
func (s *stream) abort() {
	s.inspectSocket(func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	s.close()
}
