package protocol

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol/signing"
)

// ChangeApproval says that its signer has caught up and accepts the configuration with Digest as the next.
type ChangeApproval struct {
	Digest Hash
	ReplicaSignature
}

// Code implements Codable.
func (a *ChangeApproval) Code(c *Codec) {
	c.Fixed(a.Digest[:])
	a.ReplicaSignature.Code(c)
}

// NewChangeApproval signs an approval of next.
func (i *Identity) NewChangeApproval(next *Configuration) *ChangeApproval {
	digest := next.Digest()
	return &ChangeApproval{Digest: digest, ReplicaSignature: i.SignStatement(i.Committee.Statement(TagChange, digest))}
}

// GetCheck implements Signed.
func (a *ChangeApproval) GetCheck(committee *Committee) signing.Check {
	return a.newCheck(committee, committee.Statement(TagChange, a.Digest))
}

// EpochChange is the next configuration with its approvals, by ascending signer.
type EpochChange struct {
	Next      Configuration
	Approvals []ReplicaSignature
}

// Code implements Codable.
func (e *EpochChange) Code(c *Codec) {
	e.Next.Code(c)
	List(c, &e.Approvals, MaxReplicas)
}

// IsApproved reports whether the signers of change, who are distinct, include a quorum of the current
// voters and a quorum of the next. The second quorum shows that the next epoch has the state and can run.
func (c *Committee) IsApproved(change *EpochChange) bool {
	for _, committee := range []*Committee{c, NewCommittee(c.ClusterID, change.Next, c.Verifier)} {
		voterCount := 0
		for _, approval := range change.Approvals {
			if committee.IsVoter(approval.Signer) {
				voterCount++
			}
		}
		if voterCount < committee.Quorum() {
			return false
		}
	}
	return true
}

// VerifyChange checks that change is a valid successor with valid approvals.
func (c *Committee) VerifyChange(change *EpochChange) error {
	if err := c.ValidateSuccessor(&change.Next); err != nil {
		return fmt.Errorf("epoch change: %w", err)
	}
	statement, checks := c.Statement(TagChange, change.Next.Digest()), make([]signing.Check, len(change.Approvals))
	for index, approval := range change.Approvals {
		if !c.IsActive(approval.Signer) || index > 0 && approval.Signer <= change.Approvals[index-1].Signer {
			return fmt.Errorf("approver %d of epoch %d is repeated, out of order or not active", approval.Signer, change.Next.Epoch)
		}
		checks[index] = approval.newCheck(c, statement)
	}
	if !c.IsApproved(change) {
		return fmt.Errorf("epoch %d has %d approvals, expected a quorum of the current voters and one of the next", change.Next.Epoch, len(checks))
	}
	return c.verifyChecks(checks...)
}

// EpochProof proves that the last block of an epoch committed, and so fixes the next committee.
type EpochProof struct {
	// Last is the block with the change.
	Last *Block
	// Descendant is the block that Certificate names, or nil if that is Last.
	Descendant  *Block
	Certificate *Certificate
}

// Code implements Codable. In a decoded proof, Last has a change.
func (p *EpochProof) Code(c *Codec) {
	Pointer(c, &p.Last)
	Optional(c, &p.Descendant)
	Pointer(c, &p.Certificate)
	if c.IsDecoding() && p.Last.Change == nil {
		c.Fail("block %d of an epoch proof has no change", p.Last.Sequence)
	}
}

// VerifyEpochProof checks that proof ends the epoch of c.
func (c *Committee) VerifyEpochProof(proof *EpochProof) error {
	certified := cmp.Or(proof.Descendant, proof.Last)
	if proof.Last.Sequence == 0 || c.GetClosing(certified) != proof.Last.Hash || proof.Certificate.Phase != PhaseCommit || proof.Certificate.Block != certified.ID() {
		return fmt.Errorf("epoch proof has no commit certificate for block %d as the last of epoch %d", proof.Last.Sequence, c.Epoch)
	}
	if err := c.VerifyCertificate(proof.Certificate); err != nil {
		return fmt.Errorf("proof of the end of epoch %d: %w", c.Epoch, err)
	}
	return nil
}

// Epochs lists a cluster's committees from genesis, with the proof that ends each but the latest. It is
// immutable.
type Epochs struct {
	committees []*Committee
	proofs     []*EpochProof
}

// NewEpochs returns the list that holds only genesis.
func NewEpochs(genesis *Committee) *Epochs { return &Epochs{committees: []*Committee{genesis}} }

// Latest returns the newest committee.
func (e *Epochs) Latest() *Committee { return e.committees[len(e.committees)-1] }

// GetCommittee returns the committee of epoch, or nil if that is after the latest.
func (e *Epochs) GetCommittee(epoch Epoch) *Committee {
	if epoch > e.Latest().Epoch {
		return nil
	}
	return e.committees[epoch]
}

// FindLastSequenceBefore returns the last block of a protocol version below version, or the highest possible one until that is active.
func (e *Epochs) FindLastSequenceBefore(version Version) Sequence {
	for _, committee := range e.committees {
		if committee.Version >= version {
			return committee.Base.Sequence
		}
	}
	return math.MaxInt64
}

// ListProofs returns the proofs that lead from epoch to the latest. The caller must not modify the list.
func (e *Epochs) ListProofs(epoch Epoch) []*EpochProof {
	return e.proofs[min(epoch, e.Latest().Epoch):]
}

// Append returns the list extended by proofs, which the caller has verified.
func (e *Epochs) Append(proofs ...*EpochProof) *Epochs {
	extended := &Epochs{committees: slices.Clip(e.committees), proofs: slices.Concat(e.proofs, proofs)}
	for _, proof := range proofs {
		extended.committees = append(extended.committees, extended.Latest().GetNext(proof.Last))
	}
	return extended
}

// VerifyAndAppend returns the list extended by proofs from any source. It skips those of known epochs.
func (e *Epochs) VerifyAndAppend(proofs ...*EpochProof) (*Epochs, error) {
	committee := e.Latest()
	var verified []*EpochProof
	for _, proof := range proofs {
		if proof.Last.Epoch < committee.Epoch {
			continue
		}
		if err := committee.VerifyEpochProof(proof); err != nil {
			return nil, err
		}
		committee, verified = committee.GetNext(proof.Last), append(verified, proof)
	}
	return e.Append(verified...), nil
}

// EpochProofs holds the proofs of consecutive epochs.
type EpochProofs struct {
	Proofs []*EpochProof
}

// Code implements Codable.
func (p *EpochProofs) Code(c *Codec) { PointerList(c, &p.Proofs, MaxFetchItems) }

// GetProofMessage returns as many of the proofs from epoch on as fit into one message.
func (e *Epochs) GetProofMessage(epoch Epoch) *EpochProofs {
	const targetSize = 64 << 10
	proofs, size := e.ListProofs(epoch), 0
	for index, proof := range proofs {
		if size += len(Encode(proof)); size > targetSize && index > 0 {
			return &EpochProofs{Proofs: proofs[:index]}
		}
	}
	return &EpochProofs{Proofs: proofs}
}
