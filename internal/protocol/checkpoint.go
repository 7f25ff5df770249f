package protocol

import (
	"crypto/sha256"
	"fmt"

	"mirova.example/viewsync/internal/protocol/signing"
)

// ChunkRef names a snapshot chunk by the SHA-256 hash of its bytes.
type ChunkRef struct {
	Hash Hash
	Size uint32
}

// Code implements Codable.
func (r *ChunkRef) Code(c *Codec) {
	c.Fixed(r.Hash[:])
	Uint32(c, &r.Size)
}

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

func (p *Checkpoint) getStatement(committee *Committee) signing.Digest {
	return committee.Statement(TagCheckpoint, p.Root, uint64(p.Sequence), p.TotalBytes)
}

// CheckpointVote says that its signer holds the snapshot durably.
type CheckpointVote struct {
	Checkpoint Checkpoint
	ReplicaSignature
}

// Code implements Codable.
func (v *CheckpointVote) Code(c *Codec) {
	v.Checkpoint.Code(c)
	v.ReplicaSignature.Code(c)
}

// NewCheckpointVote signs checkpoint.
func (i *Identity) NewCheckpointVote(checkpoint Checkpoint) *CheckpointVote {
	return &CheckpointVote{Checkpoint: checkpoint, ReplicaSignature: i.SignStatement(checkpoint.getStatement(i.Committee))}
}

// GetCheck implements Signed.
func (v *CheckpointVote) GetCheck(committee *Committee) signing.Check {
	return v.newCheck(committee, v.Checkpoint.getStatement(committee))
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
	if err := c.VerifySignatures(certificate.Checkpoint.getStatement(c), certificate.Signatures, c.WeakQuorum()); err != nil {
		return fmt.Errorf("checkpoint certificate for sequence %d: %w", certificate.Checkpoint.Sequence, err)
	}
	return nil
}
