package link

import (
	"sync/atomic"
	"time"
)

// PaceFunc returns how many of pendingSize bytes to write next, at least one, and after what delay.
type PaceFunc func(pendingSize int) (size int, delay time.Duration)

// SetPaceFunc makes pace time every later write. It is called by one goroutine at a time.
func (c *Connection) SetPaceFunc(pace PaceFunc) { c.socket.pacing.pace.Store(&pace) }

// SendHeartbeat sends an empty frame, whose acknowledgment measures the round trip. After sending, Linux may delay
// its own acknowledgments by 40 ms, which this prevents for the remote end's heartbeats.
func (c *Connection) SendHeartbeat() {
	c.Send(nil)
	enableQuickAcknowledgments(c.tcp)
}

// pacing holds what the PaceFunc has granted to the one flusher.
type pacing struct {
	pace        atomic.Pointer[PaceFunc]
	grantedSize int
	grantedAt   time.Time
}

// writePaced is stream.write within the limits of the PaceFunc, if there is one.
func (s *socket) writePaced(data []byte, shouldBlock bool) (int, error) {
	p, pace := &s.pacing, s.pacing.pace.Load()
	if pace == nil {
		return s.stream.write(data, shouldBlock)
	}
	if p.grantedSize == 0 {
		size, delay := (*pace)(len(data))
		p.grantedSize, p.grantedAt = size, time.Now().Add(delay)
	}
	if delay := time.Until(p.grantedAt); delay > 0 {
		if !shouldBlock {
			return 0, errWouldBlock
		}
		time.Sleep(delay)
	}
	size, err := s.stream.write(data[:p.grantedSize], shouldBlock)
	p.grantedSize -= size
	return size, err
}
