// Package statesync takes, certifies and serves checkpoints, and replaces the state of a replica that is far
// behind with a certified one. docs/internals/state-sync.md describes it. The package is deterministic; hashing and disk
// access run on the environment's queues.
package statesync

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/commit"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Config is what state sync works with.
type Config struct {
	Runtime   environment.Runtime
	Peers     *peers.Table
	Verifier  *peers.Verifier
	Chain     *chain.Chain
	Pipeline  *commit.Pipeline
	Log       *groupcommit.Queue
	Store     *storage.Store
	Scheduler *fetch.Scheduler
	Server    *fetch.Server
	// Archive may be nil.
	Archive Archive
	// OnDivergence is called if a local snapshot differs from the certified one.
	OnDivergence func(cause error)
	// OnDemand is called when peers should learn the result of GetDemand at once.
	OnDemand func()
}

// StateSync routes a node's events to the parts of state sync.
type StateSync struct {
	config      Config
	capturer    *capturer
	pins        *pinTable
	checkpoints *durableCheckpoints
	transients  *transientCheckpoints
	transfer    *transfer
	rebuild     *rebuild
	// transientVotes certifies the transient checkpoints that this replica has asked for.
	transientVotes *certifier
	// announcedAt is the last change of target that peers were told of.
	announcedAt time.Duration
}

// New restores the list of snapshots and the newest certificate. EnterEpoch must be called next.
func New(config Config, recovery *storage.Recovery) (*StateSync, error) {
	s := &StateSync{config: config, capturer: &capturer{Config: config}, pins: &pinTable{Config: config}}
	s.transients = &transientCheckpoints{Config: config, capturer: s.capturer, pins: s.pins, stride: 1}
	s.transfer = newTransfer(config, s.capturer, recovery.LastCommitted, s.handleInstalled)
	s.rebuild = &rebuild{Config: config, last: max(recovery.LastCommitted, config.Store.ListBlockRanges().Max())}
	var err error
	s.checkpoints, err = loadCheckpoints(config, s.capturer, s.pins, recovery, s.transfer.offerCheckpoint)
	(&service{Config: config, capturer: s.capturer, pins: s.pins, findSnapshot: s.findSnapshot}).register()
	return s, err
}

// EnterEpoch forgets the votes and certificates of an earlier epoch, whose keys may have been retired.
func (s *StateSync) EnterEpoch(identity *protocol.Identity) {
	s.transientVotes = newCertifier(s.config, identity.Committee, func(certificate *protocol.CheckpointCertificate) {
		s.transfer.offerTransient(certificate.Checkpoint)
	})
	s.pins.enterEpoch()
	s.transfer.enterEpoch()
	s.transients.enterEpoch(identity)
	s.checkpoints.enterEpoch(identity)
}

// HandleLoaded takes the snapshot that the process started from.
func (s *StateSync) HandleLoaded(base *protocol.Manifest) {
	s.capturer.setBase(base)
	s.checkpoints.handleLoaded()
}

func (s *StateSync) handleInstalled(manifest *protocol.Manifest) {
	s.capturer.setBase(manifest)
	s.checkpoints.requestSave()
}

// GetReplayAction decides whether the start replays more of the log that follows the snapshot base.
func (s *StateSync) GetReplayAction(base *protocol.Manifest) commit.ReplayAction {
	return s.transfer.getReplayAction(base)
}

// Advance takes the steps that are due. It sets the chain's floor and returns its TotalBytes.
func (s *StateSync) Advance() (floorBytes uint64) {
	floorBytes = s.transfer.advance()
	s.checkpoints.advance(s.transfer.phase >= phaseAwaitingBase)
	if chosenAt := s.transfer.chosenAt; chosenAt != s.announcedAt {
		s.announcedAt = chosenAt
		s.config.OnDemand()
	}
	return floorBytes
}

// Tick checks the deadlines.
func (s *StateSync) Tick() {
	s.transfer.lag.tick()
	s.transients.tick()
	s.checkpoints.tick()
	s.rebuild.tick(s.transfer.getProgress)
}

// HandleCommit captures the state after block if a checkpoint follows it.
func (s *StateSync) HandleCommit(block *protocol.Block) {
	s.checkpoints.handleCommit(block)
	s.transients.handleCommit(block)
}

// HandleStatus takes the demand of a member.
func (s *StateSync) HandleStatus(from protocol.MemberID, status *protocol.Status) {
	// A member that has asked for the manifest of a candidate names its target until that manifest has arrived.
	if target := status.Demand.Target; target > 0 && (!s.pins.isSuperseded(from, target) || s.holdsCheckpoint(target)) {
		s.pins.setPin(from, target)
	}
	s.transients.sendVote(from)
	if s.transfer.handleClaim(status.LastCommitted) {
		s.config.OnDemand()
	}
}

// HandleVote counts a vote of the current epoch.
func (s *StateSync) HandleVote(from protocol.MemberID, vote *protocol.CheckpointVote) {
	if !vote.IsTransient {
		s.checkpoints.votes.handleVote(from, vote)
	} else if s.transfer.recordHolder(from, vote.Checkpoint.Sequence); s.GetDemand().NeedsCheckpoint {
		s.transientVotes.handleVote(from, vote)
	}
}

// HandleCertificate verifies and keeps a newer certificate from any peer.
func (s *StateSync) HandleCertificate(from protocol.MemberID, certificate *protocol.CheckpointCertificate) {
	s.checkpoints.votes.handleCertificate(from, certificate)
}

// ResendVote broadcasts the vote on this replica's newest snapshot unless a certificate has made it obsolete.
func (s *StateSync) ResendVote() { s.checkpoints.resendVote() }

// GetCertificate returns the newest certificate of a durable checkpoint in this epoch, or nil.
func (s *StateSync) GetCertificate() *protocol.CheckpointCertificate {
	return s.checkpoints.votes.certificate
}

// GetDemand returns what this replica's transfer needs from its peers.
func (s *StateSync) GetDemand() protocol.TransferDemand { return s.transfer.getDemand() }

// GetOffer returns what this replica can contribute to the transfer of peer.
func (s *StateSync) GetOffer(peer protocol.MemberID) protocol.TransferOffer {
	target := s.pins.getPin(peer)
	return protocol.TransferOffer{Target: target, HoldsTarget: s.holdsCheckpoint(target), OldestBase: s.capturer.oldestBase}
}

func (s *StateSync) holdsCheckpoint(sequence protocol.Sequence) bool {
	return s.findSnapshot(func(held *snapshot) bool { return held.checkpoint.Sequence == sequence }) != nil
}

func (s *StateSync) findSnapshot(matches func(*snapshot) bool) *snapshot {
	for _, list := range [][]*snapshot{s.transients.snapshots, s.checkpoints.snapshots} {
		if index := slices.IndexFunc(list, matches); index >= 0 {
			return list[index]
		}
	}
	return nil
}

// Progress describes the transfers of a process.
type Progress struct {
	// StartedCount is the number of targets that it has chosen.
	StartedCount int
	// Target is 0 unless a checkpoint is being fetched.
	Target protocol.Sequence
	// TotalBytes is an estimate, and equals FetchedBytes until the missing chunks are known.
	FetchedBytes, TotalBytes uint64
}

// GetProgress describes the current transfer.
func (s *StateSync) GetProgress() Progress { return s.transfer.getProgress() }
