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
