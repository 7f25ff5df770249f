package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// maxUndeliveredSize exceeds a TLS record. crypto/tls would buffer 256 KiB of a handshake message that follows the handshake.
const maxUndeliveredSize = 24 << 10

var errNoRequest = errors.New("the caller sends TLS records without application data")

// socket is a TCP connection that can be detached from the runtime's network poller, which wakes a thread for each
// packet. A detached socket never blocks, and only the holder of its connection's mutex may use it.
type socket struct {
	// Conn is a *net.TCPConn. It is closed while the socket is detached.
	net.Conn
	// mutex orders Close and GetTCP, which any goroutine may call, with detach and attach.
	mutex    sync.Mutex
	isClosed bool
	// descriptor is -1 unless the socket is detached.
	descriptor int
	// mayHaveInput saves the system call that would only report an empty receive buffer.
	mayHaveInput bool
	// undeliveredSize counts the bytes of the detached socket since the layers above it last returned input.
	undeliveredSize int
	// unsent is the output that the kernel has not accepted from the detached socket.
	unsent []byte
}

type socketListener struct{ net.Listener }

// WrapListener makes the connections of a TCP listener eligible for Poller.Adopt. Other listeners may wrap the result.
func WrapListener(inner net.Listener) net.Listener { return socketListener{inner} }

func (l socketListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: accepted, descriptor: -1}, nil
}

// findSocket returns the socket below stream, or nil.
func findSocket(stream net.Conn) *socket {
	if wrapper, isWrapper := stream.(interface{ NetConn() net.Conn }); isWrapper {
		return findSocket(wrapper.NetConn())
	}
	found, _ := stream.(*socket)
	return found
}

// GetTCP returns the current TCP connection.
func (s *socket) GetTCP() *net.TCPConn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Conn.(*net.TCPConn)
}

// IsDetached may be called wherever Read may.
func (s *socket) IsDetached() bool { return s.descriptor >= 0 }

// Read reports missing input of a detached socket as a timeout, after which crypto/tls can continue to read.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.descriptor < 0 {
		return s.Conn.Read(buffer)
	}
	if !s.mayHaveInput {
		return 0, os.ErrDeadlineExceeded
	}
	if s.undeliveredSize > maxUndeliveredSize {
		return 0, errNoRequest
	}
	size, err := readDescriptor(s.descriptor, buffer)
	s.undeliveredSize += size
	s.mayHaveInput = size == len(buffer)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	case err == nil && size == 0:
		return 0, io.EOF
	}
	return size, err
}

func (s *socket) Write(data []byte) (size int, err error) {
	if s.descriptor < 0 {
		return s.Conn.Write(data)
	}
	if len(s.unsent) == 0 {
		size, err = writeDescriptor(s.descriptor, data)
	}
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		return 0, err
	}
	s.unsent = append(s.unsent, data[size:]...)
	return len(data), nil
}

func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	if s.descriptor < 0 {
		return s.Conn.Close()
	}
	return s.takeFile().Close()
}

func (s *socket) takeFile() *os.File {
	file := os.NewFile(uintptr(s.descriptor), "socket")
	s.descriptor = -1
	return file
}

// detach leaves the socket attached if it fails.
func (s *socket) detach() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor, err := duplicateDescriptor(s.Conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	s.descriptor = descriptor
	_ = s.Conn.Close() // The duplicate keeps the connection open.
	return nil
}

// attach reverses detach. After an error the socket is closed.
func (s *socket) attach() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return nil
	}
	file := s.takeFile()
	attached, err := net.FileConn(file)
	if err == nil {
		s.Conn = attached
	}
	return errors.Join(err, file.Close())
}

// flushUnsent needs an attached socket.
func (s *socket) flushUnsent(timeout time.Duration) error {
	if len(s.unsent) == 0 {
		return nil
	}
	deadlineError := s.SetWriteDeadline(time.Now().Add(timeout))
	_, writeError := s.Write(s.unsent)
	s.unsent = nil
	return errors.Join(deadlineError, writeError, s.SetWriteDeadline(time.Time{}))
}
