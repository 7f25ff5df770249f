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
	// handlingMutex orders the frames of a session and of its stripes.
	handlingMutex sync.Mutex
	// penalties outlive connections.
	penaltyMutex sync.Mutex
	penalties    tokenbucket.Bucket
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
	stripes        sessionStripes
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

func (c *channel) enqueueFrame(outbox *Outbox, payload []byte, enqueue enqueueFunc) {
	s := c.current.Load()
	if s == nil {
		c.statistics.droppedCount.Add(1)
		return
	}
	c.statistics.sent.add(len(payload))
	if c.class == protocol.ClassBulk && c.enqueueStriped(outbox, s, payload) {
		return
	}
	s.hasSent.Store(true)
	if droppedCount := enqueue(s.Connection, payload); droppedCount > 0 {
		c.statistics.droppedCount.Add(uint64(droppedCount))
	}
	outbox.connections[c.class] = append(outbox.connections[c.class], s.Connection)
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
	c.chargePenalty(connectPenalty)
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
		c.handlingMutex.Lock()
		defer c.handlingMutex.Unlock()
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
	if delay := max(c.chargePenalty(0), shareDelay); delay > 0 {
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
	c.chargePenalty(invalidFramePenalty)
}

// chargePenalty returns for how long all penalties suspend reading.
func (c *channel) chargePenalty(penalty time.Duration) time.Duration {
	c.penaltyMutex.Lock()
	defer c.penaltyMutex.Unlock()
	now := readClock()
	c.penalties.Take(now, penaltyLimit, penalty.Seconds())
	return c.penalties.GetWait(now, penaltyLimit)
}
