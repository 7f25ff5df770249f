package listener

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout makes tcp fail once data has been unacknowledged, or unsent for a closed window, for timeout.
func SetUserTimeout(tcp *net.TCPConn, timeout time.Duration) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(controlError, err)
}
