package listener

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxKernelTick is the coarsest resolution of the times in TCP_INFO.
const maxKernelTick = 10 * time.Millisecond

// IsDisconnected reports whether the kernel knows that either side has closed tcp, even if input is still unread.
func IsDisconnected(tcp *net.TCPConn) bool {
	info := readTCPInfo(tcp)
	return info == nil || info.State != unix.BPF_TCP_ESTABLISHED
}

// HasUnsentData reports whether the kernel holds data of tcp that it has not transmitted yet.
func HasUnsentData(tcp *net.TCPConn) bool {
	info := readTCPInfo(tcp)
	return info != nil && info.Notsent_bytes > 0
}

// GetMinimumAge returns a lower bound of the time since the handshake of tcp, to which nothing may have been written.
// It allows one tick for rounding, and one for a late update of the kernel's clock.
func GetMinimumAge(tcp *net.TCPConn) time.Duration {
	info := readTCPInfo(tcp)
	if info == nil {
		return 0
	}
	return max(time.Duration(info.Last_data_sent)*time.Millisecond-2*maxKernelTick, 0)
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
