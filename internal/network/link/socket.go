package link

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

// outputLimit bounds the ciphertext that is buffered. A flush stays far below it; only a remote end
// that requests TLS key updates and never reads can reach it.
const outputLimit = 1 << 20

// maxHandshakeSize bounds what a TLS handshake receives. crypto/tls would buffer 256 KiB of certificates.
const maxHandshakeSize = 32 << 10

var (
	errHandshakeTooLarge = fmt.Errorf("TLS handshake exceeds %d bytes", maxHandshakeSize)
	errWouldBlock        = errors.New("socket send buffer is full")
	errOutputFull        = errors.New("remote end does not read TLS responses")

	outputPool = sync.Pool{New: func() any { return new([]byte) }}
)

// socket is the net.Conn below TLS. After the handshake Write only buffers, so that several records
// share one system call and a sender can try to write without blocking.
type socket struct {
	net.Conn
	stream       *stream
	receivedSize atomic.Uint64
	reception    receptionMeter
	pacing       pacing
	mirror       atomic.Pointer[Mirror]
	// tcpReadSize belongs to the reader. It trails receivedSize while the Mirror is ahead.
	tcpReadSize uint64

	// State of the one flusher: the buffer that it has taken, and the part that is not written yet.
	taken  *[]byte
	unsent []byte
	// writtenSize is the offset of unsent in the stream.
	writtenSize uint64

	mutex      sync.Mutex
	isBuffered bool
	output     *[]byte
}

func newSocket(connection *net.TCPConn) (*socket, error) {
	limitUnsentSize(connection)
	stream, err := newStream(connection)
	return &socket{Conn: connection, stream: stream}, err
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.reception.beginRead()
	size, err := s.readStream(buffer)
	s.reception.endRead(buffer[:size])
	if s.receivedSize.Add(uint64(size)) > maxHandshakeSize && !s.isBuffered {
		return 0, errHandshakeTooLarge
	}
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffered {
		size, err := s.Conn.Write(data)
		s.recordOutput(data[:size])
		return size, err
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
	for s.taken != nil || s.takeOutput() {
		for len(s.unsent) > 0 {
			size, err := s.writePaced(s.unsent, shouldBlock)
			if err != nil {
				return err
			}
			s.recordOutput(s.unsent[:size])
			s.unsent = s.unsent[size:]
		}
		*s.taken = (*s.taken)[:0]
		outputPool.Put(s.taken)
		s.taken, s.unsent = nil, nil
	}
	return nil
}

func (s *socket) takeOutput() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		return false
	}
	s.taken, s.unsent, s.output = s.output, *s.output, nil
	return true
}
