package link

import (
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds what the kernel takes beyond the bytes in flight. The rest waits in the send
// queue, from which stale frames can still be dropped.
const maxUnsentSize = 128 << 10

// steadyWindowGain, in 256ths, is the gain of BBR's window in its steady state, and in no other.
const steadyWindowGain = 2 * 256

// GetTCPState returns the state of tcp, which is zero once it is closed.
func GetTCPState(tcp *net.TCPConn) (state TCPState) {
	inspectSocket(tcp, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = TCPState{
				MinRoundTrip: time.Duration(min(info.Rtt, info.Min_rtt)) * time.Microsecond, RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
				IsEstablished: info.State == unix.BPF_TCP_ESTABLISHED,
				TimeoutCount:  int(max(info.Retransmits, info.Probes)), AcknowledgedSize: info.Bytes_acked,
				SentSegmentCount: info.Data_segs_out, RetransmittedSegmentCount: info.Total_retrans,
				DeliveredSegmentCount: info.Delivered, InFlightSegmentCount: info.Unacked, UnsentSize: int(info.Notsent_bytes),
			}
		}
	})
	return state
}

func limitUnsentSize(tcp *net.TCPConn) {
	inspectSocket(tcp, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // The connection works without it.
	})
}

// selectBBR replaces the congestion control of tcp, which must be established: a route's algorithm overrides an
// earlier choice. Any process may select BBR, unless net.ipv4.tcp_allowed_congestion_control was set without it, but
// only one with CAP_NET_ADMIN loads its module.
func selectBBR(tcp *net.TCPConn) (err error) {
	inspectSocket(tcp, func(descriptor int) {
		err = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	return os.NewSyscallError("setsockopt TCP_CONGESTION", err)
}

// restartBBR reports whether BBR was in its steady state on tcp, and has been reset to its startup phase. The kernel
// resets an algorithm only when it replaces another, and every process may select Reno.
func restartBBR(tcp *net.TCPConn) (isRestarted bool) {
	inspectSocket(tcp, func(descriptor int) {
		bbr, bbrErr := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if bbrErr != nil || err != nil || bbr.Cwnd_gain != steadyWindowGain {
			return
		}
		// The startup begins with the current window, which must not be one that BBR has reduced for a round trip.
		pathSize := float64(uint64(bbr.Bw_hi)<<32|uint64(bbr.Bw_lo)) * (time.Duration(bbr.Min_rtt) * time.Microsecond).Seconds()
		isRestarted = float64(info.Snd_cwnd)*float64(info.Snd_mss) >= pathSize &&
			unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil
	})
	return isRestarted && selectBBR(tcp) == nil
}

// growReceiveBuffer has the effect of SO_RCVBUF, which would end the kernel's own growth of the buffer, and is capped at
// 208 KiB by default. The kernel makes room for a low-water mark, and keeps that room.
func growReceiveBuffer(tcp *net.TCPConn, size int) {
	inspectSocket(tcp, func(descriptor int) {
		for _, mark := range []int{size, 1} {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark) // The connection works without it.
		}
	})
}

func enableQuickAcknowledgments(tcp *net.TCPConn) {
	inspectSocket(tcp, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // The connection works without it.
	})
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
