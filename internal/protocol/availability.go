package protocol

import "mirova.example/viewsync/internal/protocol/signing"

// AvailabilityVote says that its signer has checked every signature of a batch and has stored it durably.
type AvailabilityVote struct {
	Batch BatchRef
	ReplicaSignature
}

// Code implements Codable.
func (v *AvailabilityVote) Code(c *Codec) {
	v.Batch.Code(c)
	v.ReplicaSignature.Code(c)
}

// Kind implements Message.
func (*AvailabilityVote) Kind() Kind { return KindAvailabilityVote }

// getAvailabilityStatement covers all of ref, because a voter without the batch cannot check its fields.
func (c *Committee) getAvailabilityStatement(ref *BatchRef) signing.Digest {
	return c.Statement(TagAvailability, ref.Digest, uint64(ref.Origin), ref.Position.Incarnation, ref.Position.Number, uint64(ref.Size), uint64(ref.Weight))
}

// NewAvailabilityVote signs a vote for the batch of ref.
func (i *Identity) NewAvailabilityVote(ref *BatchRef) *AvailabilityVote {
	return &AvailabilityVote{Batch: *ref, ReplicaSignature: i.SignStatement(i.Committee.getAvailabilityStatement(ref))}
}

// GetCheck implements Signed.
func (v *AvailabilityVote) GetCheck(committee *Committee) signing.Check {
	return v.newCheck(committee, committee.getAvailabilityStatement(&v.Batch))
}

// AvailabilityCertificate is a quorum of availability votes for one batch, by ascending signer.
type AvailabilityCertificate struct {
	Batch      BatchRef
	Signatures []ReplicaSignature
}

// Code implements Codable.
func (t *AvailabilityCertificate) Code(c *Codec) {
	t.Batch.Code(c)
	List(c, &t.Signatures, MaxReplicas)
}

// Kind implements Message.
func (*AvailabilityCertificate) Kind() Kind { return KindAvailabilityCertificate }

// VerifyAvailabilityCertificate checks that a quorum signed the certificate's vote.
func (c *Committee) VerifyAvailabilityCertificate(certificate *AvailabilityCertificate) error {
	return c.VerifySignatures(c.getAvailabilityStatement(&certificate.Batch), certificate.Signatures, c.Quorum())
}
