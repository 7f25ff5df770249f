package statesync

import (
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// requestsPerTick bounds certificate requests to all peers together. Peers take turns.
	requestsPerTick = 2
	// maxBackoffShift bounds the delay for a peer that does not back its claims to 16 status intervals.
	maxBackoffShift = 4
)

// Discovery fetches the epoch proofs and certificates behind the statuses of peers, and serves its own.
type Discovery struct {
	runtime environment.Runtime
	peers   *peers.Table
	timing  *peers.Timing
	state   *StateSync

	epochs    *protocol.Epochs
	ordering  Ordering
	exchanges []exchange
	nextPeer  int
}

// exchange is the rate-limiting state for one peer.
type exchange struct {
	// claim is what the peer claimed at the last request.
	claim        protocol.Progress
	backoffShift int
	requestedAt  time.Duration
	nextServeAt  time.Duration
}

// NewDiscovery returns the discovery of a starting replica. EnterEpoch must be called next.
func NewDiscovery(runtime environment.Runtime, table *peers.Table, state *StateSync) *Discovery {
	return &Discovery{
		runtime: runtime, peers: table, timing: table.Timing(), state: state,
		nextPeer: int(table.Self()+1) % table.Committee().MemberCount(),
	}
}

// EnterEpoch serves the proofs of epochs and the certificates of ordering from now on.
func (d *Discovery) EnterEpoch(epochs *protocol.Epochs, ordering Ordering) {
	d.epochs, d.ordering, d.exchanges = epochs, ordering, make([]exchange, epochs.Latest().MemberCount())
}

// GetProgress returns the newest certificates that this replica holds.
func (d *Discovery) GetProgress() protocol.Progress {
	progress := d.ordering.GetProgress()
	progress.Checkpoint = d.state.checkpoints.votes.getCertifiedSequence()
	return progress
}

// HandlePeerConnected forgets the backoff of a peer, whose answers may have been lost.
func (d *Discovery) HandlePeerConnected(peer protocol.MemberID) {
	d.exchanges[peer].backoffShift, d.exchanges[peer].requestedAt = 0, 0
}

func isAhead(claim, own *protocol.Progress) bool {
	if claim.Epoch != own.Epoch {
		return claim.Epoch > own.Epoch
	}
	return claim.InstalledView > own.InstalledView || claim.EnteredView > own.EnteredView ||
		claim.Certified > own.Certified || claim.Checkpoint > own.Checkpoint || claim.Highest.Compare(own.Highest) > 0
}

// Tick asks the next peers that claim to be ahead for their certificates. A claim waits for part of a
// tick first, since the certificate is usually in transit, unless it is far ahead.
func (d *Discovery) Tick() {
	now, own := d.runtime.Now(), d.GetProgress()
	requestCount := 0
	for range d.exchanges {
		peer := protocol.MemberID(d.nextPeer)
		d.nextPeer = (d.nextPeer + 1) % len(d.exchanges)
		state, exchange := d.peers.GetPeer(peer), &d.exchanges[peer]
		isWaiting := exchange.requestedAt > 0 && now-exchange.requestedAt < (d.timing.StatusInterval()+d.timing.RoundTrip())<<exchange.backoffShift
		if state.Status == nil || isWaiting || !d.peers.IsReachable(peer) || !isAhead(&state.Status.Progress, &own) {
			continue
		}
		if now-state.StatusAt < d.timing.TickInterval()/2 && state.Status.Epoch == own.Epoch && state.Status.Certified <= own.Certified+chain.Window {
			continue
		}
		if isAhead(&exchange.claim, &own) {
			d.runtime.Mark("claim_not_backed")
			exchange.backoffShift = min(exchange.backoffShift+1, maxBackoffShift)
		} else {
			exchange.backoffShift = 0
		}
		exchange.claim = state.Status.Progress
		exchange.requestedAt = now
		d.runtime.Send(peer, &protocol.CertificateRequest{Progress: own})
		if requestCount++; requestCount == requestsPerTick {
			return
		}
	}
}

// HandleCertificateRequest sends a peer the certificates that it lacks, at a limited rate.
func (d *Discovery) HandleCertificateRequest(from protocol.MemberID, request *protocol.CertificateRequest) {
	exchange := &d.exchanges[from]
	if d.runtime.Now() < exchange.nextServeAt {
		return
	}
	exchange.nextServeAt = d.runtime.Now() + d.timing.StatusInterval()/2
	progress := request.Progress
	switch epoch := d.epochs.Latest().Epoch; {
	case progress.Epoch > epoch:
		return
	case progress.Epoch < epoch:
		d.runtime.Send(from, d.epochs.GetProofMessage(progress.Epoch))
		progress = protocol.Progress{}
	}
	if !d.epochs.Latest().IsActive(from) {
		return
	}
	// The checkpoint goes first, so that the peer can choose a transfer before it starts to replay.
	if d.state.checkpoints.votes.getCertifiedSequence() > progress.Checkpoint {
		d.runtime.Send(from, d.state.GetCertificate())
	}
	d.ordering.SendCertificates(from, progress)
}
