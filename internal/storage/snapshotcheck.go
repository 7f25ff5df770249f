package storage

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// TakeRepairRequest reports whether a check of the saved snapshots has failed since the last call, so that the state
// should be saved again. It does no I/O.
func (s *Snapshots) TakeRepairRequest() bool { return s.isRepairNeeded.Swap(false) }

// reloadSnapshots returns what a start would find on the device, whatever the page cache holds.
func (s *Store) reloadSnapshots() (*Snapshots, error) {
	names, err := s.fileSystem.List(snapshotDirectory)
	for _, name := range names {
		if err == nil {
			err = ignoreMissing(evictFile(s.fileSystem, snapshotDirectory+"/"+name))
		}
	}
	if err != nil {
		return nil, err
	}
	snapshots, err := s.loadOwnSnapshots()
	if err != nil || !s.isReadOnly || len(snapshots.unconfirmedFiles) == 0 {
		return snapshots, err
	}
	// Only the log confirms the snapshots of an earlier release, and the running replica has extended it.
	current, _, err := OpenReadOnly(s.fileSystem, s.identity)
	if err != nil {
		return nil, err
	}
	return current.snapshots, nil
}

// checkSnapshotAbove reads a whole snapshot above sequence from the device. Its error does not match ErrDamaged, which
// PruneRanges reserves for a segment that stays.
func (s *Store) checkSnapshotAbove(sequence protocol.Sequence) error {
	// A running replica may drop the snapshots while they are read.
	const maxAttempts = 3
	var err error
	for range maxAttempts {
		if err = s.readSnapshotAbove(sequence); err == nil {
			return nil
		}
	}
	s.snapshots.isRepairNeeded.Store(true)
	return fmt.Errorf("cannot prune through sequence %d until the replica has saved a readable snapshot after it: %s", sequence, err.Error())
}

func (s *Store) readSnapshotAbove(sequence protocol.Sequence) error {
	stored, err := s.reloadSnapshots()
	if err != nil {
		return err
	}
	err = ErrNotFound
	for _, manifest := range stored.ListManifests() {
		if err != nil && manifest.Block.Sequence > sequence {
			err = stored.checkChunks(manifest)
		}
	}
	return err
}

func (s *Snapshots) checkChunks(manifest *protocol.Manifest) error {
	for _, chunk := range manifest.Chunks {
		if err := s.checkChunk(chunk.Hash); err != nil {
			return fmt.Errorf("snapshot at sequence %d: %w", manifest.Block.Sequence, err)
		}
	}
	return nil
}

// SnapshotScrub is one pass over the snapshots of a store. The zero value is at its start.
type SnapshotScrub struct {
	isStarted bool
	remaining []chunkEntry
}

// IsDone reports whether the pass has checked every chunk.
func (p *SnapshotScrub) IsDone() bool { return p.isStarted && len(p.remaining) == 0 }

// ScrubSnapshots continues pass until it has read about byteLimit bytes, and returns their number. A failed check
// shows in TakeRepairRequest.
func (s *Store) ScrubSnapshots(pass *SnapshotScrub, byteLimit int) (byteCount int) {
	if !pass.isStarted {
		pass.isStarted, pass.remaining = true, s.snapshots.listEntries()
		s.scrubManifestsAndTable()
	}
	for ; len(pass.remaining) > 0 && byteCount < byteLimit; pass.remaining = pass.remaining[1:] {
		if isDataLoss(s.snapshots.checkChunk(pass.remaining[0].Hash)) {
			s.snapshots.isRepairNeeded.Store(true)
		}
		byteCount += max(int(pass.remaining[0].Size), scrubMinimumCost)
	}
	return byteCount
}

func (s *Store) scrubManifestsAndTable() {
	expected := s.snapshots.ListManifests()
	stored, err := s.reloadSnapshots()
	for _, manifest := range expected {
		if s.snapshots.hasManifest(manifest) && (err != nil || !stored.hasManifest(manifest) || !stored.IsComplete(manifest)) {
			s.snapshots.isRepairNeeded.Store(true)
		}
	}
}

func (s *Snapshots) hasManifest(manifest *protocol.Manifest) bool {
	return slices.ContainsFunc(s.ListManifests(), func(saved *protocol.Manifest) bool { return saved.Block.Sequence == manifest.Block.Sequence })
}
