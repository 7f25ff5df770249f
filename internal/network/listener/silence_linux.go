package listener

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getSilence returns for how long tcp has carried no data, or 0 if it has received more than readSize bytes or is closed.
func getSilence(tcp *net.TCPConn, readSize uint64) (silence time.Duration) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_received == readSize {
				silence = time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond
			}
		})
	}
	return silence
}
