package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// durableCheckpoints saves snapshots, certifies them with the other replicas, and decides which to keep.
type durableCheckpoints struct {
	Config
	capturer    *capturer
	pins        *pinTable
	onCertified func(protocol.Checkpoint)

	identity *protocol.Identity
	votes    *certifier
	ownVote  *protocol.CheckpointVote
	// loadedCertificate is the stored one, until the first epoch is entered.
	loadedCertificate *protocol.CheckpointCertificate

	// snapshots is sorted by ascending sequence.
	snapshots []*snapshot
	// writer is set from the commit of a checkpoint block until its snapshot is durable.
	writer *pacedWriter
	// isSaveDue is set while no snapshot covers an installed state. A crash then costs another transfer.
	isSaveDue bool
	// isRepairDue is set while a snapshot is damaged. The state is saved once it has reached the newest snapshot
	// and lastStored, the end of the log at the start of the process.
	isRepairDue bool
	lastStored  protocol.Sequence
	// capturedAt and writtenBytes describe the last checkpoint.
	capturedAt   time.Duration
	writtenBytes int
}

func loadCheckpoints(config Config, capturer *capturer, pins *pinTable, recovery *storage.Recovery, onCertified func(protocol.Checkpoint)) (*durableCheckpoints, error) {
	c := &durableCheckpoints{Config: config, capturer: capturer, pins: pins, onCertified: onCertified, lastStored: recovery.LastCommitted, capturedAt: config.Runtime.Now()}
	for _, manifest := range slices.Backward(config.Store.Snapshots().ListManifests()) {
		c.snapshots = append(c.snapshots, &snapshot{manifest: manifest, checkpoint: manifest.Checkpoint()})
	}
	var err error
	c.loadedCertificate, err = groupcommit.LoadEpochRegister[protocol.CheckpointCertificate](recovery, groupcommit.RegisterCheckpointCertificate, config.Peers.Committee().Epoch)
	return c, err
}

// enterEpoch signs the newest snapshot again.
func (c *durableCheckpoints) enterEpoch(identity *protocol.Identity) {
	c.identity, c.ownVote, c.votes = identity, nil, newCertifier(c.Config, identity.Committee, c.handleCertified)
	if certificate := c.loadedCertificate; certificate != nil {
		c.loadedCertificate = nil
		c.votes.addCertificate(certificate)
	}
	if count := len(c.snapshots); count > 0 {
		c.signCheckpoint(c.snapshots[count-1].checkpoint)
	}
}

// handleCommit takes a checkpoint if one follows block, unless the previous one is still being saved.
func (c *durableCheckpoints) handleCommit(block *protocol.Block) {
	switch {
	case !c.Peers.Committee().IsCheckpoint(block):
	case c.writer != nil:
		c.Runtime.Mark("checkpoint_skipped")
	default:
		c.saveCheckpoint(min((c.Runtime.Now()-c.capturedAt)/3, maxSaveDuration))
	}
}

func (c *durableCheckpoints) requestSave() { c.isSaveDue = true }

// handleLoaded plans the repair of the snapshots that loading could not read.
func (c *durableCheckpoints) handleLoaded() {
	c.isRepairDue = c.isStateBehindDisk() || slices.ContainsFunc(c.snapshots, c.isIncomplete)
}

func (c *durableCheckpoints) isStateBehindDisk() bool {
	tip, count := c.Chain.Tip().Sequence, len(c.snapshots)
	return tip < c.lastStored || count > 0 && tip < c.snapshots[count-1].checkpoint.Sequence
}

func (c *durableCheckpoints) isIncomplete(s *snapshot) bool {
	return !c.Store.Snapshots().IsComplete(s.manifest)
}

func (c *durableCheckpoints) tick() {
	c.isRepairDue = c.Store.Snapshots().TakeRepairRequest() || c.isRepairDue
}

func (c *durableCheckpoints) advance(isTransferWaiting bool) {
	if c.writer == nil && (c.isSaveDue || c.isRepairDue && !c.isStateBehindDisk()) && !c.Pipeline.IsPaused() {
		c.saveCheckpoint(maxSaveDuration)
	}
	if isTransferWaiting && c.capturer.isExclusive {
		c.writer.endPacing()
	}
}

// saveCheckpoint makes the log durable first, so that a restart finds history up to the snapshot.
func (c *durableCheckpoints) saveCheckpoint(duration time.Duration) {
	writer := newPacedWriter(c.Config, duration, max(c.writtenBytes, int(c.capturer.stateSize/6)))
	c.writer, c.isSaveDue, c.capturedAt = writer, false, c.Runtime.Now()
	c.isRepairDue = c.isRepairDue && c.isStateBehindDisk()
	c.capturer.captureState(forSaving, func(captured *snapshot) {
		if captured == nil {
			c.finishSaving(nil, execution.ErrApplication)
			return
		}
		var err error
		c.Log.AfterSync(func() {
			c.Runtime.Submit(environment.QueueSnapshot, func() {
				err = captured.capture.WriteChunks(writer)
				if captured.capture.Release(); err == nil {
					err = c.Store.Snapshots().SaveManifest(captured.manifest)
				}
			}, func() { c.finishSaving(&snapshot{manifest: captured.manifest, checkpoint: captured.checkpoint}, err) })
		})
	})
}

func (c *durableCheckpoints) finishSaving(saved *snapshot, err error) {
	c.writer, c.writtenBytes = nil, c.writer.writtenBytes
	c.capturer.finishSaving()
	switch {
	case errors.Is(err, storage.ErrNotFound):
		// A stored chunk turned out to be damaged. The next checkpoint writes it.
		c.Runtime.Mark("checkpoint_lacks_chunk")
	case errors.Is(err, execution.ErrApplication):
	case err != nil:
		c.Runtime.Fail(fmt.Errorf("save the snapshot at sequence %d: %w", saved.checkpoint.Sequence, err))
	default:
		c.Runtime.Mark("checkpoint_saved")
		c.snapshots = append(slices.DeleteFunc(c.snapshots, func(s *snapshot) bool { return s.checkpoint.Sequence == saved.checkpoint.Sequence }), saved)
		slices.SortFunc(c.snapshots, func(a, b *snapshot) int { return cmp.Compare(a.checkpoint.Sequence, b.checkpoint.Sequence) })
		c.signCheckpoint(saved.checkpoint)
		c.resendVote()
		c.requireAgreement()
		c.dropSnapshots()
	}
}

func (c *durableCheckpoints) signCheckpoint(checkpoint protocol.Checkpoint) {
	if checkpoint.Sequence > c.votes.getCertifiedSequence() && c.identity.IsVoter() {
		c.ownVote = c.identity.NewCheckpointVote(checkpoint)
		c.votes.handleVote(c.Peers.Self(), c.ownVote)
	}
}

func (c *durableCheckpoints) resendVote() {
	if c.ownVote != nil && c.ownVote.Checkpoint.Sequence > c.votes.getCertifiedSequence() {
		c.Runtime.Broadcast(c.ownVote)
	}
}

func (c *durableCheckpoints) handleCertified(certificate *protocol.CheckpointCertificate) {
	c.Runtime.Mark("checkpoint_certified")
	c.Log.SetEpochRegister(groupcommit.RegisterCheckpointCertificate, c.identity.Committee.Epoch, certificate)
	c.onCertified(certificate.Checkpoint)
	c.requireAgreement()
	c.dropSnapshots()
}

func (c *durableCheckpoints) requireAgreement() {
	for _, s := range c.snapshots {
		if certificate := c.votes.certificate; certificate != nil && s.checkpoint.Sequence == certificate.Checkpoint.Sequence && s.checkpoint != certificate.Checkpoint {
			c.OnDivergence(fmt.Errorf("the state at sequence %d has root %s, but %s is certified", s.checkpoint.Sequence, s.checkpoint.Root, certificate.Checkpoint.Root))
		}
	}
}

// dropSnapshots keeps, of the complete snapshots, the two newest, the newest one that is not above the certified
// checkpoint, and the pinned ones. An incomplete one may be readable later, so it stays until a complete one follows it.
func (c *durableCheckpoints) dropSnapshots() {
	if c.writer != nil || c.Pipeline.IsLoading() {
		// The chunks being written belong to no manifest yet.
		return
	}
	var kept []*snapshot
	var manifests []*protocol.Manifest
	certified := c.votes.getCertifiedSequence()
	complete := slices.DeleteFunc(slices.Clone(c.snapshots), c.isIncomplete)
	for _, s := range c.snapshots {
		index := slices.Index(complete, s)
		if len(complete) == 0 || s.checkpoint.Sequence > complete[len(complete)-1].checkpoint.Sequence ||
			index >= 0 && (index >= len(complete)-2 || c.pins.isPinned(s) || s.checkpoint.Sequence <= certified && complete[index+1].checkpoint.Sequence > certified) {
			kept, manifests = append(kept, s), append(manifests, s.manifest)
		}
	}
	if len(kept) == len(c.snapshots) {
		return
	}
	c.snapshots = kept
	var err error
	c.Runtime.Submit(environment.QueueSnapshot, func() { err = c.Store.Snapshots().Retain(manifests) }, func() {
		if err != nil {
			c.Runtime.Fail(fmt.Errorf("delete old snapshots: %w", err))
		}
	})
}
