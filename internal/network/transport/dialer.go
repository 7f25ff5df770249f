package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

// notifyDialers makes the dialer of each class evaluate shouldDial.
func (p *peer) notifyDialers() {
	for _, c := range p.channels {
		select {
		case c.wakeDialer <- struct{}{}:
		default:
		}
	}
}

// shouldDial reports whether the session is missing or stalled. Other classes wait for the control
// class, so an unreachable peer costs one attempt per tick.
func (c *channel) shouldDial() bool {
	if c.class != protocol.ClassControl && c.peer.getControl().shouldDial() {
		return false
	}
	s := c.current.Load()
	return s == nil || s.isStalled.Load()
}

// runDialer keeps the channel connected. It keeps a stalled session until a replacement is ready, so
// a slow peer loses nothing, and a healed link need not wait for TCP's retransmission backoff.
func (c *channel) runDialer(ctx context.Context) {
	t := c.peer.transport
	ticker := time.NewTicker(t.tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if !c.shouldDial() {
			select {
			case <-c.wakeDialer:
			case <-ctx.Done():
			}
			continue
		}
		ticker.Reset(t.tickInterval)
		connection := c.connect(ctx, ticker.C)
		if connection == nil {
			continue
		}
		connection.Send([]byte{byte(c.class)})
		if s := c.peer.installSession(c, connection); s != nil {
			t.group.Go(func() { c.serveSession(ctx, s) })
		}
		// A peer that closes every connection at once costs one handshake per tick.
		sleepUnlessClosed(t.tickInterval, ctx.Done())
	}
}

// dialRound is a set of overlapping attempts. A lost SYN is retransmitted only after a second, so a
// new attempt starts at every tick. At most two are in their TLS handshake: the oldest, which has
// the whole timeout in case the peer is slow, and the newest, in case the oldest lost packets.
type dialRound struct {
	connected chan *link.Connection

	mutex           sync.Mutex
	hasOldest       bool
	cancelNewest    context.CancelFunc
	nextHandshakeAt time.Time
}

// connect returns the first connection to complete its handshake, or nil if none is needed any more.
func (c *channel) connect(ctx context.Context, ticks <-chan time.Time) *link.Connection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	round := &dialRound{connected: make(chan *link.Connection), cancelNewest: func() {}}
	for c.shouldDial() {
		if round.isHandshakeDue() {
			c.peer.transport.group.Go(func() { c.runAttempt(ctx, round) })
		}
		select {
		case connection := <-round.connected:
			if c.shouldDial() {
				return connection
			}
			connection.Abort()
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (c *channel) runAttempt(ctx context.Context, round *dialRound) {
	p := c.peer
	tcp, err := p.dial(ctx)
	if err != nil {
		var resolveError *net.DNSError
		if errors.As(err, &resolveError) && resolveError.IsNotFound && p.warnings.allow() {
			p.transport.Logger.Warn("cannot resolve the address of a peer", "peer", p.id, "cause", err)
		}
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	endHandshake := round.beginHandshake(cancel, 3*p.transport.tickInterval/2+2*link.GetRoundTripTime(tcp))
	if endHandshake == nil {
		link.Abort(tcp)
		return
	}
	defer endHandshake()

	_ = tcp.SetLinger(0) // An abandoned handshake ends with a reset, which the acceptor skips cheaply.
	connection, err := link.NewClient(ctx, tcp, p.clientConfig, c.limit.queueSize)
	if err != nil {
		if isMismatch(err) && p.warnings.allow() {
			p.transport.Logger.Warn(mismatchMessage, "peer", p.id, "address", p.transport.Addresses[p.id],
				"fingerprint", p.transport.Committee.ClusterID, "cause", err)
		}
		return
	}
	_ = tcp.SetLinger(-1)
	select {
	case round.connected <- connection:
	case <-ctx.Done():
		connection.Abort()
	}
}

func (r *dialRound) isHandshakeDue() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().After(r.nextHandshakeAt)
}

// beginHandshake returns nil if the previous handshake is too recent. Otherwise it blocks further
// ones for interval and returns the function to call when the handshake ends.
func (r *dialRound) beginHandshake(cancel context.CancelFunc, interval time.Duration) (endHandshake func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !time.Now().After(r.nextHandshakeAt) {
		return nil
	}
	r.nextHandshakeAt = time.Now().Add(interval)
	if r.hasOldest {
		r.cancelNewest()
		r.cancelNewest = cancel
		return func() {}
	}
	r.hasOldest = true
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.hasOldest = false
	}
}

func (p *peer) dial(ctx context.Context) (*net.TCPConn, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp", p.transport.Addresses[p.id])
	if err != nil {
		return nil, err
	}
	return connection.(*net.TCPConn), nil
}
