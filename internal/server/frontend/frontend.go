// Package frontend is a replica's side of client connections. It authenticates clients, admits and
// verifies their requests, and routes replies. Every resource is budgeted per member, so a member
// that misbehaves delays or loses only its own traffic.
package frontend

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/wait"
)

const handshakeTimeout = 10 * time.Second

// ErrOverloaded is what Config.Submit wraps when the node's lane is full.
var ErrOverloaded = errors.New("the replica is overloaded")

// QueryHandler answers a client that is authenticated with key. It must return when ctx ends.
type QueryHandler func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error)

// Config holds the parameters of a Frontend.
type Config struct {
	// Committee is that of genesis.
	Committee *protocol.Committee
	// ReplicaKey is the private key that clients pin.
	ReplicaKey ed25519.PrivateKey
	Logger     *slog.Logger
	// Submit passes verified requests to the node, which accepts a prefix of them. It may block, and
	// must not retain the slice. After an error that wraps ErrOverloaded the rest is offered again;
	// any other error sends clients to another origin.
	Submit func(verified []*protocol.Request) (acceptedCount int, err error)
	// GetParticipants returns those of the executed state. It may be nil, and must not block.
	GetParticipants func() *protocol.Participants
	// GetSubmitTime, unless it is nil, returns the delay after which the node expects further requests, and their period or 0.
	GetSubmitTime func() (delay, interval time.Duration)
	// HandleQuery may be nil. Each call runs on its own goroutine.
	HandleQuery QueryHandler
	// HandleArchiveQuery gets the queries for which HandleQuery returns query.ErrNeedsArchive.
	HandleArchiveQuery QueryHandler
	// FeedSelector may be nil. Self is the replica's own member, whose feed has no budget.
	FeedSelector FeedSelector
	Self         protocol.MemberID
}

// Counters are totals since the start, except Connections.
type Counters struct {
	Connections         atomic.Int64
	RejectedConnections atomic.Int64 // failed handshakes and connections over the member's limit
	InvalidInputs       atomic.Int64 // connections closed for a malformed frame or a bad signature
	SlowReaders         atomic.Int64 // connections closed for unread output
	AcceptedRequests    atomic.Int64
	OverloadRefusals    atomic.Int64
	UnavailableRefusals atomic.Int64
	SentReplies         atomic.Int64
	DroppedReplies      atomic.Int64 // not routed because the router was behind
}

// Frontend serves the clients of one replica.
type Frontend struct {
	Counters Counters

	config     Config
	endpoint   *handshake.Endpoint
	membership atomic.Pointer[membership]
	// admission serves the members with a replica.
	admission    *admission
	participants *participantGroup
	router       *router
	// refusesOutdatedClients is set by RefuseOutdatedClients, and never cleared.
	refusesOutdatedClients atomic.Bool
	// goroutines holds every goroutine but those of the acceptor.
	goroutines sync.WaitGroup
}

// New returns a Frontend that does nothing until Run.
func New(config Config) (*Frontend, error) {
	f := &Frontend{config: config}
	f.admission = newAdmission(&f.config, &f.Counters, f.getEpochs)
	f.participants = newParticipantGroup(f)
	f.membership.Store(&membership{})
	f.EnterEpoch(protocol.NewEpochs(config.Committee))
	var err error
	f.endpoint, err = handshake.NewEndpoint(handshake.Config{
		Service: handshake.ClientService, PrivateKey: config.ReplicaKey, GetEpochs: f.getEpochs, Logger: config.Logger,
		IsParticipantRemoved: func(key signing.PublicKey) bool { return f.getParticipants().IsRemoved(key) },
	})
	if err != nil {
		return nil, err
	}
	f.router = newRouter(&f.Counters, config.FeedSelector)
	return f, nil
}

// Run serves clientListener until ctx ends, then closes it and every connection. Config.Submit must not
// block once ctx has ended.
func (f *Frontend) Run(ctx context.Context, clientListener listener.TCPSource) {
	f.goroutines.Go(func() { f.admission.run(ctx) })
	f.goroutines.Go(func() { f.participants.admission.run(ctx) })
	f.goroutines.Go(func() { f.closeRetiredParticipants(ctx) })
	f.goroutines.Go(func() { f.router.run(ctx) })
	f.goroutines.Go(func() { f.closeIdleConnections(ctx) })
	acceptor := link.Acceptor{
		GetHandshakeLimit: func() int { return listener.GetLimits(f.getEpochs()).ClientHandshakes },
		HandshakeTimeout:  handshakeTimeout,
		Authenticate: func(handshakeContext context.Context, tcp *net.TCPConn) func() {
			var key protocol.KeyID
			authenticated, hello, err := f.endpoint.Accept(handshakeContext, tcp, func(publicKey signing.PublicKey) (isKnown bool) {
				key, isKnown = f.findKey(publicKey)
				return isKnown
			})
			if err != nil {
				f.Counters.RejectedConnections.Add(1)
			} else if authenticated != nil {
				accepted := &connection{
					link: authenticated, key: key, publicKey: signing.PublicKey(authenticated.RemoteKey()), epoch: hello.Epoch, outdated: handshake.FindOutdatedRelease(hello),
				}
				// A new goroutine does not keep the large stack of the handshake.
				f.goroutines.Go(func() { f.serveConnection(ctx, accepted) })
			}
			return nil
		},
	}
	acceptor.Run(ctx, clientListener)
	f.goroutines.Wait()
}

// HandleReplies routes the replies of a block to their subscribers. It never blocks, and retains
// replies, which must not change. A client recovers a dropped reply by resending its request.
func (f *Frontend) HandleReplies(replies []protocol.Reply) {
	if len(replies) > 0 {
		f.HandleBlock(protocol.ExecutedBlock{}, replies)
	}
}

// HandleBlock is HandleReplies that also publishes block, which must not change, to the feeds.
func (f *Frontend) HandleBlock(block protocol.ExecutedBlock, replies []protocol.Reply) {
	select {
	case f.router.blocks <- routedBlock{replies: replies, block: block}:
	default:
		f.Counters.DroppedReplies.Add(int64(len(replies)))
	}
}

func (f *Frontend) closeIdleConnections(ctx context.Context) {
	for wait.Sleep(ctx, clientapi.IdleTimeout) == nil {
		for _, m := range slices.Concat(f.listMembers(), f.participants.listMembers()) {
			m.closeIdleConnections()
		}
	}
}
