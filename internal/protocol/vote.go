package protocol

import (
	"cmp"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Proposal is the PRE-PREPARE message: a block signed by the leader of its view.
type Proposal struct {
	Block *Block
	ReplicaSignature
}

// Code implements Codable.
func (p *Proposal) Code(c *Codec) {
	Pointer(c, &p.Block)
	p.ReplicaSignature.Code(c)
}

func (c *Committee) getBlockStatement(tag Tag, id BlockID) signing.Digest {
	return c.Statement(tag, id.Hash, uint64(id.View), uint64(id.Sequence))
}

// NewProposal signs block.
func (i *Identity) NewProposal(block *Block) *Proposal {
	return &Proposal{Block: block, ReplicaSignature: i.SignStatement(i.Committee.getBlockStatement(TagProposal, block.ID()))}
}

// GetCheck implements Signed.
func (p *Proposal) GetCheck(committee *Committee) signing.Check {
	return p.newCheck(committee, committee.getBlockStatement(TagProposal, p.Block.ID()))
}

// VerifyProposal checks the leader's signature and those in the header.
func (c *Committee) VerifyProposal(proposal *Proposal) error {
	if leader := c.Leader(proposal.Block.View); proposal.Signer != leader {
		return fmt.Errorf("proposal for view %d is signed by replica %d, expected %d", proposal.Block.View, proposal.Signer, leader)
	}
	if err := c.VerifySigned(proposal); err != nil {
		return err
	}
	return c.VerifyHeader(proposal.Block)
}

// NextProposal precedes a proposal, and says when the leader will send the next one if it has work. It needs wire version 4.
type NextProposal struct {
	Interval time.Duration
}

// Code implements Codable.
func (n *NextProposal) Code(c *Codec) { Uint64(c, &n.Interval) }

// Phase is the kind of a vote or certificate.
type Phase uint8

// Phases.
const (
	PhasePrepare = Phase(TagPrepare)
	PhaseCommit  = Phase(TagCommit)
)

// Code implements Codable.
func (p *Phase) Code(c *Codec) {
	Uint8(c, p)
	if c.IsDecoding() && *p != PhasePrepare && *p != PhaseCommit {
		c.Fail("phase %d is unknown", *p)
	}
}

// Vote is a PREPARE or COMMIT message.
type Vote struct {
	Phase Phase
	Block BlockID
	ReplicaSignature
}

// Code implements Codable.
func (v *Vote) Code(c *Codec) {
	v.Phase.Code(c)
	v.Block.Code(c)
	v.ReplicaSignature.Code(c)
}

// NewVote signs a vote for block.
func (i *Identity) NewVote(phase Phase, block BlockID) *Vote {
	return &Vote{Phase: phase, Block: block, ReplicaSignature: i.SignStatement(i.Committee.getBlockStatement(Tag(phase), block))}
}

// GetCheck implements Signed.
func (v *Vote) GetCheck(committee *Committee) signing.Check {
	return v.newCheck(committee, committee.getBlockStatement(Tag(v.Phase), v.Block))
}

// Certificate is a quorum of votes of one phase for one block, by ascending signer. A commit
// certificate implies that a prepare certificate for the block exists.
type Certificate struct {
	Phase      Phase
	Block      BlockID
	Signatures []ReplicaSignature
}

// Code implements Codable.
func (t *Certificate) Code(c *Codec) {
	t.Phase.Code(c)
	t.Block.Code(c)
	List(c, &t.Signatures, MaxReplicas)
}

// VerifyCertificate checks that a quorum signed the certificate's vote.
func (c *Committee) VerifyCertificate(certificate *Certificate) error {
	digest := c.getBlockStatement(Tag(certificate.Phase), certificate.Block)
	if err := c.VerifySignatures(digest, certificate.Signatures, c.Quorum()); err != nil {
		return fmt.Errorf("certificate for view %d, sequence %d: %w", certificate.Block.View, certificate.Block.Sequence, err)
	}
	return nil
}

// CertifiedBlock is a header with its certificate. Both are nil for the base of an epoch.
type CertifiedBlock struct {
	Block       *Block
	Certificate *Certificate
}

// Code implements Codable. In a decoded value, the certificate is for the header.
func (b *CertifiedBlock) Code(c *Codec) {
	Optional(c, &b.Block)
	if b.Block == nil {
		return
	}
	Pointer(c, &b.Certificate)
	if c.IsDecoding() && b.Certificate.Block != b.Block.ID() {
		c.Fail("certificate for sequence %d does not match its header", b.Certificate.Block.Sequence)
	}
}

// GetHeader returns the header of block, which is the epoch's base in the zero value.
func (c *Committee) GetHeader(block CertifiedBlock) *Block { return cmp.Or(block.Block, c.Base) }

// ID returns the ID of the block, or the zero ID for the base of an epoch.
func (b *CertifiedBlock) ID() BlockID {
	if b.Block == nil {
		return BlockID{}
	}
	return b.Block.ID()
}

// VerifyCertifiedBlock checks the certificate of any block but the epoch's base.
func (c *Committee) VerifyCertifiedBlock(block *CertifiedBlock) error {
	if block.Block == nil {
		return nil
	}
	return c.VerifyCertificate(block.Certificate)
}

// MaxRelayReceivers bounds the copies of a certificate that a leader can ask of one relay.
const MaxRelayReceivers = 64

// CertificateRelay asks a voter to forward Certificate to each of Receivers.
type CertificateRelay struct {
	Certificate *Certificate
	Receivers   []MemberID
}

// Code implements Codable.
func (r *CertificateRelay) Code(c *Codec) {
	Pointer(c, &r.Certificate)
	ListFunc(c, &r.Receivers, MaxRelayReceivers, func(member *MemberID) { Uint16(c, member) })
}
