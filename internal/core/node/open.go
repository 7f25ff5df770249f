package node

import (
	"errors"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/commit"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/core/sync/backfill"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/core/sync/repair"
	"mirova.example/viewsync/internal/core/sync/statesync"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Open recovers a node from its data directory. It runs on the loop, and blocks while it reads the end of the
// log. The state loads in the background.
func Open(config Config) (*Node, error) {
	identity := storage.Identity{ClusterID: config.Committee.ClusterID, Replica: config.Self}
	store, recovery, err := storage.Open(config.FileSystem, identity, config.StorageOptions)
	if err != nil {
		return nil, err
	}
	for _, damage := range recovery.Damage {
		config.Logger.Warn("found damage in the data directory", "damage", damage)
	}
	if isUndone, err := safety.UndoRollback(store, recovery); isUndone || err != nil {
		if err = errors.Join(err, store.Close()); err != nil {
			return nil, err
		}
		config.Logger.Warn("an earlier start resumed from a segment that a restore had left; the log continues from the latest votes")
		return Open(config)
	}
	n := &Node{store: store, clock: newTrustedClock(config), versionLimit: config.VersionLimit}
	if err := n.recoverState(config, recovery); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	n.resumeClock(config.ClockOrigin)
	return n, nil
}

func (n *Node) recoverState(config Config, recovery *storage.Recovery) error {
	n.tuning, n.findSigner, n.getLoss = config.Tuning, config.FindSigner, config.GetLoss
	n.configuredTuning = config.Tuning
	n.runtime = environment.Runtime{Environment: &n.clock, Logger: config.Logger, OnMark: config.Observer.OnMark}.WrapCallbacks(func(callback func()) {
		callback()
		n.advance()
	})
	n.runtime.OnStage = config.Observer.OnStage
	n.runtime.IsClockUnchecked = n.clock.isUnchecked
	if user, isUser := config.Application.(application.PreciseTimeUser); isUser {
		n.runtime.NeedsPreciseTime = user.NeedsPreciseTime
	}
	if counter, isCounter := config.Application.(application.DeadlineCounter); isCounter {
		n.runtime.CountDeadlines = counter.CountDeadlines
	}
	epochs, err := n.loadEpochs(config)
	if err != nil {
		return err
	}
	n.log, n.verifier = groupcommit.New(n.runtime, n.store), peers.NewVerifier(n.runtime)
	n.peers = peers.NewTable(n.runtime, config.Self, epochs.Latest())
	n.peers.SetReceptionSource(config.GetReception)
	if err := n.recoverFollower(config, recovery); err != nil {
		return err
	}
	if err := n.recoverSafetyState(recovery, epochs); err != nil {
		return err
	}
	n.enterEpoch(epochs)
	instance, err := ordering.Resume(n.orderingConfig, n.identity, recovery)
	if err != nil {
		return err
	}
	n.setInstance(instance)
	n.loadCommitCertificate(recovery.LastCommitted)
	n.pipeline.Load(commit.LoadConfig{
		Store: n.store, Epochs: epochs, IsFirstStart: recovery.Intact && recovery.LastCommitted == 0,
		GetReplayAction: n.stateSync.GetReplayAction, OnLoaded: n.stateSync.HandleLoaded,
	})
	return nil
}

// loadEpochs returns the stored epochs, extended by any later ones of config.
func (n *Node) loadEpochs(config Config) (*protocol.Epochs, error) {
	stored, err := n.store.ReadEpochs(config.Committee)
	if err != nil {
		return nil, fmt.Errorf("read the epoch proofs: %w", err)
	}
	// Each stored proof was verified under its predecessor, so the first one binds them to this cluster.
	if proofs := stored.ListProofs(0); len(proofs) > 0 {
		if err := config.Committee.VerifyEpochProof(proofs[0]); err != nil {
			return nil, fmt.Errorf("the directory epochs/ belongs to another cluster: %w", err)
		}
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

func (n *Node) recoverSafetyState(recovery *storage.Recovery, epochs *protocol.Epochs) error {
	votes, votesErr := safety.LoadRecord(n.runtime, n.log, recovery, epochs, n.peers.Self())
	counters, countersErr := safety.LoadPeerCounters(n.runtime, n.peers, n.log, recovery)
	evidence, evidenceErr := safety.LoadEvidence(n.runtime, n.log, recovery)
	n.startup, n.peerCounters, n.evidence = safety.NewStartup(n.runtime, n.peers, votes, n.chain), counters, evidence
	n.placement = peers.NewPlacement(n.runtime, n.peers)
	n.orderingConfig = ordering.Config{
		Runtime: n.runtime, Tuning: &n.tuning, Peers: n.peers, Verifier: n.verifier, Chain: n.chain, Log: n.log,
		Votes: votes, Evidence: evidence, Startup: n.startup, Placement: n.placement, IsPaused: n.repair.IsPaused,
		IsFetchingScarceHistory: func() bool { return n.backfill.IsFetchingScarceHistory() },
	}
	return errors.Join(votesErr, countersErr, evidenceErr)
}

func (n *Node) recoverFollower(config Config, recovery *storage.Recovery) error {
	machine := commit.NewMachine(config.Committee, config.Application)
	n.executor = machine.Executor()
	n.chain = chain.New(n.runtime, n.peers.Timing(), &protocol.Block{}, make(protocol.Lanes, config.Committee.MemberCount()))
	for _, block := range recovery.Uncommitted {
		n.chain.AddStoredBlock(block)
	}
	n.detector = commit.NewDivergenceDetector(n.peers, n.handleDivergence)
	n.pipeline = commit.NewPipeline(commit.Config{
		Runtime: n.runtime, Chain: n.chain, Log: n.log, Machine: machine,
		OnCommitted: func(block *protocol.Block) { n.stateSync.HandleCommit(block) },
		OnReplies:   func(replies []protocol.Reply) { n.instance.Origin().HandleReplies(replies) },
		OnExecuted:  config.Observer.notifyExecuted, OnState: n.detector.RecordState, IsAnswering: func() bool { return n.startup.IsCaughtUp() },
	})
	n.scheduler = fetch.NewScheduler(n.runtime, n.peers, func() protocol.MemberID { return n.instance.GetLeader() })
	n.server = fetch.NewServer(n.runtime, n.peers)
	n.repair = repair.New(repair.Config{
		Runtime: n.runtime, Peers: n.peers, Verifier: n.verifier, Chain: n.chain, Store: n.store, Scheduler: n.scheduler, Server: n.server,
		GetOrdering: func() repair.Ordering { return n.instance },
	})
	history := backfill.Config{
		Runtime: n.runtime, Tuning: &n.tuning, Peers: n.peers, Verifier: n.verifier, Store: n.store, Log: n.log,
		Scheduler: n.scheduler, Server: n.server, GetPosition: n.getLogPosition, Archive: config.Archive,
	}
	n.backfill, n.scrubber = backfill.New(history), backfill.NewScrubber(history, recovery.LastCommitted)
	return n.recoverStateSync(config, recovery)
}

func (n *Node) recoverStateSync(config Config, recovery *storage.Recovery) (err error) {
	n.stateSync, err = statesync.New(statesync.Config{
		Runtime: n.runtime, Peers: n.peers, Verifier: n.verifier, Chain: n.chain, Pipeline: n.pipeline, Log: n.log, Store: n.store,
		Scheduler: n.scheduler, Server: n.server, Archive: config.Archive, OnDivergence: n.handleDivergence, OnDemand: n.sendAllPeriodicMessages,
	}, recovery)
	n.discovery = statesync.NewDiscovery(n.runtime, n.peers, n.stateSync)
	return err
}

func (o Observer) notifyExecuted(block *protocol.FullBlock, results protocol.BlockResults, replies []protocol.Reply, isAnswering bool) {
	if o.OnExecuted != nil {
		o.OnExecuted(block, results, replies)
	}
	if o.OnReplies != nil && isAnswering {
		o.OnReplies(protocol.ExecutedBlock{FullBlock: *block, Results: results}, replies)
	}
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
		HasBacklog: n.pipeline.HasBacklog() || n.chain.GetDeliveryLag() > n.peers.Timing().StatusInterval(),
	}
}
