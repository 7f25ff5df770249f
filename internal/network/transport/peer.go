package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/network/dial"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// probeDelays precede the redials after a lost control connection. A dying process may close its
// listener after its connections, so the first redial can still succeed.
var probeDelays = [...]time.Duration{0, 2 * time.Millisecond, 8 * time.Millisecond, 32 * time.Millisecond, 128 * time.Millisecond}

// peer holds the connections to one other replica.
type peer struct {
	transport *Transport
	id        protocol.MemberID
	// key is nil for this replica itself and for a member that is no peer any more.
	key atomic.Pointer[signing.PublicKey]
	// isDialed is true if this replica dials the peer. Each replica dials about half of the others.
	isDialed                    bool
	channels                    [protocol.ClassCount]*channel
	loss                        LossMeter
	path                        pathMonitor
	failures                    dial.FailureLog
	warnings, sharedKeyWarnings rate.Sometimes
	isExchangingProofs          atomic.Bool

	// mutex guards changes of key and of each channel's current session, and the three fields below.
	mutex             sync.Mutex
	isClosed          bool
	process           process
	previousProcessID uint64
	// eventMutex orders the calls of HandlePeerConnected and HandlePeerDown.
	eventMutex sync.Mutex
	// lossCount counts lost control connections. Only the probe of the latest loss continues.
	lossCount atomic.Uint64
}

func newPeer(t *Transport, id protocol.MemberID) *peer {
	p := &peer{transport: t, id: id, isDialed: (t.Self < id) == ((t.Self+id)%2 == 1)}
	p.failures.Logger = t.Logger.With("peer", id)
	p.warnings.Interval, p.sharedKeyWarnings.Interval = warningInterval, warningInterval
	for class := range protocol.ClassCount {
		p.channels[class] = &channel{peer: p, class: class, limit: &classLimits[class], wakeDialer: make(chan struct{}, 1)}
	}
	return p
}

func (p *peer) getControl() *channel { return p.channels[protocol.ClassControl] }

// installSession makes connection the current one of c. It returns nil after close or a change of key.
func (p *peer) installSession(c *channel, connection *link.Connection) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || !p.hasKey(signing.PublicKey(connection.RemoteKey())) {
		connection.Abort()
		return nil
	}
	// The other classes share the fate of a replaced control connection. The dialer alone closes them,
	// because the acceptor may already have their replacements.
	if p.isDialed && c.class == protocol.ClassControl {
		p.abortSessions((*session).isIdle)
	}
	connection.SetQueueLimit(c.limit.queueSize)
	if c.class == protocol.ClassBulk {
		connection.SetPaceFunc(p.transport.bulkPacer.newPaceFunc(p.id))
	}
	s := &session{Connection: connection, wireVersion: handshake.GetWireVersion(connection), closed: make(chan struct{})}
	c.replaceSession(s)
	c.statistics.connectCount.Add(1)
	p.notifyDialers()
	return s
}

// removeSession aborts s and reports whether it was current. The loss of a control session also
// aborts the sessions that shouldAbortOther selects.
func (p *peer) removeSession(c *channel, s *session, shouldAbortOther func(*session) bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.current.Load() != s {
		return false
	}
	if c.replaceSession(nil); c.class == protocol.ClassControl {
		p.abortSessions(shouldAbortOther)
	}
	p.notifyDialers()
	return true
}

func (p *peer) abortSessions(shouldAbort func(*session) bool) {
	for _, c := range p.channels {
		if s := c.current.Load(); s != nil && shouldAbort(s) {
			c.replaceSession(nil)
		}
	}
}

// isIdle is false for a transfer that fills a thin link. That may starve the control session, and must outlive it.
func (s *session) isIdle() bool { return !s.isTransferring.Load() }

func (p *peer) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, c := range p.channels {
		if s := c.current.Swap(nil); s != nil {
			s.Close() // not Abort, so that the kernel delivers the last messages of a leader's handover
			close(s.closed)
		}
	}
}

// isConnected reports whether both ends have installed a connection of every class.
func (p *peer) isConnected() bool {
	for _, c := range p.channels {
		if s := c.current.Load(); s == nil || !s.isConfirmed.Load() {
			return false
		}
	}
	return true
}

func (p *peer) confirmSession(s *session) {
	p.eventMutex.Lock()
	defer p.eventMutex.Unlock()
	s.isConfirmed.Store(true)
	if p.isConnected() {
		p.failures.ReportSuccess()
		p.transport.Logger.Debug("peer connected", "peer", p.id)
		p.transport.Handler.HandlePeerConnected(p.id)
	}
}

// probe redials after the control connection failed, and reports the peer as down if it refuses.
func (p *peer) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	loss := p.lossCount.Add(1)
	for _, delay := range probeDelays {
		if !sleepUnlessClosed(delay, ctx.Done()) || p.isConnected() || p.lossCount.Load() != loss {
			return
		}
		if _, err := p.newProbe().Dial(ctx); errors.Is(err, syscall.ECONNREFUSED) {
			p.failures.ReportFailure(err)
			p.reportDown()
			return
		}
	}
}

func (p *peer) reportDown() {
	p.eventMutex.Lock()
	defer p.eventMutex.Unlock()
	if !p.isConnected() {
		p.transport.Logger.Info("peer is down", "peer", p.id)
		p.transport.Handler.HandlePeerDown(p.id)
	}
}

// sleepUnlessClosed returns false at once if closed is closed within delay.
func sleepUnlessClosed(delay time.Duration, closed <-chan struct{}) bool {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-closed:
		return false
	}
}
