package link

import (
	"errors"
	"net"
	"os"
	"time"
)

// Mirror is a second, unreliable path for the ciphertext of a connection. Offsets count from the first byte of the TCP stream.
type Mirror interface {
	// CopyOutput takes the bytes at offset, which the kernel has accepted. It must neither block nor keep data.
	CopyOutput(offset uint64, data []byte)
	// ReadInput fills a prefix of buffer with the remote end's bytes at offset, if they have arrived. offset never decreases.
	ReadInput(offset uint64, buffer []byte) (size int)
}

// SetMirror makes the connection read each byte from the path that delivers it first.
func (c *Connection) SetMirror(mirror Mirror) { c.socket.mirror.Store(&mirror) }

// NotifyReader makes a reader that waits for TCP call Mirror.ReadInput again. It requires SetMirror.
func (c *Connection) NotifyReader() {
	_ = c.tcp.SetReadDeadline(time.Unix(0, 1)) // It fails only once the connection is closed.
}

// GetAddresses returns both ends of the TCP connection.
func (c *Connection) GetAddresses() (local, remote *net.TCPAddr) {
	return c.tcp.LocalAddr().(*net.TCPAddr), c.tcp.RemoteAddr().(*net.TCPAddr)
}

// ExportKey returns a secret that only the two ends of this connection know.
func (c *Connection) ExportKey(label string, size int) ([]byte, error) {
	state := c.tls.ConnectionState()
	return state.ExportKeyingMaterial(label, nil, size)
}

// readStream returns the bytes that follow receivedSize, from the Mirror or from TCP.
func (s *socket) readStream(buffer []byte) (int, error) {
	offset := s.receivedSize.Load()
	for {
		if mirror := s.mirror.Load(); mirror != nil {
			if size := (*mirror).ReadInput(offset, buffer); size > 0 {
				return size, nil
			}
		}
		size, err := s.stream.read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) && s.mirror.Load() != nil {
			err = s.SetReadDeadline(time.Time{})
		}
		if err != nil {
			return 0, err
		}
		s.tcpReadSize += uint64(size)
		if s.tcpReadSize > offset {
			newSize := int(s.tcpReadSize - offset)
			if newSize < size {
				copy(buffer, buffer[size-newSize:size])
			}
			return newSize, nil
		}
	}
}

// recordOutput takes the bytes that the kernel has accepted.
func (s *socket) recordOutput(data []byte) {
	if mirror := s.mirror.Load(); mirror != nil {
		(*mirror).CopyOutput(s.writtenSize, data)
	}
	s.writtenSize += uint64(len(data))
}
