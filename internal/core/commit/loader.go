package commit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// LoadConfig describes the start of a pipeline.
type LoadConfig struct {
	Store  *storage.Store
	Epochs *protocol.Epochs
	// IsFirstStart saves the genesis state as a snapshot, so that checkpoints under load write only what differs
	// from it. A replica that lost its data only hashes it, because the cluster is waiting.
	IsFirstStart bool
	// GetReplayAction is called before each span of the log. base is the snapshot that has been loaded.
	GetReplayAction func(base *protocol.Manifest) ReplayAction
	// OnLoaded receives the snapshot from which the log was replayed.
	OnLoaded func(base *protocol.Manifest)
}

// ReplayAction says what to do about the log that follows the loaded state.
type ReplayAction uint8

// Replay actions.
const (
	ReplayContinue ReplayAction = iota
	// ReplayWait asks again after the next event, because a transfer will probably replace the state.
	ReplayWait
	// ReplayStop ends the load, because a transfer is ready to replace the state.
	ReplayStop
)

// loader restores the newest readable snapshot and replays the log after it.
type loader struct {
	LoadConfig
	notifyExecuted func(*protocol.FullBlock, protocol.BlockResults, []protocol.Reply, bool)

	base *protocol.Manifest
	// reader is nil before the replay. nextSpan is the last span that it has read.
	reader   *logReader
	nextSpan logSpan
	isAtEnd  bool
	// damage and writes are the output of the last task.
	damage []error
	writes []func(*storage.Store)
}

// Load loads the state off the loop, then moves the tip of the chain to it and starts committing.
func (p *Pipeline) Load(config LoadConfig) {
	l := &loader{LoadConfig: config, notifyExecuted: p.config.OnExecuted}
	if manifests := l.listSnapshots(); len(manifests) > 0 {
		p.loadingSnapshot = manifests[0]
	}
	p.runLoadTask(l, l.loadSnapshot)
}

// GetLoadingSnapshot returns the snapshot that is being loaded unless it is damaged, until the replay begins or the load ends.
// It may return nil.
func (p *Pipeline) GetLoadingSnapshot() *protocol.Manifest { return p.loadingSnapshot }

func (p *Pipeline) runLoadTask(l *loader, task func(*Machine) error) {
	p.runLoaderTask(l, task, func(tip *protocol.Manifest, state State) {
		p.advanceLoad = func() { p.startNextLoadTask(l, tip, state) }
		p.advanceLoad()
	})
}

// startNextLoadTask continues or ends the load, whose last task has reached tip and state.
func (p *Pipeline) startNextLoadTask(l *loader, tip *protocol.Manifest, state State) {
	action := ReplayStop
	if !l.isAtEnd {
		action = l.GetReplayAction(l.base)
	}
	if action == ReplayWait {
		return
	}
	p.advanceLoad, p.loadingSnapshot = nil, nil
	if action == ReplayContinue {
		p.runLoadTask(l, l.replaySpan)
		return
	}
	p.config.Runtime.Logger.Info("state loaded", "snapshot", l.base.Block.Sequence, "sequence", state.Sequence)
	p.stored = state
	p.resumeAt(tip, state)
	l.OnLoaded(l.base)
}

// runLoaderTask runs task off the loop and handles its output. Unless it fails, done receives the state after it.
func (p *Pipeline) runLoaderTask(l *loader, task func(*Machine) error, done func(tip *protocol.Manifest, state State)) {
	var tip *protocol.Manifest
	var state State
	var err error
	p.RunTask(func(machine *Machine) {
		if err = task(machine); err == nil {
			tip, state = machine.NewManifest(), machine.GetState()
		}
	}, func() {
		for _, cause := range l.damage {
			p.config.Runtime.Mark("snapshot_damaged")
			p.config.Runtime.Logger.Warn("skipping an unreadable snapshot", "cause", cause)
		}
		for _, write := range l.writes {
			p.config.Log.Write(0, write)
		}
		if err != nil {
			p.config.Runtime.Fail(err)
			return
		}
		done(tip, state)
	})
}

// listSnapshots returns the snapshots that may be loaded, newest first. No block of the log can confirm a genesis snapshot.
func (l *loader) listSnapshots() []*protocol.Manifest {
	snapshots := l.Store.Snapshots()
	return slices.DeleteFunc(snapshots.ListManifests(), func(m *protocol.Manifest) bool { return m.Block.Sequence == 0 && !snapshots.IsConfirmed(m) })
}

func (l *loader) loadSnapshot(machine *Machine) (err error) {
	snapshots := l.Store.Snapshots()
	for _, l.base = range l.listSnapshots() {
		if err = machine.Restore(l.base, storage.ChecksumReader{Snapshots: snapshots}); err == nil {
			return nil
		}
		l.damage = append(l.damage, fmt.Errorf("snapshot at sequence %d: %w", l.base.Block.Sequence, err))
	}
	if err := machine.LoadGenesis(); err != nil {
		return fmt.Errorf("load the genesis state: %w", err)
	}
	var writer execution.ChunkWriter
	if l.IsFirstStart {
		writer = snapshots
	}
	l.base = machine.NewManifest()
	if l.base.Chunks, err = machine.Executor().Capture().Save(writer); err == nil && l.IsFirstStart {
		err = snapshots.SaveManifest(l.base)
	}
	if err != nil {
		return fmt.Errorf("save the genesis snapshot: %w", err)
	}
	return nil
}

// replaySpan applies the next span of the log, and reads the following one meanwhile. Only the reader uses the store,
// and it ends with the task, so the order of I/O is deterministic.
func (l *loader) replaySpan(machine *Machine) error {
	l.damage, l.writes = nil, nil
	if l.reader == nil {
		l.reader = &logReader{store: l.Store, epochs: l.Epochs, nextSequence: machine.Block().Sequence + 1}
		l.nextSpan = l.reader.readSpan()
	}
	span := l.nextSpan
	l.isAtEnd = span.isLast
	if !span.isLast {
		var reading sync.WaitGroup
		defer reading.Wait()
		reading.Go(func() { l.nextSpan = l.reader.readSpan() })
	}
	for _, stored := range span.blocks {
		if err := l.replayBlock(machine, stored); err != nil {
			return err
		}
	}
	return span.err
}

// replayBlock applies stored. It replaces results that are missing, or that a diverged process stored.
func (l *loader) replayBlock(machine *Machine, stored storedBlock) error {
	block := stored.block
	sequence := block.Block.Sequence
	results, replies, err := machine.ApplyBlock(block)
	if err != nil {
		return fmt.Errorf("replay block %d: %w", sequence, err)
	}
	l.notifyExecuted(block, results, replies, false)
	switch {
	case errors.Is(stored.resultsError, storage.ErrPruned):
	case stored.resultsError != nil:
		l.writes = append(l.writes, func(store *storage.Store) { store.AppendResults(sequence, results) })
	case stored.results.PreviousChain != results.PreviousChain || !bytes.Equal(stored.results.Data, results.Data):
		l.writes = append(l.writes, func(store *storage.Store) { store.AppendHistory(block, results) })
	}
	return nil
}

// ReplayBlocks applies blocks, which this replica committed earlier and which extend the tip, then moves the tip
// and calls done. The pipeline must not be paused. A snapshot that is installed meanwhile takes precedence.
func (p *Pipeline) ReplayBlocks(store *storage.Store, blocks []*protocol.FullBlock, done func()) {
	p.phase = phaseReplaying
	l := &loader{notifyExecuted: p.config.OnExecuted}
	p.runLoaderTask(l, func(machine *Machine) error {
		for _, block := range blocks {
			if err := l.replayBlock(machine, readStoredResults(store, block)); err != nil {
				return err
			}
		}
		return nil
	}, func(tip *protocol.Manifest, state State) {
		if p.phase == phaseReplaying {
			p.resumeAt(tip, state)
		}
		done()
	})
}
