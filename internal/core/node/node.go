// Package node is one replica's protocol logic: a follower, which lives as long as the process, and the
// ordering instance of the current epoch. It recovers them from disk and routes events to them. The server
// and the simulator drive it through environment.Environment.
package node

import (
	"errors"
	"log/slog"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/commit"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/mempool"
	"mirova.example/viewsync/internal/core/ordering"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/core/sync/backfill"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/core/sync/repair"
	"mirova.example/viewsync/internal/core/sync/statesync"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
)

// Retryable refusals of SubmitRequests.
var (
	ErrOverloaded  = mempool.ErrOverloaded
	ErrUnavailable = errors.New("the replica is catching up, stopping, degraded, not a voter or out of contact with a quorum")
)

// RefusalDegraded is the Status.RefusalReason of a degraded replica.
const RefusalDegraded = "its disk or link is far slower than those of the other replicas"

// Config is what a node is made of.
type Config struct {
	// Committee is that of epoch 0.
	Committee *protocol.Committee
	// EpochProofs are known from outside the data directory. A member that joined later needs those up to its epoch.
	EpochProofs []*protocol.EpochProof
	Self        protocol.MemberID
	// FindSigner returns the private half of one of the member's replica keys, or nil.
	FindSigner     func(key signing.PublicKey) signing.Signer
	Environment    environment.Environment
	FileSystem     storage.FileSystem
	StorageOptions storage.Options
	Application    application.Application
	Tuning         environment.Tuning
	Logger         *slog.Logger
	Observer       Observer
	// Archive, if set, counts as a copy of its history and serves it to peers.
	Archive backfill.Archive
	// GetLoss, if set, reports packet loss. It is called on the loop, for peers that have sent a status.
	GetLoss peers.LossSource
	// VersionLimit, unless 0, is the highest protocol version whose activation this replica supports.
	VersionLimit protocol.Version
	// GetReception, if set, reports the bytes that are arriving. It is called on the loop.
	GetReception peers.ReceptionSource
	// SaveClockOrigin, if set, is called on the loop with each new trusted time of day at boot time 0. It must not block.
	SaveClockOrigin func(time.Time)
	// ClockOrigin is the last such time since the machine started, or zero.
	ClockOrigin time.Time
}

// Observer receives the node's output. Every function is optional.
type Observer struct {
	// OnExecuted runs on the execute queue after each block, including those that a start replays from
	// the log. Sequences jump when a snapshot is installed.
	OnExecuted func(block *protocol.FullBlock, results protocol.BlockResults, replies []protocol.Reply)
	// OnReplies runs on the execute queue with each block and its replies, once clients may be answered.
	OnReplies func(block protocol.ExecutedBlock, replies []protocol.Reply)
	// OnMark runs on the loop with the name of each rare branch that is reached.
	OnMark func(name string)
	// OnStage runs on the loop at the end of each stage of a batch or block.
	OnStage func(stage environment.Stage, duration time.Duration)
}

// Node is one replica. Its methods are called on the loop, except where noted.
type Node struct {
	clock   trustedClock
	runtime environment.Runtime
	tuning  environment.Tuning
	// configuredTuning is tuning before limitIntervals.
	configuredTuning environment.Tuning
	findSigner       func(key signing.PublicKey) signing.Signer
	getLoss          peers.LossSource
	store            *storage.Store
	log              *groupcommit.Queue

	peers        *peers.Table
	verifier     *peers.Verifier
	placement    *peers.Placement
	startup      *safety.Startup
	peerCounters *safety.PeerCounters
	evidence     *safety.Evidence

	chain     *chain.Chain
	executor  *execution.Executor
	discovery *statesync.Discovery
	pipeline  *commit.Pipeline
	detector  *commit.DivergenceDetector
	stateSync *statesync.StateSync
	scheduler *fetch.Scheduler
	repair    *repair.Repair
	backfill  *backfill.Backfill
	scrubber  *backfill.Scrubber
	server    *fetch.Server

	// These change with the epoch.
	epochs   *protocol.Epochs
	identity *protocol.Identity
	instance *ordering.Instance

	orderingConfig ordering.Config
	earlyMessages  earlyMessages
	tickCount      int
	isStopping     bool
	// wasMembershipConfirmed is set by confirmMembership.
	wasMembershipConfirmed bool
	// versionLimit is Config.VersionLimit.
	versionLimit protocol.Version
	// requestedChange is the latest argument of ApproveChange, or nil.
	requestedChange *protocol.Candidate
	// divergence is set once execution is known to differ from that of a correct replica.
	divergence error
}

// Start begins the periodic work.
func (n *Node) Start() {
	n.tick()
	n.advance()
}

// advance runs after every event. Each state machine takes the steps that the current state allows,
// so no step depends on the order in which its preconditions became true.
func (n *Node) advance() {
	if proof := n.chain.FindEpochProof(); proof != nil {
		n.adoptEpochs(n.epochs.Append(proof))
	}
	if !n.pipeline.IsLoading() {
		n.startup.Advance(n.GetLastExecuted(), n.instance)
	}
	n.checkStartClock()
	n.instance.AdvanceViews()
	n.pipeline.Advance()
	n.instance.Advance()
	n.scheduler.Advance()
	if n.divergence == nil {
		n.repair.Advance(n.stateSync.Advance())
	}
	if !n.repair.IsDeliveryLate() {
		n.backfill.Advance()
	}
	n.scheduler.RepeatRequests()
	n.log.Advance()
}

func (n *Node) tick() {
	committee := n.identity.Committee
	n.runtime.After(committee.TickInterval(), n.tick)
	n.peers.Tick(n.log.GetWriteDelay(), n.chain.GetCertifiedID().Sequence)
	n.peers.RecordOwnProgress(n.GetLastExecuted(), n.IsVoting())
	n.confirmMembership()
	n.instance.Tick()
	n.scheduler.FetchLanes(n.instance.Lanes().FetchesUrgently(n.peers.Self()), n.instance.ListLaneSources)
	n.discovery.Tick()
	n.startup.Tick()
	n.peerCounters.Tick()
	n.stateSync.Tick()
	n.updateCandidates()
	n.scheduler.Tick()
	n.repair.Tick()
	n.backfill.Tick()
	n.log.Tick()
	n.assertInvariants()

	// Each tick serves a share of the peers, so that statuses do not arrive in bursts.
	phase := n.tickCount % protocol.TicksPerStatus
	n.tickCount++
	for peer := phase; peer < committee.MemberCount(); peer += protocol.TicksPerStatus {
		n.sendPeriodicMessages(protocol.MemberID(peer))
	}
	if phase == 0 {
		n.instance.Retransmit()
		n.startup.ResendRecoveryRequest()
		n.scrubber.Scrub()
		n.updateClock()
	}
	if n.tickCount%(10*protocol.TicksPerStatus) == 0 {
		n.stateSync.ResendVote()
		n.findMissingSigner()
	}
}

// HandlePeerConnected is called when a connection to peer is established.
func (n *Node) HandlePeerConnected(peer protocol.MemberID) {
	if int(peer) >= n.identity.Committee.MemberCount() {
		return
	}
	n.peers.RecordConnected(peer)
	n.discovery.HandlePeerConnected(peer)
	n.HandleConnectionReset(peer)
	n.sendPeriodicMessages(peer)
	if n.identity.Committee.IsActive(peer) {
		n.instance.HandlePeerConnected(peer)
		n.instance.Origin().ResendBatches(peer)
	}
	n.advance()
}

// HandleConnectionReset ends the requests to peer, because a connection may have lost them or their responses.
// HandlePeerConnected includes it.
func (n *Node) HandleConnectionReset(peer protocol.MemberID) {
	if int(peer) < n.identity.Committee.MemberCount() {
		n.scheduler.HandleConnectionReset(peer)
	}
}

// HandlePeerDown is called when the connection to peer closed and a redial was refused.
func (n *Node) HandlePeerDown(peer protocol.MemberID) {
	if int(peer) < n.identity.Committee.MemberCount() {
		n.peers.RecordDown(peer)
		n.advance()
	}
}

// HandleUndecodableMessage quarantines a peer that sent bytes which no correct replica sends.
func (n *Node) HandleUndecodableMessage(peer protocol.MemberID, cause error) {
	n.verifier.Quarantine(peer, cause)
}

// IsDropping reports whether the messages of peer in class are being dropped, so they need not be decoded.
func (n *Node) IsDropping(peer protocol.MemberID, class protocol.Class) bool {
	return n.verifier.IsDropping(peer, class)
}

// IsQuarantined reports whether IsDropping holds for any class.
func (n *Node) IsQuarantined(peer protocol.MemberID) bool { return n.verifier.IsQuarantined(peer) }

// IsOverBudget reports whether the driver should wait before it reads another batch from peer.
func (n *Node) IsOverBudget(peer protocol.MemberID) bool {
	return n.instance.Lanes().IsOverBudget(peer)
}

// getRefusalReason returns why this replica admits no request, or "".
func (n *Node) getRefusalReason() string {
	switch {
	case !n.identity.IsVoter():
		return "it is not a voter"
	case n.identity.Committee.Version == protocol.Version1:
		return "the cluster has not left protocol version 1"
	case n.isStopping:
		return "it is stopping"
	case !n.peers.IsQuorumReachable():
		return "it does not reach a quorum"
	case !n.startup.IsCaughtUp() || n.chain.IsBehind():
		return "it is catching up"
	case n.peers.GetDegradedDuration() > 0:
		return RefusalDegraded
	}
	return ""
}

// SubmitRequests admits a prefix of requests and returns its length. The caller has checked their keys
// and signatures. The error is ErrOverloaded or ErrUnavailable.
func (n *Node) SubmitRequests(requests []*protocol.Request) (int, error) {
	if n.getRefusalReason() != "" {
		return 0, ErrUnavailable
	}
	count, err := n.instance.Origin().AdmitRequests(requests)
	n.advance()
	return count, err
}

// GetSubmitTime returns the delay after which a client should send its next requests, and the period of later such times or 0.
func (n *Node) GetSubmitTime() (delay, interval time.Duration) {
	return n.instance.Origin().GetSubmitTime()
}

// BeginShutdown refuses new requests and hands over leadership. The node keeps voting.
func (n *Node) BeginShutdown() {
	n.isStopping = true
	n.instance.BeginShutdown()
	n.advance()
}

// IsHandoverComplete reports whether stopping now delays nobody: another replica leads an installed
// view and this origin's requests have committed, or no quorum is there to take over.
func (n *Node) IsHandoverComplete() bool {
	return !n.peers.IsQuorumReachable() || !n.startup.MayVote() ||
		!n.instance.IsLeader() && n.instance.IsViewInstalled() && !n.HasOwnRequests()
}

// HasOwnRequests reports whether requests that this replica admitted have yet to commit.
func (n *Node) HasOwnRequests() bool { return n.instance.Origin().HasOwnRequests() }

// FreezeViewTimers sets Tuning.FreezeViewTimers of a running node.
func (n *Node) FreezeViewTimers(isFrozen bool) { n.tuning.FreezeViewTimers = isFrozen }

// Executor returns the executor. Only its Query and GetFailure may be called, from any goroutine.
func (n *Node) Executor() *execution.Executor { return n.executor }

// Store returns the log and snapshots. Its readers may be used off the loop.
func (n *Node) Store() *storage.Store { return n.store }

// FlushLog writes the commits and results that no vote has waited for. It precedes Close unless the node has failed.
func (n *Node) FlushLog() error { return n.log.WriteRemaining() }

// Close releases the data directory. The driver has stopped the loop and every queue.
func (n *Node) Close() error { return n.store.Close() }
