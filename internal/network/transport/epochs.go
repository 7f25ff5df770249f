package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// EnterEpoch makes the mesh follow the latest of epochs, and closes the connections of replaced keys. A
// retired member stays a peer for one more epoch, so that it can serve the state to its successors.
// Calls must not overlap.
func (t *Transport) EnterEpoch(epochs *protocol.Epochs) {
	latest, peers := epochs.Latest(), slices.Clone(t.listPeers())
	previous := epochs.GetCommittee(max(latest.Epoch, 1) - 1)
	for len(peers) < latest.MemberCount() {
		peers = append(peers, newPeer(t, protocol.MemberID(len(peers))))
	}
	t.epochStartTime.Store(new(time.Now()))
	t.epochs.Store(epochs)
	t.peers.Store(&peers)
	for _, p := range peers {
		p.setKey(latest.Members[p.id].ReplicaKey, p.id != t.Self && (latest.IsActive(p.id) || previous.IsActive(p.id)))
	}
}

// getRedialDelay returns one tick, or less early in an epoch, when a dial fails only because one end has not
// entered it yet.
func (t *Transport) getRedialDelay() time.Duration {
	const minDelay = 4 * time.Millisecond
	return min(t.tickInterval, minDelay+time.Since(*t.epochStartTime.Load())/2)
}

// SetKey replaces Config.PrivateKey. Each peer closes the connections of the old key when it enters the epoch.
func (t *Transport) SetKey(key ed25519.PrivateKey) error { return t.endpoint.SetKey(key) }

func (p *peer) setKey(key signing.PublicKey, isEnabled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isEnabled || !p.hasKey(key) {
		p.abortSessions(func(*session) bool { return true })
	}
	if isEnabled {
		p.key.Store(&key)
	} else {
		p.key.Store(nil)
	}
	p.notifyDialers()
}

func (p *peer) hasKey(key signing.PublicKey) bool {
	current := p.key.Load()
	return current != nil && *current == key
}

// findPeer returns nil unless key is the current key of a peer.
func (t *Transport) findPeer(key signing.PublicKey) *peer {
	for _, p := range t.listPeers() {
		if p.hasKey(key) {
			return p
		}
	}
	return nil
}

// exchangeProofs brings this replica or the peer closer to the other's epoch.
func (p *peer) exchangeProofs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer := p.newDialer()
	dialer.RunHandshake = func(ctx context.Context, tcp *net.TCPConn) (*link.Connection, error) {
		connection, err := p.authenticate(ctx, tcp)
		if err != nil {
			return nil, err
		}
		return nil, p.transport.endpoint.ExchangeProofs(ctx, connection)
	}
	dialer.IsNeeded = func() bool { return !p.isConnected() }
	_, _ = dialer.Dial(ctx) // The dialer reports failures.
}

// startProofExchange runs exchangeProofs unless it is running.
func (p *peer) startProofExchange(ctx context.Context) {
	p.transport.startExclusiveTask(&p.isExchangingProofs, func() { p.exchangeProofs(ctx) })
}

// contactNextCaller starts a proof exchange with the next disconnected peer after index that should be
// dialing this replica. That peer may have dropped this replica, or know an old address of it.
func (t *Transport) contactNextCaller(ctx context.Context, index int) (contactedIndex int) {
	peers := t.listPeers()
	for range peers {
		index = (index + 1) % len(peers)
		if p := peers[index]; !p.isDialed && p.canDial() && p.getControl().current.Load() == nil {
			p.startProofExchange(ctx)
			break
		}
	}
	return index
}
