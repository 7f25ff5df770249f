//go:build unix

package httpserver

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasPendingConnection reports whether Accept would return at once. It is false for a closed listener.
func hasPendingConnection(source *net.TCPListener) (isPending bool) {
	if raw, err := source.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			isPending = readyCount > 0
		})
	}
	return isPending
}

// peekInput returns up to maxSize bytes that have arrived on connection, and leaves them unread. It is empty after an error.
func peekInput(connection *net.TCPConn, maxSize int) (input string) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			buffer := make([]byte, maxSize)
			size, _, _ := unix.Recvfrom(int(descriptor), buffer, unix.MSG_PEEK) // The socket is non-blocking.
			input = string(buffer[:max(size, 0)])
		})
	}
	return input
}
