package node

import (
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/core/follower/statesync"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/core/ordering/pacemaker"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxReplayedCheckpoints bounds the replay at start. A longer one means that snapshots were damaged,
// and a transfer from peers is then quicker.
const maxReplayedCheckpoints = 4

// Open recovers a node from its data directory. It blocks on the disk, and calls no method of the
// environment but Now and NewNonce.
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
	identity := protocol.Identity{Committee: config.Committee, Self: config.Self, Signer: config.Signer}
	n.context = environment.NewContext(&advancingEnvironment{Environment: config.Environment, node: n}, identity, config.Tuning, config.Logger)
	n.context.OnMark = config.Observer.OnMark
	n.log = groupcommit.New(n.context, n.store)

	executor := execution.New(config.Committee, config.Application)
	manifest, err := n.loadSnapshot(executor, recovery.Intact && recovery.LastCommitted == 0)
	if err != nil {
		return err
	}
	lanes := protocol.Lanes(slices.Clone(manifest.Lanes))
	tip, err := n.replayLog(executor, manifest.Block, lanes, config.Observer)
	if err != nil {
		return err
	}

	n.pool = mempool.NewPool(n.context, tip, lanes)
	chain := consensus.NewChain(n.context, n.pool, tip, lanes)
	if n.engine, err = consensus.NewEngine(chain, n.log, recovery); err != nil {
		return err
	}
	n.loadCommitCertificate(recovery.LastCommitted)
	if n.checkpoints, err = statesync.NewCheckpoints(n.context, n.log, n.store.Snapshots(), recovery, manifest); err != nil {
		return err
	}
	n.pipeline = statesync.NewPipeline(chain, n.log, executor, n.checkpoints)
	n.pipeline.OnExecuted = config.Observer.notifyExecuted

	n.peers = pacemaker.NewPeers(n.context)
	n.suspicion = pacemaker.NewSuspicion(n.engine, n.pool, n.peers)
	n.discovery = pacemaker.NewDiscovery(n.engine, n.peers, n)
	n.fetcher = statesync.NewFetcher(n.peers, n.engine.GetLeader)
	n.repair = statesync.NewRepair(n.engine, n.pool, n.fetcher)
	n.transfer = statesync.NewTransfer(n.pipeline, n.fetcher)
	n.backfill = statesync.NewBackfill(n.pipeline, n.store, n.fetcher, recovery.LastCommitted)
	n.server = statesync.NewServer(n.pipeline, n.pool, n.store)
	n.startup, err = pacemaker.NewStartup(n.engine, n.peers, n, n.log, recovery)
	return err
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
func (n *Node) loadSnapshot(executor *execution.Executor, isFirstStart bool) (*protocol.Manifest, error) {
	snapshots := n.store.Snapshots()
	for _, manifest := range snapshots.ListManifests() {
		err := executor.Restore(manifest.Chunks, snapshots)
		if err == nil {
			return manifest, nil
		}
		n.context.Mark("snapshot_damaged")
		n.context.Logger.Warn("skipping an unreadable snapshot", "sequence", manifest.Block.Sequence, "cause", err)
	}
	if err := executor.LoadGenesis(); err != nil {
		return nil, fmt.Errorf("load the genesis state: %w", err)
	}
	var writer execution.ChunkWriter = discardingWriter{}
	if isFirstStart {
		writer = snapshots
	}
	chunks, err := executor.Capture().Save(writer)
	manifest := &protocol.Manifest{Block: &protocol.Block{}, Lanes: make([]protocol.Position, n.context.Committee.MemberCount()), Chunks: chunks}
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

// replayLog executes the committed blocks after tip up to the first that is missing or damaged, advances
// lanes, and returns the new tip.
func (n *Node) replayLog(executor *execution.Executor, tip *protocol.Block, lanes protocol.Lanes, observer Observer) (*protocol.Block, error) {
	for checkpointCount := 0; checkpointCount < maxReplayedCheckpoints; {
		block, err := n.store.ReadBlock(tip.Sequence + 1)
		if errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged) {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("replay block %d: %w", tip.Sequence+1, err)
		}
		if err := errors.Join(n.context.Committee.ValidateChild(tip, block.Block), lanes.Advance(block.Block)); err != nil {
			return nil, fmt.Errorf("replay block %d: %w", tip.Sequence+1, err)
		}
		results, replies := executor.Execute(block)
		observer.notifyExecuted(block, results, replies, false)
		tip = block.Block
		if _, err := n.store.ReadResults(tip.Sequence); err != nil {
			n.store.AppendResults(tip.Sequence, results)
		}
		if n.context.Committee.IsCheckpoint(tip) {
			checkpointCount++
		}
	}
	return tip, n.store.Flush()
}

// loadCommitCertificate restores the newest commit certificate near the end of the log.
func (n *Node) loadCommitCertificate(lastCommitted protocol.Sequence) {
	for sequence := lastCommitted; sequence > 0 && lastCommitted-sequence < consensus.Window; sequence-- {
		if certificate, err := n.store.ReadCertificate(sequence); err == nil && certificate != nil {
			n.engine.AddCertificate(certificate)
			return
		}
	}
}
