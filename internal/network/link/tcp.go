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
	// DeliveredSegmentCount counts acknowledged segments, and wraps around.
	DeliveredSegmentCount, InFlightSegmentCount uint32
	// IsEstablished is false once either end has closed or reset the connection.
	IsEstablished bool
	// UnsentSize is the number of bytes that the kernel has accepted and not yet sent.
	UnsentSize int
}

// GetRoundTripSince returns the round trip of what was acknowledged after previous, if anything was. For one segment
// it is exact, because each measurement moves RoundTrip by an eighth of the difference (RFC 6298).
func (s TCPState) GetRoundTripSince(previous TCPState) (roundTrip time.Duration, isMeasured bool) {
	segmentCount := s.DeliveredSegmentCount - previous.DeliveredSegmentCount
	if segmentCount == 1 && previous.RoundTrip > 0 {
		return max(8*s.RoundTrip-7*previous.RoundTrip, s.MinRoundTrip), true
	}
	return s.RoundTrip, segmentCount > 0 && s.RoundTrip > 0
}

// Abort closes tcp with a reset, so that the kernel retransmits nothing and keeps no state.
func Abort(tcp *net.TCPConn) {
	_ = tcp.SetLinger(0)
	_ = tcp.Close()
}
