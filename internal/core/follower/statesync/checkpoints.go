package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/commit"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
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
	runtime  environment.Runtime
	peers    *peers.Table
	timing   *peers.Timing
	verifier *peers.Verifier
	identity *protocol.Identity
	log      *groupcommit.Queue
	store    *storage.Snapshots

	// OnDivergence is called if a local snapshot differs from the certified one.
	OnDivergence func(cause error)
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

	ownVote *protocol.CheckpointVote
	// votes holds each voter's newest vote, and earlierVotes the one before it.
	votes, earlierVotes *protocol.Collector[*protocol.CheckpointVote]
	pins                []pin
}

// NewCheckpoints restores the snapshot list and the newest certificate. loaded is the executor's state.
func NewCheckpoints(runtime environment.Runtime, table *peers.Table, verifier *peers.Verifier, log *groupcommit.Queue, store *storage.Snapshots,
	recovery *storage.Recovery, loaded *protocol.Manifest) (*Checkpoints, error) {
	c := &Checkpoints{runtime: runtime, peers: table, timing: table.Timing(), verifier: verifier, baseline: loaded, capturedAt: runtime.Now(), log: log, store: store}
	for _, manifest := range slices.Backward(store.ListManifests()) {
		c.snapshots = append(c.snapshots, snapshot{manifest: manifest, checkpoint: manifest.Checkpoint()})
	}
	var err error
	c.Certificate, err = groupcommit.LoadEpochRegister[protocol.CheckpointCertificate](recovery, groupcommit.RegisterCheckpointCertificate, table.Committee().Epoch)
	return c, err
}

// EnterEpoch forgets the votes and the certificate of an earlier epoch, whose keys may have been retired,
// and signs the newest snapshot again.
func (c *Checkpoints) EnterEpoch(identity *protocol.Identity) {
	if c.identity != nil {
		c.Certificate = nil
	}
	committee := identity.Committee
	c.identity, c.ownVote, c.pins = identity, nil, peers.ExtendList(c.pins, committee)
	c.votes, c.earlierVotes = protocol.NewCollector[*protocol.CheckpointVote](committee), protocol.NewCollector[*protocol.CheckpointVote](committee)
	if count := len(c.snapshots); count > 0 {
		c.signCheckpoint(c.snapshots[count-1].checkpoint)
	}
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

// HandleCommit takes a checkpoint if one follows block, unless the previous one is still being saved.
func (c *Checkpoints) HandleCommit(pipeline *commit.Pipeline, block *protocol.Block) {
	if !c.peers.Committee().IsCheckpoint(block) {
		return
	}
	if c.isSaving {
		c.runtime.Mark("checkpoint_skipped")
		return
	}
	c.isSaving = true
	var manifest *protocol.Manifest
	var capture *execution.Capture
	pipeline.RunTask(func(machine *commit.Machine) {
		manifest, capture = machine.NewManifest(), machine.Executor().Capture()
	}, func() { c.saveCheckpoint(manifest, capture) })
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
			c.runtime.Mark("checkpoint_saved")
			c.signCheckpoint(checkpoint)
			c.ResendVote()
		})
	})
}

// saveManifest runs writeChunks and makes the snapshot durable, off the loop, then calls done.
func (c *Checkpoints) saveManifest(manifest *protocol.Manifest, writeChunks func() error, done func(protocol.Checkpoint)) {
	var err error
	var checkpoint protocol.Checkpoint
	c.runtime.Submit(environment.QueueSnapshot, func() {
		if err = writeChunks(); err == nil {
			checkpoint, err = manifest.Checkpoint(), c.store.SaveManifest(manifest)
		}
	}, func() {
		c.isSaving, c.baseline = false, manifest
		if errors.Is(err, storage.ErrNotFound) {
			// A chunk is only in memory, or turned out to be damaged. The next checkpoint writes it.
			c.runtime.Mark("checkpoint_lacks_chunk")
			return
		}
		if errors.Is(err, execution.ErrApplication) {
			// A restart would replay to the same state and fail again.
			c.runtime.Mark("checkpoint_failed_in_application")
			return
		}
		if err != nil {
			c.runtime.Fail(fmt.Errorf("save the snapshot at sequence %d: %w", manifest.Block.Sequence, err))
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
	if checkpoint.Sequence > c.getCertifiedSequence() && c.identity.IsVoter() {
		c.ownVote = c.identity.NewCheckpointVote(checkpoint)
		c.HandleVote(c.peers.Self(), c.ownVote)
	}
}

// ResendVote broadcasts this replica's newest vote unless a certificate has made it obsolete.
func (c *Checkpoints) ResendVote() {
	if c.ownVote != nil && c.ownVote.Checkpoint.Sequence > c.getCertifiedSequence() {
		c.runtime.Broadcast(c.ownVote)
	}
}

// HandleVote counts a vote. Signatures are checked when f+1 replicas agree.
func (c *Checkpoints) HandleVote(from protocol.MemberID, vote *protocol.CheckpointVote) {
	identity, threshold := c.identity, c.identity.Committee.WeakQuorum()
	if !c.verifier.IsSignedBySender(from, vote) || !identity.Committee.IsVoter(from) || vote.Checkpoint.Sequence <= c.getCertifiedSequence() {
		return
	}
	if previous := c.votes.Get(from); previous != nil && previous.Checkpoint != vote.Checkpoint {
		c.earlierVotes.Put(previous)
	}
	c.votes.Put(vote)
	isMatching := func(other *protocol.CheckpointVote) bool { return other.Checkpoint == vote.Checkpoint }
	newest := c.votes.Select(1, isMatching)
	matching := slices.Concat(newest, c.earlierVotes.Select(1, isMatching))
	slices.SortFunc(matching, func(a, b *protocol.CheckpointVote) int { return cmp.Compare(a.Signer, b.Signer) })
	matching = slices.CompactFunc(matching, func(a, b *protocol.CheckpointVote) bool { return a.Signer == b.Signer })
	if newest == nil || len(matching) < threshold {
		return
	}
	matching = matching[:threshold]
	peers.VerifySelection(c.verifier, c.votes, matching, func(areValid bool) {
		for _, vote := range matching {
			if c.verifier.IsQuarantined(vote.Signer) {
				c.earlierVotes.Remove(vote)
			}
		}
		if !areValid || identity != c.identity {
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
		identity := c.identity
		c.verifier.Verify(from, func() error { return identity.Committee.VerifyCheckpointCertificate(certificate) }, func() {
			if identity == c.identity {
				c.addCertificate(certificate)
			}
		})
	}
}

func (c *Checkpoints) addCertificate(certificate *protocol.CheckpointCertificate) {
	if certificate.Checkpoint.Sequence <= c.getCertifiedSequence() {
		return
	}
	c.runtime.Mark("checkpoint_certified")
	c.Certificate = certificate
	c.log.SetEpochRegister(groupcommit.RegisterCheckpointCertificate, c.identity.Committee.Epoch, certificate)
	c.requireAgreement()
	c.dropSnapshots()
}

// requireAgreement stops a replica whose state differs from the certified one.
func (c *Checkpoints) requireAgreement() {
	for _, s := range c.snapshots {
		if c.Certificate != nil && s.checkpoint.Sequence == c.getCertifiedSequence() && s.checkpoint != c.Certificate.Checkpoint {
			c.OnDivergence(fmt.Errorf("the state at sequence %d has root %s, but %s is certified",
				s.checkpoint.Sequence, s.checkpoint.Root, c.Certificate.Checkpoint.Root))
		}
	}
}

// pinSnapshot returns the manifest with root, or nil, and keeps its snapshot for peer instead of the
// one that peer pinned before.
func (c *Checkpoints) pinSnapshot(peer protocol.MemberID, root protocol.Hash) *protocol.Manifest {
	for _, s := range c.snapshots {
		if s.checkpoint.Root == root {
			c.pins[peer] = pin{root: root, expiresAt: c.runtime.Now() + pinTimeouts*c.timing.NetworkTimeout()}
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
		isPinned := slices.ContainsFunc(c.pins, func(p pin) bool { return p.root == s.checkpoint.Root && c.runtime.Now() < p.expiresAt })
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
	c.runtime.Submit(environment.QueueSnapshot, func() { err = c.store.Retain(manifests) }, func() {
		if err != nil {
			c.runtime.Fail(fmt.Errorf("delete old snapshots: %w", err))
		}
	})
}

// saveInstalled makes a fetched snapshot durable. Until then a crash costs only another transfer.
func (c *Checkpoints) saveInstalled(d *download) {
	c.isSaving, c.transferring = true, nil
	writer, fetched := c.newPacedWriter(int(d.missingBytes)), d.missing
	c.saveManifest(d.manifest, func() error { return writer.writeBackChunks(fetched) }, func(protocol.Checkpoint) {})
}
