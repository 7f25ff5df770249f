package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

var clockOrigin = time.Now()

// readClock returns monotonic time.
func readClock() time.Duration { return time.Since(clockOrigin) }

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
	// penalties outlive connections.
	penalties tokenbucket.Bucket
}

// session is one connection of a channel.
type session struct {
	*link.Connection
	wireVersion int
	closed      chan struct{}
	// isConfirmed is set once the peer's Hello has shown that it installed the connection too.
	isConfirmed atomic.Bool
	// isReading is false while the reader handles a frame or is throttled, which is not silence.
	isReading atomic.Bool
	isStalled atomic.Bool
	hasSent   atomic.Bool
	// isTransferring is true while payloads are arriving or being acknowledged.
	isTransferring atomic.Bool
	isTestingPath  atomic.Bool
	liveness       liveness
	lossRepair     lossRepair
	// sampledState is the state at which the bulkPacer last measured the round trip.
	sampledState link.TCPState
}

// replaceSession requires the peer's mutex. next may be nil.
func (c *channel) replaceSession(next *session) {
	if previous := c.current.Swap(next); previous != nil {
		previous.Abort()
		close(previous.closed)
	}
}

// enqueueFunc is link.Connection.Enqueue or EnqueueReliable.
type enqueueFunc func(connection *link.Connection, payload []byte) (droppedCount int)

// enqueueFrame returns the connection to flush, or nil.
func (c *channel) enqueueFrame(payload []byte, enqueue enqueueFunc) *link.Connection {
	s := c.current.Load()
	if s == nil {
		c.statistics.droppedCount.Add(1)
		return nil
	}
	s.hasSent.Store(true)
	if droppedCount := enqueue(s.Connection, payload); droppedCount > 0 {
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
	c.penalties.Take(readClock(), penaltyLimit, connectPenalty.Seconds())
	for work := (Work{}); c.throttleReader(s, work); {
		if !s.isConfirmed.Load() {
			c.peer.confirmSession(s)
		}
		s.isReading.Store(true)
		payload, err := s.ReadFrame(c.class.MaxMessageSize())
		s.isReading.Store(false)
		if errors.Is(err, link.ErrFrameTooLarge) {
			c.rejectFrame(err)
		}
		if err != nil {
			return err
		}
		work = c.handleFrame(payload)
	}
	return nil
}

func (c *channel) handleFrame(payload []byte) (work Work) {
	if len(payload) > 0 {
		c.statistics.received.add(len(payload))
		var err error
		if work, err = c.peer.transport.Handler.HandleFrame(c.peer.id, c.class, payload); err != nil {
			c.rejectFrame(err)
		}
	}
	work.TotalTime += frameReadTime + time.Duration(len(payload))*byteReadTime
	c.statistics.handlingTime.Add(int64(work.TotalTime))
	return work
}

// throttleReader returns false if s was closed. The unread frames fill the peer's own queue.
func (c *channel) throttleReader(s *session, work Work) bool {
	t, now := c.peer.transport, readClock()
	shareDelay := t.shares.charge(now, t.epochs.Load().Latest().VoterCount(), c.peer.id, c.class, work)
	if delay := max(c.penalties.GetWait(now, penaltyLimit), shareDelay); delay > 0 {
		c.statistics.throttledTime.Add(int64(delay))
		return sleepUnlessClosed(delay, s.closed)
	}
	return c.current.Load() == s
}

func (c *channel) rejectFrame(cause error) {
	c.statistics.invalidCount.Add(1)
	c.peer.warnings.Do(func() {
		c.peer.transport.Logger.Warn("peer sent an invalid frame", "peer", c.peer.id, "class", ClassNames[c.class], "cause", cause)
	})
	c.penalties.Take(readClock(), penaltyLimit, invalidFramePenalty.Seconds())
}
