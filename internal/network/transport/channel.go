package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

// clockOrigin is the zero of the monotonic times in budgets.
var clockOrigin = time.Now()

// channel carries one class to and from one peer, over one session at a time.
type channel struct {
	peer       *peer
	class      protocol.Class
	limit      *classLimit
	current    atomic.Pointer[session]
	wakeDialer chan struct{}
	statistics channelStatistics

	// readMutex is held by the reader of a session, so that reconnecting gives a peer no second one.
	readMutex sync.Mutex
	budget    budget
}

// session is one connection of a channel.
type session struct {
	*link.Connection
	closed chan struct{}
	// isConfirmed is set once the peer's Hello has shown that it installed the connection too.
	isConfirmed atomic.Bool
	// isReading is false while the reader handles a frame or waits for budget, which is not silence.
	isReading atomic.Bool
	isStalled atomic.Bool
	hasSent   atomic.Bool
	// isTransferring is true while payloads are arriving or being acknowledged.
	isTransferring atomic.Bool
	isTestingPath  atomic.Bool
	liveness       liveness
}

// replaceSession requires the peer's mutex. next may be nil.
func (c *channel) replaceSession(next *session) {
	if previous := c.current.Swap(next); previous != nil {
		previous.Abort()
		close(previous.closed)
	}
}

// enqueueFrame returns the connection to flush, or nil.
func (c *channel) enqueueFrame(payload []byte) *link.Connection {
	s := c.current.Load()
	if s == nil {
		c.statistics.droppedCount.Add(1)
		return nil
	}
	s.hasSent.Store(true)
	if droppedCount := s.Enqueue(payload); droppedCount > 0 {
		c.statistics.droppedCount.Add(uint64(droppedCount))
	}
	c.statistics.sent.add(len(payload))
	return s.Connection
}

// serveSession reads s until it fails or is replaced.
func (c *channel) serveSession(ctx context.Context, s *session) {
	err := c.readFrames(s)
	if !c.peer.removeSession(c, s, (*session).isIdle) || !s.isConfirmed.Load() {
		return
	}
	c.peer.transport.Logger.Debug("peer connection closed", "peer", c.peer.id, "class", ClassNames[c.class], "cause", err)
	if c.class == protocol.ClassControl {
		c.peer.probe(ctx)
	}
}

func (c *channel) readFrames(s *session) error {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for cost := connectCost; c.waitForBudget(s, cost); {
		if !s.isConfirmed.Load() {
			c.peer.confirmSession(s)
		}
		s.isReading.Store(true)
		payload, err := s.ReadFrame(c.class.MaxMessageSize())
		s.isReading.Store(false)
		if errors.Is(err, link.ErrFrameTooLarge) {
			c.budget.charge(time.Since(clockOrigin), c.rejectFrame(err))
		}
		if err != nil {
			return err
		}
		cost = c.limit.getFrameCost(len(payload))
		if len(payload) > 0 {
			c.statistics.received.add(len(payload))
			if err := c.peer.transport.Handler.HandleFrame(c.peer.id, c.class, payload); err != nil {
				cost += c.rejectFrame(err)
			}
		}
	}
	return nil
}

// waitForBudget returns false if s was closed. The unread frames fill the peer's own queue.
func (c *channel) waitForBudget(s *session, cost time.Duration) bool {
	if delay := c.budget.charge(time.Since(clockOrigin), cost); delay > 0 {
		c.statistics.throttledTime.Add(int64(delay))
		return sleepUnlessClosed(delay, s.closed)
	}
	return c.current.Load() == s
}

// rejectFrame counts an invalid frame and returns its cost.
func (c *channel) rejectFrame(cause error) time.Duration {
	c.statistics.invalidCount.Add(1)
	c.peer.warnings.Do(func() {
		c.peer.transport.Logger.Warn("peer sent an invalid frame", "peer", c.peer.id, "class", ClassNames[c.class], "cause", cause)
	})
	return invalidFrameCost
}
