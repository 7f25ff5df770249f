package network

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/netip"
	"sync"
)

const proxyBufferSize = 32 << 10

// Proxy relays every link through a TCP listener of this process and needs no privileges. A cut
// link holds its bytes and its close until the heal. Unlike a real network it resumes at once,
// without retransmission backoff, and it accepts connections to a dead replica.
type Proxy struct {
	peerPorts []uint16
	listeners map[Link]*net.TCPListener
	relays    sync.WaitGroup
	cancel    context.CancelFunc

	mutex   sync.Mutex
	cuts    Cuts
	changed chan struct{} // closed and replaced when cuts changes
}

// NewProxy listens on one free loopback port per ordered pair of replicas.
func NewProxy(ctx context.Context, peerPorts []uint16) (*Proxy, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p := &Proxy{peerPorts: peerPorts, listeners: map[Link]*net.TCPListener{}, cancel: cancel, changed: make(chan struct{})}
	for from := range peerPorts {
		for to := range peerPorts {
			if from == to {
				continue
			}
			listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(getLoopbackAddress(0)))
			if err != nil {
				return nil, errors.Join(err, p.Close())
			}
			p.listeners[Link{from, to}] = listener
			p.relays.Go(func() { p.acceptConnections(ctx, listener, Link{from, to}) })
		}
	}
	return p, nil
}

func getLoopbackAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

// GetAddress implements Network.
func (p *Proxy) GetAddress(link Link) netip.AddrPort {
	if link.From == link.To {
		return getLoopbackAddress(p.peerPorts[link.To])
	}
	return p.listeners[link].Addr().(*net.TCPAddr).AddrPort()
}

// SetCuts implements Network.
func (p *Proxy) SetCuts(_ context.Context, cuts Cuts) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cuts = maps.Clone(cuts)
	close(p.changed)
	p.changed = make(chan struct{})
	return nil
}

// Close implements Network.
func (p *Proxy) Close() error {
	p.cancel()
	var err error
	for _, listener := range p.listeners {
		err = errors.Join(err, listener.Close())
	}
	p.relays.Wait()
	return err
}

func (p *Proxy) acceptConnections(ctx context.Context, listener net.Listener, link Link) {
	for {
		dialer, err := listener.Accept()
		if err != nil {
			return
		}
		p.relays.Go(func() { p.relayConnection(ctx, dialer, link) })
	}
}

func (p *Proxy) relayConnection(ctx context.Context, dialer net.Conn, link Link) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = dialer.Close() })

	// A TCP handshake needs both directions. Without them the connection stays silent until the
	// dialer gives up, so that redials do not accumulate during a long cut.
	reverse := Link{link.To, link.From}
	isForwardCut, _ := p.getLinkState(link)
	isReverseCut, _ := p.getLinkState(reverse)
	if isForwardCut || isReverseCut {
		_, _ = io.Copy(io.Discard, dialer)
		return
	}
	listener, err := new(net.Dialer).DialContext(ctx, "tcp", getLoopbackAddress(p.peerPorts[link.To]).String())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p.relays.Go(func() {
		defer cancel()
		p.copyBytes(ctx, dialer, listener, reverse)
	})
	p.copyBytes(ctx, listener, dialer, link)
}

func (p *Proxy) copyBytes(ctx context.Context, destination, source net.Conn, link Link) {
	buffer := make([]byte, proxyBufferSize)
	for {
		size, readErr := source.Read(buffer)
		if !p.waitUntilHealed(ctx, link) {
			return
		}
		if _, err := destination.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

func (p *Proxy) getLinkState(link Link) (isCut bool, changed <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cuts[link], p.changed
}

// waitUntilHealed returns false if ctx ends first.
func (p *Proxy) waitUntilHealed(ctx context.Context, link Link) bool {
	for {
		isCut, changed := p.getLinkState(link)
		if !isCut {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
