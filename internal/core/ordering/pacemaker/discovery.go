package pacemaker

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// requestsPerTick bounds certificate requests to all peers together. Peers take turns.
	requestsPerTick = 2
	// maxBackoffShift bounds the delay for a peer that does not back its claims to 16 status intervals.
	maxBackoffShift = 4
)

// Local is the part of the replica's state that lives outside the consensus engine.
type Local interface {
	// GetCheckpointCertificate returns the newest verified certificate, or nil.
	GetCheckpointCertificate() *protocol.CheckpointCertificate
	GetLastExecuted() protocol.Sequence
	IsVoting() bool
}

// Discovery exchanges statuses and fetches the certificates behind them.
type Discovery struct {
	*environment.Context
	engine *consensus.Engine
	peers  *Peers
	local  Local

	counter      protocol.SignedCounter
	awaitedLanes []protocol.MemberID
	exchanges    []exchange
	nextPeer     int
}

// exchange is the rate-limiting state for one peer.
type exchange struct {
	// claim is what the peer claimed at the last request.
	claim         protocol.Progress
	backoffShift  int
	nextRequestAt time.Duration
	nextServeAt   time.Duration
}

// NewDiscovery returns the status exchange of a starting replica.
func NewDiscovery(engine *consensus.Engine, peers *Peers, local Local) *Discovery {
	size := engine.Committee.MemberCount()
	return &Discovery{
		Context: engine.Context, engine: engine, peers: peers, local: local,
		exchanges: make([]exchange, size), nextPeer: int(engine.Self+1) % size,
	}
}

func (d *Discovery) getProgress() protocol.Progress {
	progress := d.engine.GetProgress()
	if certificate := d.local.GetCheckpointCertificate(); certificate != nil {
		progress.Checkpoint = certificate.Checkpoint.Sequence
	}
	return progress
}

// PrepareStatus signs the durable counter and sets the awaited lanes for the statuses that follow.
func (d *Discovery) PrepareStatus(awaitedLanes []protocol.MemberID) {
	d.awaitedLanes = awaitedLanes
	if counter := d.engine.GetDurableCounter(); counter != d.counter.Counter {
		d.counter = d.NewSignedCounter(counter)
	}
}

// SendStatus sends this replica's status to peer.
func (d *Discovery) SendStatus(peer protocol.MemberID) {
	status := &protocol.Status{
		WriteDelay: d.peers.ownWriteDelay,
		Progress:   d.getProgress(), LastCommitted: d.engine.Chain.Tip.Sequence, LastExecuted: d.local.GetLastExecuted(),
		Voting: d.local.IsVoting(), Counter: d.counter, AwaitedLanes: d.awaitedLanes, SentAt: d.Now(),
	}
	if state := &d.peers.List[peer]; state.Status != nil {
		status.Echo = state.Status.SentAt + status.SentAt - state.StatusAt
	}
	d.Send(peer, status)
}

// HandlePeerConnected forgets the backoff of a peer, whose answers may have been lost, and its clock,
// which may have restarted.
func (d *Discovery) HandlePeerConnected(peer protocol.MemberID) {
	d.exchanges[peer].backoffShift = 0
	d.exchanges[peer].nextRequestAt = min(d.exchanges[peer].nextRequestAt, d.Now()+d.Committee.TickInterval())
	d.peers.List[peer].Status = nil
}

// HandleStatus records a hint. Tick acts on it.
func (d *Discovery) HandleStatus(from protocol.MemberID, status *protocol.Status) {
	d.peers.recordStatus(from, status)
}

func isAhead(claim, own *protocol.Progress) bool {
	return claim.InstalledView > own.InstalledView || claim.EnteredView > own.EnteredView ||
		claim.Certified > own.Certified || claim.Checkpoint > own.Checkpoint || claim.Highest.Compare(own.Highest) > 0
}

// Tick asks the next peers that claim to be ahead for their certificates. A claim waits for part of a
// tick first, since the certificate is usually in transit, unless it is far ahead.
func (d *Discovery) Tick() {
	now, own := d.Now(), d.getProgress()
	requestCount := 0
	for range d.exchanges {
		peer := protocol.MemberID(d.nextPeer)
		d.nextPeer = (d.nextPeer + 1) % len(d.exchanges)
		state, exchange := &d.peers.List[peer], &d.exchanges[peer]
		if state.Status == nil || now < exchange.nextRequestAt || !d.peers.IsReachable(peer) || !isAhead(&state.Status.Progress, &own) {
			continue
		}
		if now-state.StatusAt < d.Committee.TickInterval()/2 && state.Status.Certified <= own.Certified+consensus.Window {
			continue
		}
		if isAhead(&exchange.claim, &own) {
			d.Mark("claim_not_backed")
			exchange.backoffShift = min(exchange.backoffShift+1, maxBackoffShift)
		} else {
			exchange.backoffShift = 0
		}
		exchange.claim = state.Status.Progress
		exchange.nextRequestAt = now + (d.Committee.StatusInterval+d.RoundTrip)<<exchange.backoffShift
		d.Send(peer, &protocol.CertificateRequest{Progress: own})
		if requestCount++; requestCount == requestsPerTick {
			return
		}
	}
}

// HandleCertificateRequest sends a peer the certificates that it lacks, at a limited rate.
func (d *Discovery) HandleCertificateRequest(from protocol.MemberID, request *protocol.CertificateRequest) {
	exchange := &d.exchanges[from]
	if d.Now() < exchange.nextServeAt {
		return
	}
	exchange.nextServeAt = d.Now() + d.Committee.StatusInterval/2
	// The checkpoint goes first, so that the peer can choose a transfer before it starts to replay.
	if certificate := d.local.GetCheckpointCertificate(); certificate != nil && certificate.Checkpoint.Sequence > request.Checkpoint {
		d.Send(from, certificate)
	}
	d.engine.SendCertificates(from, request.Progress)
}
