package transport

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/wait"
)

// A sender without BBR whose bulk session is limited by packet loss dials link.Stripes, and sends its responses over
// those. They belong to that session: they end with it, and their failure ends it, so both ends learn of lost responses.
const (
	// stripeIdleTicks without a response close the stripes, and as many follow a failed attempt to open them.
	stripeIdleTicks = 50
	// maxStripeTimeoutCount retransmission timeouts in a row mean that a stripe is dead.
	maxStripeTimeoutCount = 5
)

// sessionStripes is the part of a bulk session that concerns its stripes.
type sessionStripes struct {
	isSending atomic.Bool
	// incoming is set once all of its connections have arrived. receivedSize is what earlier ones have delivered.
	incoming     atomic.Pointer[link.Stripes]
	receivedSize atomic.Uint64

	// mutex guards the fields below, and writing to outgoing.
	mutex     sync.Mutex
	outgoing  *link.Stripes
	idleTicks int
	// arrivals is set while a task collects or reads incoming stripes.
	arrivals chan stripeArrival
}

type stripeArrival struct {
	index      int
	connection *link.Connection
}

// reserveStripes reports whether the limit on open files has room for further Stripes. releaseStripes must then follow.
func (t *Transport) reserveStripes() bool {
	isReserved := t.stripeCount.Add(link.StripeCount) <= int64(listener.GetLimits(t.epochs.Load()).PeerStripes)
	if !isReserved {
		t.releaseStripes()
	}
	return isReserved
}

func (t *Transport) releaseStripes() { t.stripeCount.Add(-link.StripeCount) }

// acceptsStripes is false for v0.5.0 and earlier releases, which reject their Hello.
func (p *peer) acceptsStripes() bool {
	software := p.transport.GetSoftware(p.id)
	return software != nil && software.MaxProtocolVersion > protocol.Version5
}

// enqueueStriped reports whether s has stripes, which then carry payload.
func (c *channel) enqueueStriped(outbox *Outbox, s *session, payload []byte) bool {
	s.stripes.mutex.Lock()
	defer s.stripes.mutex.Unlock()
	outgoing := s.stripes.outgoing
	if outgoing == nil {
		return false
	}
	if !outgoing.Enqueue(payload) {
		outgoing.Abort()
	}
	s.stripes.idleTicks = 0
	outbox.connections[c.class] = append(outbox.connections[c.class], outgoing.Connections[:]...)
	return true
}

// sendOverStripes dials the stripes of s, and returns once they have ended.
func (c *channel) sendOverStripes(ctx context.Context, s *session) {
	t := c.peer.transport
	stripes, err := c.dialStripes(ctx)
	if err != nil {
		t.Logger.Debug("cannot open further connections to a peer", "peer", c.peer.id, "cause", err)
		sleepUnlessClosed(stripeIdleTicks*t.tickInterval, s.closed)
		return
	}
	defer t.releaseStripes()
	s.stripes.mutex.Lock()
	s.stripes.outgoing, s.stripes.idleTicks = stripes, 0
	s.stripes.mutex.Unlock()
	for isAlive := true; isAlive; {
		isAlive = sleepUnlessClosed(t.tickInterval, s.closed)
		isBusy := false
		for _, connection := range stripes.Connections {
			state := connection.GetTCPState()
			isAlive = isAlive && state.IsEstablished && state.TimeoutCount < maxStripeTimeoutCount
			isBusy = isBusy || connection.QueuedSize() > 0 || state.UnsentSize > 0 || state.InFlightSegmentCount > 0
		}
		if isAlive && s.stripes.closeIfIdle(isBusy) {
			return
		}
	}
	stripes.Abort()
	c.peer.removeSession(c, s, nil)
}

// closeIfIdle runs once per tick, and reports whether it has closed outgoing.
func (s *sessionStripes) closeIfIdle(isBusy bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleTicks++; isBusy {
		s.idleTicks = 0
	}
	if s.idleTicks < stripeIdleTicks {
		return false
	}
	for _, connection := range s.outgoing.Connections {
		connection.Close()
	}
	s.outgoing = nil
	return true
}

// dialStripes reserves the stripes that it returns.
func (c *channel) dialStripes(ctx context.Context) (*link.Stripes, error) {
	p, t, stripes := c.peer, c.peer.transport, &link.Stripes{}
	if !t.reserveStripes() {
		return nil, errors.New("the open-file limit has no room for them")
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dials, ctx := errgroup.WithContext(ctx)
	for index := range stripes.Connections {
		dials.Go(func() error {
			dialer := p.newProbe()
			dialer.RunHandshake = p.authenticate
			connection, err := dialer.Dial(ctx)
			if err != nil {
				return err
			}
			stripes.Connections[index] = connection
			hello := t.endpoint.NewHello()
			hello.Class = handshake.FirstStripeClass + protocol.Class(index)
			_, err = handshake.ExchangeHellos(ctx, connection, hello)
			connection.SetQueueLimit(c.limit.queueSize / link.StripeCount)
			connection.SetPaceFunc(t.bulkPacer.newPaceFunc(p.id))
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		stripes.Abort()
		t.releaseStripes()
		return nil, err
	}
	return stripes, nil
}

// acceptStripe passes arrival to the task that reads the stripes of the current session, or aborts its connection.
func (c *channel) acceptStripe(arrival stripeArrival) {
	t, s := c.peer.transport, c.current.Load()
	if s == nil || !c.peer.hasKey(signing.PublicKey(arrival.connection.RemoteKey())) {
		arrival.connection.Abort()
		return
	}
	s.stripes.mutex.Lock()
	defer s.stripes.mutex.Unlock()
	if s.stripes.arrivals == nil && t.reserveStripes() {
		arrivals := make(chan stripeArrival, link.StripeCount)
		s.stripes.arrivals = arrivals
		t.group.Go(func() { c.receiveOverStripes(s, arrivals) })
	}
	if s.stripes.incoming.Load() == nil {
		select {
		case s.stripes.arrivals <- arrival:
			return
		default:
		}
	}
	arrival.connection.Abort()
}

func (c *channel) receiveOverStripes(s *session, arrivals chan stripeArrival) {
	t, stripes := c.peer.transport, &link.Stripes{}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	t.group.Go(func() {
		select {
		case <-s.closed:
			cancel()
		case <-ctx.Done():
		}
	})
	if collectStripes(ctx, stripes, arrivals) {
		context.AfterFunc(ctx, stripes.Abort)
		s.stripes.incoming.Store(stripes)
		// The sender uses the stripes once each has this answer.
		for _, connection := range stripes.Connections {
			connection.Send(protocol.Encode(t.endpoint.NewHello()))
		}
		if err := c.readStripedFrames(s, stripes); !errors.Is(err, io.EOF) {
			c.peer.removeSession(c, s, nil)
		}
		size, _ := s.stripes.getReception()
		s.stripes.incoming.Store(nil)
		s.stripes.receivedSize.Store(size)
	}
	stripes.Abort()
	t.releaseStripes()
	s.stripes.mutex.Lock()
	defer s.stripes.mutex.Unlock()
	for s.stripes.arrivals = nil; len(arrivals) > 0; {
		(<-arrivals).connection.Abort()
	}
}

// collectStripes reports whether each connection of stripes has arrived once, and in time.
func collectStripes(ctx context.Context, stripes *link.Stripes, arrivals <-chan stripeArrival) bool {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	for range link.StripeCount {
		select {
		case arrival := <-arrivals:
			if stripes.Connections[arrival.index] != nil {
				arrival.connection.Abort()
				return false
			}
			stripes.Connections[arrival.index] = arrival.connection
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (c *channel) readStripedFrames(s *session, stripes *link.Stripes) error {
	for !wait.IsClosed(s.closed) {
		payload, err := stripes.ReadFrame(c.class.MaxMessageSize())
		if errors.Is(err, link.ErrFrameTooLarge) {
			c.rejectFrame(err)
		}
		if err != nil {
			return err
		}
		c.throttleReader(s, c.handleFrame(payload))
	}
	return nil
}

// getReception returns the sums of link.Connection.GetReception for all incoming stripes so far.
func (s *sessionStripes) getReception() (size, drainedSize uint64) {
	size, drainedSize = s.receivedSize.Load(), s.receivedSize.Load()
	if incoming := s.incoming.Load(); incoming != nil {
		for _, connection := range incoming.Connections {
			addedSize, addedDrainedSize := connection.GetReception()
			size, drainedSize = size+addedSize, drainedSize+addedDrainedSize
		}
	}
	return size, drainedSize
}
