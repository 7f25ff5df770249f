package transport

import (
	"context"
	"net"

	"mirova.example/viewsync/internal/network/dial"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

func (p *peer) startDialers(ctx context.Context) {
	if p.isDialed {
		for _, c := range p.channels {
			p.transport.group.Go(func() { c.runDialer(ctx) })
		}
	}
}

// notifyDialers makes the dialer of each class evaluate shouldDial.
func (p *peer) notifyDialers() {
	for _, c := range p.channels {
		wait.Notify(c.wakeDialer)
	}
}

// shouldDial reports whether the session is missing or stalled. Other classes wait for the control
// class, so an unreachable peer costs one attempt per tick.
func (c *channel) shouldDial() bool {
	if !c.peer.canDial() || c.class != protocol.ClassControl && c.peer.getControl().shouldDial() {
		return false
	}
	s := c.current.Load()
	return s == nil || s.isStalled.Load()
}

// runDialer keeps the channel connected. It keeps a stalled session until a replacement is ready, so
// a slow peer loses nothing, and a healed link need not wait for TCP's retransmission backoff.
func (c *channel) runDialer(ctx context.Context) {
	p, t := c.peer, c.peer.transport
	for ctx.Err() == nil {
		if !c.shouldDial() {
			select {
			case <-c.wakeDialer:
			case <-ctx.Done():
			}
			continue
		}
		dialer := p.newDialer()
		dialer.IsNeeded = func() bool { return c.shouldDial() && t.GetAddress(p.id) == dialer.Address }
		if connection, err := dialer.Dial(ctx); err == nil && c.shouldDial() {
			hello := t.endpoint.NewHello()
			hello.Class = c.class
			connection.Send(protocol.Encode(hello))
			if s := p.installSession(c, connection); s != nil {
				t.group.Go(func() { c.serveDialedSession(ctx, s) })
			}
		} else if err == nil {
			connection.Abort()
		}
		// A peer that closes every connection at once costs one handshake per tick.
		sleepUnlessClosed(t.getRedialDelay(), ctx.Done())
	}
}

// serveDialedSession waits for the acceptor's Hello. An acceptor that does not know this replica's key
// closes the connection instead.
func (c *channel) serveDialedSession(ctx context.Context, s *session) {
	s.isReading.Store(true)
	hello, err := handshake.ReadHello(s.Connection)
	s.isReading.Store(false)
	if err == nil {
		c.peer.recordHello(hello, s.Connection)
		c.serveSession(ctx, s)
	} else if c.peer.removeSession(c, s, (*session).isIdle) {
		c.peer.startProofExchange(ctx)
	}
}

func (p *peer) canDial() bool { return p.key.Load() != nil && p.transport.GetAddress(p.id) != "" }

// newProbe returns a dialer that runs no handshake.
func (p *peer) newProbe() dial.Dialer {
	return dial.Dialer{Address: p.transport.GetAddress(p.id), Interval: p.transport.tickInterval, OverloadAllowance: p.transport.overloadAllowance}
}

func (p *peer) newDialer() dial.Dialer {
	dialer := p.newProbe()
	dialer.RunHandshake, dialer.ReportFailure = p.authenticate, p.failures.ReportFailure
	return dialer
}

func (p *peer) authenticate(ctx context.Context, tcp *net.TCPConn) (*link.Connection, error) {
	return p.transport.endpoint.AuthenticateReplica(ctx, tcp, p.id)
}
