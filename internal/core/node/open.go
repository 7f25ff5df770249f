package node

import (
	"bytes"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/backfill"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/commit"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/core/follower/fetch"
	"mirova.example/viewsync/internal/core/follower/repair"
	"mirova.example/viewsync/internal/core/follower/statesync"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxReplayedCheckpoints bounds the replay at start. A longer one means that snapshots were damaged,
// and a transfer from peers is then quicker.
const maxReplayedCheckpoints = 4

// Open recovers a node from its data directory. It runs on the loop, and blocks on the disk.
func Open(config Config) (*Node, error) {
	identity := storage.Identity{ClusterID: config.Committee.ClusterID, Replica: config.Self}
	store, recovery, err := storage.Open(config.FileSystem, identity, config.StorageOptions)
	if err != nil {
		return nil, err
	}
	for _, damage := range recovery.Damage {
		config.Logger.Warn("found damage in the data directory", "damage", damage)
	}
	n := &Node{store: store}
	if err := n.recoverState(config, recovery); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return n, nil
}

func (n *Node) recoverState(config Config, recovery *storage.Recovery) error {
	n.tuning, n.findSigner = config.Tuning, config.FindSigner
	n.runtime = environment.Runtime{Environment: config.Environment, Logger: config.Logger, OnMark: config.Observer.OnMark}.WrapCallbacks(func(callback func()) {
		callback()
		n.advance()
	})
	epochs, err := n.loadEpochs(config)
	if err != nil {
		return err
	}
	n.log, n.verifier = groupcommit.New(n.runtime, n.store), peers.NewVerifier(n.runtime)
	n.peers = peers.NewTable(n.runtime, config.Self, epochs.Latest())
	if err := n.recoverFollower(config, recovery); err != nil {
		return err
	}
	if err := n.recoverSafetyState(recovery); err != nil {
		return err
	}
	n.enterEpoch(epochs)
	instance, err := ordering.Resume(n.orderingConfig, n.identity, recovery)
	if err != nil {
		return err
	}
	n.setInstance(instance)
	n.loadCommitCertificate(recovery.LastCommitted)
	return nil
}

// loadEpochs returns the stored epochs, extended by any later ones of config.
func (n *Node) loadEpochs(config Config) (*protocol.Epochs, error) {
	stored, err := n.store.ReadEpochs(config.Committee)
	if err != nil {
		return nil, fmt.Errorf("read the epoch proofs: %w", err)
	}
	epochs, err := stored.VerifyAndAppend(config.EpochProofs...)
	if err != nil {
		return nil, err
	}
	if latest := epochs.Latest(); int(config.Self) >= latest.MemberCount() {
		return nil, fmt.Errorf("member %d is not among the %d members of epoch %d", config.Self, latest.MemberCount(), latest.Epoch)
	}
	if proofs := epochs.ListProofs(stored.Latest().Epoch); len(proofs) > 0 {
		n.store.SaveEpochProofs(proofs)
	}
	return epochs, checkVersion(epochs.Latest())
}

func (n *Node) recoverSafetyState(recovery *storage.Recovery) error {
	votes, votesErr := safety.LoadRecord(n.runtime, n.log, recovery, n.peers.Committee())
	counters, countersErr := safety.LoadPeerCounters(n.runtime, n.peers, n.log, recovery)
	evidence, evidenceErr := safety.LoadEvidence(n.runtime, n.log, recovery)
	n.startup, n.peerCounters, n.evidence = safety.NewStartup(n.runtime, n.peers, n.verifier, votes, n.chain), counters, evidence
	n.placement = peers.NewPlacement(n.runtime, n.peers)
	n.orderingConfig = ordering.Config{
		Runtime: n.runtime, Tuning: &n.tuning, Peers: n.peers, Verifier: n.verifier, Chain: n.chain, Log: n.log,
		Votes: votes, Evidence: evidence, Startup: n.startup, Placement: n.placement,
	}
	return errors.Join(votesErr, countersErr, evidenceErr)
}

func (n *Node) recoverFollower(config Config, recovery *storage.Recovery) error {
	machine := commit.NewMachine(config.Committee, config.Application)
	n.executor = machine.Executor()
	manifest, err := n.loadSnapshot(machine, recovery.Intact && recovery.LastCommitted == 0)
	if err != nil {
		return err
	}
	if err := n.replayLog(machine, config.Observer); err != nil {
		return err
	}
	n.chain = chain.New(n.runtime, n.peers.Timing(), machine.Block(), machine.NewManifest().Lanes)
	for _, block := range recovery.Uncommitted {
		n.chain.AddStoredBlock(block)
	}
	if n.checkpoints, err = statesync.NewCheckpoints(n.runtime, n.peers, n.verifier, n.log, n.store.Snapshots(), recovery, manifest); err != nil {
		return err
	}
	n.detector, n.checkpoints.OnDivergence = commit.NewDivergenceDetector(n.peers, n.handleDivergence), n.handleDivergence
	n.pipeline = commit.NewPipeline(commit.Config{
		Runtime: n.runtime, Chain: n.chain, Log: n.log, Machine: machine,
		OnCommitted: func(_, block *protocol.Block) { n.checkpoints.HandleCommit(n.pipeline, block) },
		OnExecuted:  config.Observer.notifyExecuted, OnState: n.detector.RecordState, IsAnswering: func() bool { return n.startup.IsCaughtUp() },
	})
	n.discovery = statesync.NewDiscovery(n.runtime, n.peers, n.checkpoints)
	n.scheduler = fetch.NewScheduler(n.runtime, n.peers, func() protocol.MemberID { return n.instance.GetLeader() })
	n.server = fetch.NewServer(n.runtime, n.peers)
	n.checkpoints.RegisterServices(n.server)
	n.transfer = statesync.NewTransfer(n.runtime, n.peers, n.chain, n.pipeline, n.checkpoints, n.verifier, n.scheduler)
	n.repair = repair.New(repair.Config{
		Runtime: n.runtime, Peers: n.peers, Verifier: n.verifier, Chain: n.chain, Store: n.store, Scheduler: n.scheduler, Server: n.server,
		GetOrdering: func() repair.Ordering { return n.instance },
	})
	history := backfill.Config{
		Runtime: n.runtime, Tuning: &n.tuning, Peers: n.peers, Verifier: n.verifier, Store: n.store, Log: n.log,
		Scheduler: n.scheduler, Server: n.server, GetPosition: n.getLogPosition, Archive: config.Archive,
	}
	n.backfill, n.scrubber = backfill.New(history), backfill.NewScrubber(history, recovery.LastCommitted)
	return nil
}

func (o Observer) notifyExecuted(block *protocol.FullBlock, results protocol.BlockResults, replies []protocol.Reply, isAnswering bool) {
	if o.OnExecuted != nil {
		o.OnExecuted(block, results, replies)
	}
	if o.OnReplies != nil && isAnswering && len(replies) > 0 {
		o.OnReplies(replies)
	}
}

// loadSnapshot restores the newest readable snapshot. With none, it loads the genesis state. The first
// start saves that as a snapshot, so that checkpoints under load write only what differs from it. A
// replica that lost its data only hashes it, because the cluster is waiting.
func (n *Node) loadSnapshot(machine *commit.Machine, isFirstStart bool) (*protocol.Manifest, error) {
	snapshots := n.store.Snapshots()
	for _, manifest := range snapshots.ListManifests() {
		err := machine.Restore(manifest, snapshots)
		if err == nil {
			return manifest, nil
		}
		n.runtime.Mark("snapshot_damaged")
		n.runtime.Logger.Warn("skipping an unreadable snapshot", "sequence", manifest.Block.Sequence, "cause", err)
	}
	if err := machine.LoadGenesis(); err != nil {
		return nil, fmt.Errorf("load the genesis state: %w", err)
	}
	var writer execution.ChunkWriter = discardingWriter{}
	if isFirstStart {
		writer = snapshots
	}
	chunks, err := machine.Executor().Capture().Save(writer)
	manifest := machine.NewManifest()
	manifest.Chunks = chunks
	if err == nil && isFirstStart {
		err = snapshots.SaveManifest(manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("save the genesis snapshot: %w", err)
	}
	return manifest, nil
}

type discardingWriter struct{}

func (discardingWriter) HasChunk(protocol.Hash) bool            { return true }
func (discardingWriter) WriteChunk(protocol.Hash, []byte) error { return nil }

// replayLog applies the stored blocks up to the first that is missing or damaged. It replaces results that
// are missing, or that a diverged process stored.
func (n *Node) replayLog(machine *commit.Machine, observer Observer) error {
	for checkpointCount := 0; checkpointCount < maxReplayedCheckpoints; {
		sequence := machine.Block().Sequence + 1
		block, err := n.store.ReadBlock(sequence)
		if errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged) {
			break
		}
		if err != nil {
			return fmt.Errorf("replay block %d: %w", sequence, err)
		}
		results, replies, err := machine.ApplyBlock(block)
		if err != nil {
			return fmt.Errorf("replay block %d: %w", sequence, err)
		}
		observer.notifyExecuted(block, results, replies, false)
		if stored, err := n.store.ReadResults(sequence); err != nil {
			n.store.AppendResults(sequence, results)
		} else if stored.PreviousChain != results.PreviousChain || !bytes.Equal(stored.Data, results.Data) {
			n.store.AppendHistory(block, results)
		}
		if n.peers.Committee().IsCheckpoint(block.Block) {
			checkpointCount++
		}
	}
	return n.store.Flush()
}

// loadCommitCertificate restores the newest commit certificate of the current epoch near the end of the log.
func (n *Node) loadCommitCertificate(lastCommitted protocol.Sequence) {
	for sequence := lastCommitted; sequence > 0 && lastCommitted-sequence < chain.Window; sequence-- {
		if certificate, err := n.store.ReadCertificate(sequence); err == nil && certificate != nil {
			if n.identity.Committee.VerifyCertificate(certificate) == nil {
				n.instance.AddCertificate(certificate)
			}
			return
		}
	}
}

func (n *Node) getLogPosition() backfill.Position {
	stored := n.pipeline.Stored()
	return backfill.Position{
		Top:               backfill.Anchor{Sequence: stored.Sequence, BlockHash: stored.BlockHash, ResultChain: stored.ResultChain},
		InstalledSequence: n.pipeline.InstalledSequence(), IsCatchingUp: n.pipeline.IsPaused() || n.chain.IsBehind(),
	}
}
