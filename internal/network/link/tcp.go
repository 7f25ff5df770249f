package link

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// GetRoundTripTime returns the kernel's lowest estimate for tcp, or 0 if it has none.
func GetRoundTripTime(tcp *net.TCPConn) time.Duration {
	var microseconds uint32
	inspectSocket(tcp, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			microseconds = min(info.Rtt, info.Min_rtt)
		}
	})
	return time.Duration(microseconds) * time.Microsecond
}

// Abort closes tcp with a reset, so that the kernel retransmits nothing and keeps no state.
func Abort(tcp *net.TCPConn) {
	_ = tcp.SetLinger(0)
	_ = tcp.Close()
}

// isReset reports whether the remote end has already aborted tcp.
func isReset(tcp *net.TCPConn) bool {
	var pendingError int
	inspectSocket(tcp, func(descriptor int) {
		pendingError, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
	})
	return pendingError != 0
}

// inspectSocket calls inspect unless tcp is closed.
func inspectSocket(tcp *net.TCPConn, inspect func(descriptor int)) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { inspect(int(descriptor)) })
	}
}
