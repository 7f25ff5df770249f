package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// votesPerPeer is the number of recent checkpoint votes kept for each peer.
	votesPerPeer = 2
	// pinTimeouts is the number of timeouts for which a pin outlives its last renewal.
	pinTimeouts = 10
)

// snapshot is a durable local snapshot.
type snapshot struct {
	manifest   *protocol.Manifest
	checkpoint protocol.Checkpoint
}

type pin struct {
	root      protocol.Hash
	expiresAt time.Duration
}

// Checkpoints saves snapshots, certifies them with the other replicas, and decides which to keep.
type Checkpoints struct {
	*environment.Context
	log   *groupcommit.Queue
	store *storage.Snapshots

	// Certificate is the newest verified checkpoint certificate, or nil.
	Certificate *protocol.CheckpointCertificate
	// snapshots is sorted by ascending sequence.
	snapshots []snapshot
	// baseline is the state that the executor last captured or restored. Its chunks that have not
	// changed since are in memory, whether or not they are stored.
	baseline *protocol.Manifest
	// transferring is the manifest whose chunks are being fetched, or nil.
	transferring *protocol.Manifest
	// isSaving is set from the commit of a checkpoint block until its snapshot is durable.
	isSaving bool
	// capturedAt and writtenBytes describe the last checkpoint. isUrgent ends the pacing of the current one.
	capturedAt   time.Duration
	writtenBytes int
	isUrgent     atomic.Bool

	ownVote     *protocol.CheckpointVote
	votes       [][votesPerPeer]*protocol.CheckpointVote
	isVerifying bool
	pins        []pin
}

// NewCheckpoints restores the snapshot list and the newest certificate. loaded is the executor's state.
func NewCheckpoints(context *environment.Context, log *groupcommit.Queue, store *storage.Snapshots, recovery *storage.Recovery, loaded *protocol.Manifest) (*Checkpoints, error) {
	size := context.Committee.MemberCount()
	c := &Checkpoints{Context: context, baseline: loaded, capturedAt: context.Now(), log: log, store: store, votes: make([][votesPerPeer]*protocol.CheckpointVote, size), pins: make([]pin, size)}
	certificate := &protocol.CheckpointCertificate{}
	found, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterCheckpointCertificate, certificate)
	if found {
		c.Certificate = certificate
	}
	for _, manifest := range slices.Backward(store.ListManifests()) {
		c.snapshots = append(c.snapshots, snapshot{manifest: manifest, checkpoint: manifest.Checkpoint()})
	}
	if count := len(c.snapshots); count > 0 {
		c.signCheckpoint(c.snapshots[count-1].checkpoint)
	}
	return c, err
}

// getStateSize returns the size of a snapshot in bytes.
func (c *Checkpoints) getStateSize() (size uint64) {
	for _, chunk := range c.baseline.Chunks {
		size += uint64(chunk.Size)
	}
	return size
}

func (c *Checkpoints) getCertifiedSequence() protocol.Sequence {
	if c.Certificate == nil {
		return 0
	}
	return c.Certificate.Checkpoint.Sequence
}

// beginCheckpoint returns the manifest to complete if a checkpoint follows block. It skips the
// checkpoint while the previous one is being saved.
func (c *Checkpoints) beginCheckpoint(block *protocol.Block, lanes protocol.Lanes) *protocol.Manifest {
	if !c.Committee.IsCheckpoint(block) {
		return nil
	}
	if c.isSaving {
		c.Mark("checkpoint_skipped")
		return nil
	}
	c.isSaving = true
	return &protocol.Manifest{Block: block, Lanes: slices.Clone(lanes)}
}

// saveCheckpoint makes the log durable first, so that a restart finds history up to the snapshot.
func (c *Checkpoints) saveCheckpoint(manifest *protocol.Manifest, capture *execution.Capture) {
	writer := c.newPacedWriter(max(c.writtenBytes, int(c.getStateSize()/6)))
	c.log.AfterSync(func() {
		c.saveManifest(manifest, func() (err error) {
			manifest.Chunks, err = capture.Save(writer)
			return err
		}, func(checkpoint protocol.Checkpoint) {
			c.writtenBytes = writer.writtenBytes
			c.Mark("checkpoint_saved")
			c.signCheckpoint(checkpoint)
			c.ResendVote()
		})
	})
}

// saveManifest runs writeChunks and makes the snapshot durable, off the loop, then calls done.
func (c *Checkpoints) saveManifest(manifest *protocol.Manifest, writeChunks func() error, done func(protocol.Checkpoint)) {
	var err error
	var checkpoint protocol.Checkpoint
	c.Submit(environment.QueueSnapshot, func() {
		if err = writeChunks(); err == nil {
			checkpoint, err = manifest.Checkpoint(), c.store.SaveManifest(manifest)
		}
	}, func() {
		c.isSaving, c.baseline = false, manifest
		if errors.Is(err, storage.ErrNotFound) {
			// A chunk is only in memory, or turned out to be damaged. The next checkpoint writes it.
			c.Mark("checkpoint_lacks_chunk")
			return
		}
		if err != nil {
			c.Fail(fmt.Errorf("save the snapshot at sequence %d: %w", manifest.Block.Sequence, err))
			return
		}
		c.snapshots = slices.DeleteFunc(c.snapshots, func(s snapshot) bool { return s.checkpoint.Sequence == checkpoint.Sequence })
		index, _ := slices.BinarySearchFunc(c.snapshots, checkpoint.Sequence, func(s snapshot, target protocol.Sequence) int {
			return cmp.Compare(s.checkpoint.Sequence, target)
		})
		c.snapshots = slices.Insert(c.snapshots, index, snapshot{manifest: manifest, checkpoint: checkpoint})
		done(checkpoint)
		c.requireAgreement()
		c.dropSnapshots()
	})
}

func (c *Checkpoints) signCheckpoint(checkpoint protocol.Checkpoint) {
	if checkpoint.Sequence > c.getCertifiedSequence() {
		c.ownVote = c.NewCheckpointVote(checkpoint)
		c.HandleVote(c.Self, c.ownVote)
	}
}

// ResendVote broadcasts this replica's newest vote unless a certificate has made it obsolete.
func (c *Checkpoints) ResendVote() {
	if c.ownVote != nil && c.ownVote.Checkpoint.Sequence > c.getCertifiedSequence() {
		c.Broadcast(c.ownVote)
	}
}

// HandleVote counts a vote. Signatures are checked when f+1 replicas agree.
func (c *Checkpoints) HandleVote(from protocol.MemberID, vote *protocol.CheckpointVote) {
	if vote.Signer != from {
		c.Quarantine(from, fmt.Errorf("checkpoint vote is signed by replica %d", vote.Signer))
		return
	}
	if vote.Checkpoint.Sequence <= c.getCertifiedSequence() {
		return
	}
	isMatching := func(other *protocol.CheckpointVote) bool { return other != nil && other.Checkpoint == vote.Checkpoint }
	if recent := &c.votes[from]; !slices.ContainsFunc(recent[:], isMatching) {
		copy(recent[1:], recent[:])
		recent[0] = vote
	}
	var matching []*protocol.CheckpointVote
	for peer := range c.votes {
		if index := slices.IndexFunc(c.votes[peer][:], isMatching); index >= 0 && len(matching) < c.Committee.WeakQuorum() {
			matching = append(matching, c.votes[peer][index])
		}
	}
	if c.isVerifying || len(matching) < c.Committee.WeakQuorum() {
		return
	}
	c.isVerifying = true
	environment.VerifySet(c.Context, matching, func(invalid []*protocol.CheckpointVote) {
		c.isVerifying = false
		for _, vote := range invalid {
			clear(c.votes[vote.Signer][:])
		}
		if len(invalid) > 0 {
			return
		}
		certificate := &protocol.CheckpointCertificate{Checkpoint: vote.Checkpoint}
		for _, vote := range matching {
			certificate.Signatures = append(certificate.Signatures, vote.ReplicaSignature)
		}
		c.addCertificate(certificate)
	})
}

// HandleCertificate verifies and keeps a newer certificate from any peer.
func (c *Checkpoints) HandleCertificate(from protocol.MemberID, certificate *protocol.CheckpointCertificate) {
	if certificate.Checkpoint.Sequence > c.getCertifiedSequence() {
		c.Verify(from, func() error { return c.Committee.VerifyCheckpointCertificate(certificate) }, func() { c.addCertificate(certificate) })
	}
}

func (c *Checkpoints) addCertificate(certificate *protocol.CheckpointCertificate) {
	if certificate.Checkpoint.Sequence <= c.getCertifiedSequence() {
		return
	}
	c.Mark("checkpoint_certified")
	c.Certificate = certificate
	c.log.SetRegister(groupcommit.RegisterCheckpointCertificate, certificate)
	c.requireAgreement()
	c.dropSnapshots()
}

// requireAgreement stops a replica whose state differs from the certified one.
func (c *Checkpoints) requireAgreement() {
	for _, s := range c.snapshots {
		if c.Certificate != nil && s.checkpoint.Sequence == c.getCertifiedSequence() && s.checkpoint != c.Certificate.Checkpoint {
			c.Fail(fmt.Errorf("state at sequence %d has root %s, but %s is certified: the application is not deterministic or memory is damaged",
				s.checkpoint.Sequence, s.checkpoint.Root, c.Certificate.Checkpoint.Root))
		}
	}
}

// pinSnapshot returns the manifest with root, or nil, and keeps its snapshot for peer instead of the
// one that peer pinned before.
func (c *Checkpoints) pinSnapshot(peer protocol.MemberID, root protocol.Hash) *protocol.Manifest {
	for _, s := range c.snapshots {
		if s.checkpoint.Root == root {
			c.pins[peer] = pin{root: root, expiresAt: c.Now() + pinTimeouts*c.Timeout}
			return s.manifest
		}
	}
	return nil
}

// dropSnapshots keeps the two newest snapshots, the newest one that is not above the certified
// checkpoint, the pinned ones, and the chunks of a transfer.
func (c *Checkpoints) dropSnapshots() {
	if c.isSaving {
		// The chunks being written belong to no manifest yet.
		return
	}
	var kept []snapshot
	var manifests []*protocol.Manifest
	for index, s := range c.snapshots {
		isPinned := slices.ContainsFunc(c.pins, func(p pin) bool { return p.root == s.checkpoint.Root && c.Now() < p.expiresAt })
		if index >= len(c.snapshots)-2 || isPinned ||
			s.checkpoint.Sequence <= c.getCertifiedSequence() && c.snapshots[index+1].checkpoint.Sequence > c.getCertifiedSequence() {
			kept, manifests = append(kept, s), append(manifests, s.manifest)
		}
	}
	if len(kept) == len(c.snapshots) {
		return
	}
	c.snapshots = kept
	if c.transferring != nil {
		manifests = append(manifests, c.transferring)
	}
	var err error
	c.Submit(environment.QueueSnapshot, func() { err = c.store.Retain(manifests) }, func() {
		if err != nil {
			c.Fail(fmt.Errorf("delete old snapshots: %w", err))
		}
	})
}

// saveInstalled makes a fetched snapshot durable. Until then a crash costs only another transfer.
func (c *Checkpoints) saveInstalled(d *download) {
	c.isSaving, c.transferring = true, nil
	writer, fetched := c.newPacedWriter(int(d.missingBytes)), d.missing
	c.saveManifest(d.manifest, func() error { return writer.writeBackChunks(fetched) }, func(protocol.Checkpoint) {})
}
