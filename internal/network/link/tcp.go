package link

import (
	"net"
	"time"
)

// TCPState is what the kernel knows of a connection. It is zero if the kernel does not tell.
type TCPState struct {
	// MinRoundTrip excludes the time in queues, and RoundTrip includes it.
	MinRoundTrip, RoundTrip time.Duration
	// TimeoutCount is the number of retransmission timeouts since the last acknowledgment. It includes the
	// unanswered probes for data that a local firewall or route did not let out.
	TimeoutCount     int
	AcknowledgedSize uint64
	// SentSegmentCount counts segments with data, retransmitted ones included. Both counts wrap around.
	SentSegmentCount, RetransmittedSegmentCount uint32
}

// Abort closes tcp with a reset, so that the kernel retransmits nothing and keeps no state.
func Abort(tcp *net.TCPConn) {
	_ = tcp.SetLinger(0)
	_ = tcp.Close()
}
