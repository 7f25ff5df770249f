package listener

import (
	"net"
	"time"
)

// getSilence returns for how long tcp has carried no data, or 0 if it has received more than readSize bytes or is closed.
func getSilence(tcp *net.TCPConn, readSize uint64) time.Duration {
	if info := readTCPInfo(tcp); info != nil && info.Bytes_received == readSize {
		return time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond
	}
	return 0
}
