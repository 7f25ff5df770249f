package protocol

import (
	"crypto/sha256"
	"fmt"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Manifest describes the replicated state after Block.
type Manifest struct {
	Block  *Block
	Lanes  []Position
	Chunks []ChunkRef
}

// Code implements Codable.
func (m *Manifest) Code(c *Codec) {
	Pointer(c, &m.Block)
	List(c, &m.Lanes, MaxReplicas)
	List(c, &m.Chunks, MaxManifestChunks)
}

// Checkpoint hashes the manifest and returns the statement that certifies it.
func (m *Manifest) Checkpoint() Checkpoint {
	return Checkpoint{Sequence: m.Block.Sequence, TotalBytes: m.Block.TotalBytes, Root: sha256.Sum256(Encode(m))}
}

// Checkpoint names a manifest.
type Checkpoint struct {
	Sequence   Sequence
	TotalBytes uint64
	Root       Hash
}

// Code implements Codable.
func (p *Checkpoint) Code(c *Codec) {
	Uint64(c, &p.Sequence)
	Uint64(c, &p.TotalBytes)
	c.Fixed(p.Root[:])
}

func (p *Checkpoint) getStatement(committee *Committee, isTransient bool) signing.Digest {
	tag := TagCheckpoint
	if isTransient {
		tag = TagTransientCheckpoint
	}
	return committee.Statement(tag, p.Root, uint64(p.Sequence), p.TotalBytes)
}

// CheckpointVote says that its signer holds the snapshot, and that its log is durable up to it.
type CheckpointVote struct {
	Checkpoint Checkpoint
	// IsTransient is set if the snapshot is only in memory. Such votes are never part of a certificate that is
	// stored or sent.
	IsTransient bool
	ReplicaSignature
}

// Code implements Codable.
func (v *CheckpointVote) Code(c *Codec) {
	v.Checkpoint.Code(c)
	c.Bool(&v.IsTransient)
	v.ReplicaSignature.Code(c)
}

// NewCheckpointVote signs a checkpoint that is on disk.
func (i *Identity) NewCheckpointVote(checkpoint Checkpoint) *CheckpointVote {
	return &CheckpointVote{Checkpoint: checkpoint, ReplicaSignature: i.SignStatement(checkpoint.getStatement(i.Committee, false))}
}

// NewTransientVote signs a checkpoint that is in memory.
func (i *Identity) NewTransientVote(checkpoint Checkpoint) *CheckpointVote {
	return &CheckpointVote{Checkpoint: checkpoint, IsTransient: true, ReplicaSignature: i.SignStatement(checkpoint.getStatement(i.Committee, true))}
}

// GetCheck implements Signed.
func (v *CheckpointVote) GetCheck(committee *Committee) signing.Check {
	return v.newCheck(committee, v.Checkpoint.getStatement(committee, v.IsTransient))
}

// TransferDemand is what the sender of a status needs for its own transfer.
type TransferDemand struct {
	// NeedsCheckpoint asks for votes on transient checkpoints.
	NeedsCheckpoint bool
	// Target is the checkpoint that the receiver should keep, or 0.
	Target Sequence
}

// Code implements Codable.
func (d *TransferDemand) Code(c *Codec) {
	c.Bool(&d.NeedsCheckpoint)
	Uint64(c, &d.Target)
}

// TransferOffer is what the sender of a status can contribute to the receiver's transfer.
type TransferOffer struct {
	// HoldsTarget is set if the sender keeps Target, the last one that the receiver named.
	Target      Sequence
	HoldsTarget bool
	// OldestBase is the lowest sequence from which the sender can compute differences.
	OldestBase Sequence
}

// Code implements Codable.
func (o *TransferOffer) Code(c *Codec) {
	Uint64(c, &o.Target)
	c.Bool(&o.HoldsTarget)
	Uint64(c, &o.OldestBase)
}

// CheckpointCertificate is f+1 votes for one checkpoint, by ascending signer.
type CheckpointCertificate struct {
	Checkpoint Checkpoint
	Signatures []ReplicaSignature
}

// Code implements Codable.
func (t *CheckpointCertificate) Code(c *Codec) {
	t.Checkpoint.Code(c)
	List(c, &t.Signatures, MaxReplicas)
}

// VerifyCheckpointCertificate checks that f+1 replicas signed the checkpoint.
func (c *Committee) VerifyCheckpointCertificate(certificate *CheckpointCertificate) error {
	if err := c.VerifySignatures(certificate.Checkpoint.getStatement(c, false), certificate.Signatures, c.WeakQuorum()); err != nil {
		return fmt.Errorf("checkpoint certificate for sequence %d: %w", certificate.Checkpoint.Sequence, err)
	}
	return nil
}
