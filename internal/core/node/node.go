// Package node is one replica's protocol logic. It wires the state machines, recovers them from disk
// and routes events to them. The server and the simulator drive it through environment.Environment.
package node

import (
	"errors"
	"log/slog"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/statesync"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/core/ordering/pacemaker"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
)

// Retryable refusals of SubmitRequests.
var (
	ErrOverloaded  = mempool.ErrOverloaded
	ErrUnavailable = errors.New("the replica is catching up, stopping or out of contact with a quorum")
)

// Config is what a node is made of.
type Config struct {
	Committee      *protocol.Committee
	Self           protocol.MemberID
	Signer         signing.Signer
	Environment    environment.Environment
	FileSystem     storage.FileSystem
	StorageOptions storage.Options
	Application    application.Application
	Tuning         environment.Tuning
	Logger         *slog.Logger
	Observer       Observer
}

// Observer receives the node's output. Every function is optional.
type Observer struct {
	// OnExecuted runs on the execute queue after each block, and during Open for blocks that are
	// replayed from the log. Sequences jump when a snapshot is installed.
	OnExecuted func(block *protocol.FullBlock, results protocol.BlockResults, replies []protocol.Reply)
	// OnReplies runs on the execute queue with the replies of a block, once clients may be answered.
	OnReplies func(replies []protocol.Reply)
	// OnMark runs on the loop with the name of each rare branch that is reached.
	OnMark func(name string)
}

// Node is one replica. Its methods are called on the loop, except where noted.
type Node struct {
	context *environment.Context
	store   *storage.Store
	log     *groupcommit.Queue
	pool    *mempool.Pool
	engine  *consensus.Engine

	peers     *pacemaker.Peers
	suspicion *pacemaker.Suspicion
	discovery *pacemaker.Discovery
	startup   *pacemaker.Startup

	pipeline    *statesync.Pipeline
	checkpoints *statesync.Checkpoints
	fetcher     *statesync.Fetcher
	repair      *statesync.Repair
	transfer    *statesync.Transfer
	backfill    *statesync.Backfill
	server      *statesync.Server

	tickCount  int
	isStopping bool
}

// ticksPerStatus is Tuning.StatusInterval divided by Tuning.TickInterval.
const ticksPerStatus = 5

// Start begins the periodic work.
func (n *Node) Start() {
	n.tick()
	n.advance()
}

// advance runs after every event. Each state machine takes the steps that the current state allows,
// so no step depends on the order in which its preconditions became true.
func (n *Node) advance() {
	n.startup.Advance()
	n.pipeline.IsAnswering = n.startup.IsCaughtUp()
	n.suspicion.Advance()
	n.pipeline.Advance()
	n.pool.Advance()
	n.engine.Advance()
	// The first call retires the jobs that have finished, so that repair can start their successors.
	n.fetcher.Advance()
	n.repair.Advance(n.transfer.Advance())
	n.backfill.Advance()
	n.fetcher.Advance()
	n.log.Advance()
}

func (n *Node) tick() {
	n.context.After(n.context.Committee.TickInterval(), n.tick)
	n.peers.Tick(n.log.GetWriteDelay())
	n.pool.Tick()
	n.pool.UpdateHeadroom(n.peers.IsAnyCatchingUp())
	n.suspicion.Tick()
	n.discovery.Tick()
	n.startup.Tick()
	n.transfer.Tick(n.peers.HearsQuorum())
	n.fetcher.Tick()
	n.log.Tick()

	// Each tick serves a fifth of the peers, so that statuses do not arrive in bursts.
	phase := n.tickCount % ticksPerStatus
	n.tickCount++
	n.discovery.PrepareStatus(n.pool.ListAwaitedLanes())
	for peer := phase; peer < n.context.Committee.MemberCount(); peer += ticksPerStatus {
		n.sendPeriodicMessages(protocol.MemberID(peer))
	}
	if phase == 0 {
		n.engine.Retransmit()
		n.startup.ResendRecoveryRequest()
		n.backfill.Scrub()
	}
	if n.tickCount%(10*ticksPerStatus) == 0 {
		n.checkpoints.ResendVote()
	}
}

func (n *Node) sendPeriodicMessages(peer protocol.MemberID) {
	if peer == n.context.Self {
		return
	}
	n.discovery.SendStatus(peer)
	n.startup.SendProbe(peer)
	if suspect := n.suspicion.GetOwnSuspect(); suspect != nil {
		n.context.Send(peer, suspect)
	}
}

// HandlePeerConnected is called when a connection to peer is established.
func (n *Node) HandlePeerConnected(peer protocol.MemberID) {
	n.discovery.HandlePeerConnected(peer)
	n.fetcher.HandlePeerConnected(peer)
	n.sendPeriodicMessages(peer)
	n.pool.ResendBatches(peer)
	n.advance()
}

// HandlePeerDown is called when the connection to peer closed and a redial was refused.
func (n *Node) HandlePeerDown(peer protocol.MemberID) {
	n.peers.List[peer].IsDown = true
	n.advance()
}

// HandleUndecodableMessage quarantines a peer that sent bytes which no correct replica sends.
func (n *Node) HandleUndecodableMessage(peer protocol.MemberID, cause error) {
	n.context.Quarantine(peer, cause)
}

// IsQuarantined reports whether the messages of peer are being dropped, so they need not be decoded.
func (n *Node) IsQuarantined(peer protocol.MemberID) bool { return n.context.IsQuarantined(peer) }

// IsOverBudget reports whether the driver should wait before it reads another batch from peer.
func (n *Node) IsOverBudget(peer protocol.MemberID) bool { return n.pool.IsOverBudget(peer) }

// HandleMessage processes a decoded message from an authenticated peer.
func (n *Node) HandleMessage(from protocol.MemberID, _ protocol.Epoch, message protocol.Message) {
	if from == n.context.Self || n.context.IsQuarantined(from) {
		return
	}
	if message.Kind().Class() == protocol.ClassControl {
		n.peers.RecordMessage(from)
	}
	n.routeMessage(from, message)
	n.advance()
}

func (n *Node) routeMessage(from protocol.MemberID, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Batch:
		n.pool.HandleBatch(from, m)
	case *protocol.Acknowledgment:
		n.pool.HandleAcknowledgment(from, m)
	case *protocol.Overdue:
		n.pool.HandleOverdue(from, m)
	case *protocol.LaneRequest:
		n.pool.HandleLaneRequest(from, m)
	case *protocol.LaneResponse:
		n.pool.HandleLaneResponse(from, m)
	case *protocol.RecoveryRequest:
		n.pool.HandleRecoveryRequest(from, m)
	case *protocol.Proposal:
		n.engine.HandleProposal(from, m)
	case *protocol.Vote:
		n.engine.HandleVote(from, m)
	case *protocol.Certificate:
		n.engine.HandleCertificate(from, m)
	case *protocol.TimeoutCertificate:
		n.engine.HandleTimeoutCertificate(from, m)
	case *protocol.ViewChange:
		n.engine.HandleViewChange(from, m)
	case *protocol.NewView:
		n.engine.HandleNewView(from, m)
	case *protocol.Suspect:
		n.suspicion.HandleSuspect(from, m)
	case *protocol.Status:
		n.discovery.HandleStatus(from, m)
		n.pool.HandleStatus(from, m)
		n.startup.RecordCounter(from, &m.Counter)
	case *protocol.CertificateRequest:
		n.discovery.HandleCertificateRequest(from, m)
	case *protocol.Probe:
		n.startup.HandleProbe(from, m)
	case *protocol.ProbeResponse:
		n.startup.HandleProbeResponse(from, m)
	case *protocol.CheckpointVote:
		n.checkpoints.HandleVote(from, m)
	case *protocol.CheckpointCertificate:
		n.checkpoints.HandleCertificate(from, m)
	case *protocol.HeaderRequest, *protocol.BatchRequest, *protocol.ManifestRequest, *protocol.ChunkRequest, *protocol.HistoryRequest:
		n.server.HandleRequest(from, m.(protocol.FetchMessage))
	case protocol.FetchMessage:
		n.fetcher.HandleResponse(from, m)
	}
}

// SubmitRequests admits a prefix of requests and returns its length. The caller has checked their keys
// and signatures. The error is ErrOverloaded or ErrUnavailable.
func (n *Node) SubmitRequests(requests []*protocol.Request) (int, error) {
	if n.isStopping || !n.startup.IsCaughtUp() || n.engine.Chain.IsBehind() || !n.peers.HearsQuorum() {
		return 0, ErrUnavailable
	}
	count, err := n.pool.AdmitRequests(requests)
	n.advance()
	return count, err
}

// BeginShutdown refuses new requests and hands over leadership. The node keeps voting.
func (n *Node) BeginShutdown() {
	n.isStopping = true
	n.suspicion.BeginShutdown()
	n.advance()
}

// IsHandoverComplete reports whether stopping now delays nobody: another replica leads an installed
// view and this origin's requests have committed, or no quorum is there to take over.
func (n *Node) IsHandoverComplete() bool {
	return !n.peers.HearsQuorum() || !n.engine.IsEnabled() ||
		!n.engine.IsLeader() && n.engine.IsViewInstalled() && !n.pool.HasOwnRequests()
}

// FreezeViewTimers sets Tuning.FreezeViewTimers of a running node.
func (n *Node) FreezeViewTimers(isFrozen bool) { n.context.Tuning.FreezeViewTimers = isFrozen }

// Store returns the log and snapshots. Its readers may be used off the loop.
func (n *Node) Store() *storage.Store { return n.store }

// Close releases the data directory. The driver has stopped the loop and every queue.
func (n *Node) Close() error { return n.store.Close() }

// advancingEnvironment advances the node after each callback.
type advancingEnvironment struct {
	environment.Environment
	node *Node
}

func (e *advancingEnvironment) wrap(callback func()) func() {
	return func() {
		callback()
		e.node.advance()
	}
}

func (e *advancingEnvironment) After(delay time.Duration, callback func()) {
	e.Environment.After(delay, e.wrap(callback))
}

func (e *advancingEnvironment) Submit(queue environment.Queue, work, done func()) {
	e.Environment.Submit(queue, work, e.wrap(done))
}
