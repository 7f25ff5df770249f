// Package transport connects each replica to every other over mutual TLS, with one connection for
// each traffic class. It may drop any frame and never blocks a sender.
//
// One side of each pair dials. Its first frame is one byte that names the class. Every later frame is
// a message or, if empty, a heartbeat. The ALPN name carries the wire version and the cluster ID.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// Handler receives frames and events. Its methods are called concurrently, but HandleFrame only once
// at a time for each peer and class.
type Handler interface {
	// HandleFrame owns payload. While it runs, nothing more is read from that connection. An error
	// means that no correct peer sends payload, and suspends reading for a while.
	HandleFrame(from protocol.MemberID, class protocol.Class, payload []byte) error
	// HandlePeerConnected reports that a connection was established and every class is now up.
	// Earlier frames may have been lost.
	HandlePeerConnected(peer protocol.MemberID)
	// HandlePeerDown reports that the control connection closed and a redial was refused.
	HandlePeerDown(peer protocol.MemberID)
}

// Config describes one replica's end of the mesh.
type Config struct {
	Committee  *protocol.Committee
	Self       protocol.MemberID
	PrivateKey ed25519.PrivateKey
	// Addresses holds the peer address of each replica.
	Addresses []string
	Handler   Handler
	Logger    *slog.Logger
}

// Transport is one replica's end of the mesh.
type Transport struct {
	Config
	tickInterval time.Duration
	peers        []*peer // nil at Self
	peerByKey    map[signing.PublicKey]*peer
	serverConfig *tls.Config
	group        sync.WaitGroup
	// unknownWarnings limits warnings about connections that prove no key.
	unknownWarnings warningLimiter
}

// New returns a Transport that has no connection until Run.
func New(config Config) (*Transport, error) {
	certificate, err := link.NewCertificate(config.PrivateKey)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		Config:       config,
		tickInterval: getTickInterval(config.Committee.MemberCount()),
		peers:        make([]*peer, config.Committee.MemberCount()),
		peerByKey:    make(map[signing.PublicKey]*peer),
	}
	protocolName := fmt.Sprintf("viewsync-peer/%d/%s", protocol.WireVersion, config.Committee.ClusterID)
	for index, member := range config.Committee.Members {
		key := member.ReplicaKey
		if id := protocol.MemberID(index); id != config.Self {
			t.peers[id] = newPeer(t, id, link.NewClientConfig(certificate, protocolName, key[:]))
			t.peerByKey[key] = t.peers[id]
		}
	}
	t.serverConfig = link.NewServerConfig(certificate, protocolName, func(key ed25519.PublicKey) bool {
		return t.peerByKey[signing.PublicKey(key)] != nil
	})
	return t, nil
}

// Run keeps the mesh connected until ctx ends. It closes listener before the connections, so that
// peers find their redial refused, and returns after the last call of the Handler.
func (t *Transport) Run(ctx context.Context, listener *net.TCPListener) {
	for _, p := range t.peerByKey {
		if p.isDialed {
			for _, c := range p.channels {
				t.group.Go(func() { c.runDialer(ctx) })
			}
		}
	}
	t.group.Go(func() { t.runAcceptor(ctx, listener) })

	ticker := time.NewTicker(t.tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
			for _, p := range t.peerByKey {
				p.checkLiveness()
			}
		case <-ctx.Done():
		}
	}
	_ = listener.Close()
	for _, p := range t.peerByKey {
		p.close()
	}
	t.group.Wait()
}

// Outbox collects the connections that have queued frames, so that several frames share one write.
// The zero value is ready. It is not safe for concurrent use.
type Outbox struct {
	connections [protocol.ClassCount][]*link.Connection
}

// Enqueue queues payload, which must not be empty or be modified, until outbox is flushed. It drops
// payload if the peer is not connected, and the oldest frames if the peer does not keep up.
func (t *Transport) Enqueue(outbox *Outbox, to protocol.MemberID, class protocol.Class, payload []byte) {
	if p := t.peers[to]; p != nil {
		if connection := p.channels[class].enqueueFrame(payload); connection != nil {
			outbox.connections[class] = append(outbox.connections[class], connection)
		}
	}
}

// IsEmpty reports whether Flush has nothing to do.
func (o *Outbox) IsEmpty() bool {
	return !slices.ContainsFunc(o.connections[:], func(connections []*link.Connection) bool { return len(connections) > 0 })
}

// Flush starts writing the queued frames, control traffic first.
func (o *Outbox) Flush() {
	for class, connections := range o.connections {
		for _, connection := range connections {
			connection.Flush()
		}
		clear(connections)
		o.connections[class] = connections[:0]
	}
}
