// Package transport connects each replica to every other over mutual TLS, with one connection for
// each traffic class. It never blocks a sender, and may drop any frame that is not marked as reliable.
//
// One side of each pair dials. After the handshake, a frame is a message or, if empty, a heartbeat.
package transport

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/handshake"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/network/mirror"
	"mirova.example/viewsync/internal/protocol"
)

// Handler receives frames and events. Its methods are called concurrently, but HandleFrame only once
// at a time for each peer and class.
type Handler interface {
	// HandleFrame owns payload. While it runs, nothing more is read from that connection. The work counts
	// against the peer's share. An error means that no correct peer sends payload, and suspends reading for a while.
	HandleFrame(from protocol.MemberID, class protocol.Class, payload []byte) (Work, error)
	// HandlePeerConnected reports that a connection was established and every class is now up.
	// Earlier frames may have been lost.
	HandlePeerConnected(peer protocol.MemberID)
	// HandlePeerDown reports that the control connection closed and a redial was refused.
	HandlePeerDown(peer protocol.MemberID)
	// HandleEpochs takes verified epochs from a proof exchange. The mesh follows them only through EnterEpoch.
	HandleEpochs(epochs *protocol.Epochs)
}

// Config describes one replica's end of the mesh.
type Config struct {
	Genesis    *protocol.Committee
	Self       protocol.MemberID
	PrivateKey ed25519.PrivateKey
	// GetAddress returns the current peer address of a member, or "" if it is unknown. It is called
	// concurrently, and before each attempt to connect.
	GetAddress func(protocol.MemberID) string
	Handler    Handler
	Logger     *slog.Logger
}

// Transport is one replica's end of the mesh.
type Transport struct {
	Config
	// tickInterval follows from Genesis, so that replicas in different epochs agree on it.
	tickInterval      time.Duration
	overloadAllowance time.Duration
	endpoint          *handshake.Endpoint
	epochs            atomic.Pointer[protocol.Epochs]
	epochStartTime    atomic.Pointer[time.Time]
	// peers has an entry for every member. It only grows.
	peers atomic.Pointer[[]*peer]
	group sync.WaitGroup

	bulkPacer  *bulkPacer
	shares     handlingShares
	bbrMonitor bbrMonitor
	// mirrorBudget is shared by the mirrors of all sessions.
	mirrorBudget mirror.Budget
	// stripeCount is the number of reserved connections of stripes, in both directions.
	stripeCount atomic.Int64
}

// New returns a Transport in the genesis epoch that has no connection until Run.
func New(config Config) (*Transport, error) {
	memberCount := config.Genesis.MemberCount()
	t := &Transport{Config: config, tickInterval: getTickInterval(memberCount), overloadAllowance: getOverloadAllowance(memberCount)}
	t.bulkPacer, t.shares.coreCount = newBulkPacer(t), runtime.GOMAXPROCS(0)
	t.peers.Store(new([]*peer))
	t.EnterEpoch(protocol.NewEpochs(config.Genesis))
	var err error
	t.endpoint, err = handshake.NewEndpoint(handshake.Config{
		Service: handshake.PeerService, PrivateKey: config.PrivateKey, GetEpochs: t.epochs.Load, AdoptEpochs: config.Handler.HandleEpochs, Logger: config.Logger,
	})
	return t, err
}

func (t *Transport) listPeers() []*peer { return *t.peers.Load() }

// Run keeps the mesh connected until ctx ends. It closes peerListener before the connections, so that
// peers find their redial refused, and returns after the last call of the Handler.
func (t *Transport) Run(ctx context.Context, peerListener listener.TCPSource) {
	t.group.Go(func() { t.runAcceptor(ctx, peerListener) })
	ticker := time.NewTicker(t.tickInterval)
	defer ticker.Stop()
	t.group.Go(func() { t.bulkPacer.run(ctx) })
	for tickCount, startedCount, contactedIndex := 1, 0, int(t.Self); ctx.Err() == nil; tickCount++ {
		var acknowledgedSize uint64
		for index, p := range t.listPeers() {
			if index == startedCount {
				startedCount++
				p.startDialers(ctx)
			}
			acknowledgedSize += p.checkLiveness(ctx)
		}
		t.bulkPacer.recordTick(acknowledgedSize)
		if tickCount%proofExchangeTicks == 0 {
			contactedIndex = t.contactNextCaller(ctx, contactedIndex)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	_ = peerListener.Close()
	for _, p := range t.listPeers() {
		p.close()
	}
	t.group.Wait()
}

// startExclusiveTask runs task on a new goroutine unless isRunning says that an earlier one still runs.
func (t *Transport) startExclusiveTask(isRunning *atomic.Bool, task func()) {
	if isRunning.CompareAndSwap(false, true) {
		t.group.Go(func() {
			defer isRunning.Store(false)
			task()
		})
	}
}

// Outbox collects the connections that have queued frames, so that several frames share one write.
// The zero value is ready. It is not safe for concurrent use.
type Outbox struct {
	connections [protocol.ClassCount][]*link.Connection
}

// Enqueue queues payload, which must not be empty or be modified, until outbox is flushed. It drops
// payload if the peer is not connected, and the oldest frames if the peer does not keep up.
func (t *Transport) Enqueue(outbox *Outbox, to protocol.MemberID, class protocol.Class, payload []byte) {
	t.enqueueFrame(outbox, to, class, payload, (*link.Connection).Enqueue)
}

// EnqueueReliable is Enqueue for a payload that is lost only with a connection, or for lack of one. Both ends then get
// HandlePeerConnected once they are connected again.
func (t *Transport) EnqueueReliable(outbox *Outbox, to protocol.MemberID, class protocol.Class, payload []byte) {
	t.enqueueFrame(outbox, to, class, payload, (*link.Connection).EnqueueReliable)
}

func (t *Transport) enqueueFrame(outbox *Outbox, to protocol.MemberID, class protocol.Class, payload []byte, enqueue enqueueFunc) {
	peers := t.listPeers()
	if int(to) >= len(peers) {
		return
	}
	selected := peers[to].selectChannel(outbox, class, payload)
	if selected == nil {
		return
	}
	selected.enqueueFrame(outbox, payload, enqueue)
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
