//go:build !linux

package link

import "net"

// stream reads and writes a TCP connection.
type stream struct{ tcp *net.TCPConn }

func newStream(tcp *net.TCPConn) (*stream, error) { return &stream{tcp}, nil }

func (s *stream) read(buffer []byte) (int, error) { return s.tcp.Read(buffer) }

// write leaves every write to a goroutine that may block.
func (s *stream) write(data []byte, shouldBlock bool) (int, error) {
	if !shouldBlock {
		return 0, errWouldBlock
	}
	return s.tcp.Write(data)
}
