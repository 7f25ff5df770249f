package listener

import (
	"net"

	"golang.org/x/sys/unix"
)

// HasUnsentData reports whether the kernel holds data of tcp that it has not transmitted yet.
func HasUnsentData(tcp *net.TCPConn) bool {
	info := readTCPInfo(tcp)
	return info != nil && info.Notsent_bytes > 0
}

// LimitUnsentSize makes a write to tcp wait while the kernel holds over size bytes that it has not transmitted. 0 restores
// the system's default.
func LimitUnsentSize(tcp *net.TCPConn, size int) {
	// The calls fail only if tcp is closed.
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
		})
	}
}

// readTCPInfo returns nil if tcp is closed.
func readTCPInfo(tcp *net.TCPConn) (info *unix.TCPInfo) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = read
			}
		})
	}
	return info
}
