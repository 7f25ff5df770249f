package protocol

import (
	"crypto/sha256"
	"fmt"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Suspect asks to leave every view up to View. It does not stop its signer from voting.
type Suspect struct {
	View View
	ReplicaSignature
}

// Code implements Codable.
func (s *Suspect) Code(c *Codec) {
	Uint64(c, &s.View)
	s.ReplicaSignature.Code(c)
}

// NewSuspect signs a SUSPECT for view.
func (i *Identity) NewSuspect(view View) *Suspect {
	return &Suspect{View: view, ReplicaSignature: i.SignStatement(i.Committee.Statement(TagSuspect, Hash{}, uint64(view)))}
}

// GetCheck implements Signed.
func (s *Suspect) GetCheck(committee *Committee) signing.Check {
	return s.newCheck(committee, committee.Statement(TagSuspect, Hash{}, uint64(s.View)))
}

// TimeoutCertificate is a quorum of SUSPECTs at or above View, by ascending signer.
type TimeoutCertificate struct {
	View     View
	Suspects []Suspect
}

// Code implements Codable.
func (t *TimeoutCertificate) Code(c *Codec) {
	Uint64(c, &t.View)
	List(c, &t.Suspects, MaxReplicas)
}

// VerifyTimeoutCertificate checks that a quorum suspects the certificate's view.
func (c *Committee) VerifyTimeoutCertificate(certificate *TimeoutCertificate) error {
	for _, suspect := range certificate.Suspects {
		if suspect.View < certificate.View {
			return fmt.Errorf("timeout certificate for view %d holds a SUSPECT for view %d", certificate.View, suspect.View)
		}
	}
	if err := verifySet(c, certificate.Suspects, c.Quorum(), func(s *Suspect) signing.Check { return s.GetCheck(c) }); err != nil {
		return fmt.Errorf("timeout certificate for view %d: %w", certificate.View, err)
	}
	return nil
}

// Claim promises not to vote below View and names the signer's highest certified block.
type Claim struct {
	View    View
	Highest BlockID
	// Recovery is the signer's entry in the recovery table of Highest.
	Recovery Sequence
	ReplicaSignature
}

// Code implements Codable.
func (m *Claim) Code(c *Codec) {
	Uint64(c, &m.View)
	m.Highest.Code(c)
	Uint64(c, &m.Recovery)
	m.ReplicaSignature.Code(c)
}

func (m *Claim) getStatement(committee *Committee) signing.Digest {
	return committee.Statement(TagClaim, m.Highest.Hash, uint64(m.View), uint64(m.Highest.View), uint64(m.Highest.Sequence), uint64(m.Recovery))
}

// GetCheck implements Signed.
func (m *Claim) GetCheck(committee *Committee) signing.Check {
	return m.newCheck(committee, m.getStatement(committee))
}

// IsVoidedBy reports whether the signer made the claim before a recovery that anchor records.
func (m *Claim) IsVoidedBy(anchor *Block) bool {
	return m.Recovery < anchor.GetRecovery(m.Signer).Sequence
}

// ViewChange is the VIEW-CHANGE message: a claim and its proof.
type ViewChange struct {
	Claim   Claim
	Highest CertifiedBlock
}

// Code implements Codable. In a decoded message, the claim is for Highest.
func (v *ViewChange) Code(c *Codec) {
	v.Claim.Code(c)
	v.Highest.Code(c)
	if c.IsDecoding() && v.Claim.Highest != v.Highest.ID() {
		c.Fail("claim of sequence %d does not match its certificate", v.Claim.Highest.Sequence)
	}
}

// NewViewChange signs the claim of highest for view.
func (i *Identity) NewViewChange(view View, highest CertifiedBlock) *ViewChange {
	claim := Claim{View: view, Highest: highest.ID(), Recovery: i.Committee.GetHeader(highest).GetRecovery(i.Self).Sequence}
	claim.ReplicaSignature = i.SignStatement(claim.getStatement(i.Committee))
	return &ViewChange{Claim: claim, Highest: highest}
}

// NewView is the NEW-VIEW message: a quorum of claims by ascending signer and the highest claimed
// block, signed by the leader of View.
type NewView struct {
	View   View
	Claims []Claim
	Anchor CertifiedBlock
	ReplicaSignature
}

// Code implements Codable.
func (n *NewView) Code(c *Codec) {
	Uint64(c, &n.View)
	List(c, &n.Claims, MaxReplicas)
	n.Anchor.Code(c)
	n.ReplicaSignature.Code(c)
}

func (n *NewView) getStatement(committee *Committee) signing.Digest {
	anchor := n.Anchor.ID()
	return committee.Statement(TagNewView, sha256.Sum256(Encode(&anchor)), uint64(n.View))
}

// NewNewView signs the start of view on anchor.
func (i *Identity) NewNewView(view View, claims []Claim, anchor CertifiedBlock) *NewView {
	newView := &NewView{View: view, Claims: claims, Anchor: anchor}
	newView.ReplicaSignature = i.SignStatement(newView.getStatement(i.Committee))
	return newView
}

// GetCheck implements Signed.
func (n *NewView) GetCheck(committee *Committee) signing.Check {
	return n.newCheck(committee, n.getStatement(committee))
}

// VerifyNewView checks that a quorum claims nothing above the anchor, that the anchor is certified
// and voids none of the claims, and that the leader signed.
func (c *Committee) VerifyNewView(newView *NewView) error {
	if err := c.verifyNewView(newView); err != nil {
		return fmt.Errorf("NEW-VIEW for view %d: %w", newView.View, err)
	}
	return nil
}

func (c *Committee) verifyNewView(newView *NewView) error {
	anchor := newView.Anchor.ID()
	if newView.Signer != c.Leader(newView.View) || anchor.View >= newView.View {
		return fmt.Errorf("signer %d is not the leader, or the anchor's view %d is not earlier", newView.Signer, anchor.View)
	}
	for index := range newView.Claims {
		claim := &newView.Claims[index]
		if claim.View != newView.View || claim.Highest.Compare(anchor) > 0 || claim.IsVoidedBy(c.GetHeader(newView.Anchor)) {
			return fmt.Errorf("claim of replica %d is for another view, above the anchor or void", claim.Signer)
		}
	}
	if err := c.VerifySigned(newView); err != nil {
		return err
	}
	if err := verifySet(c, newView.Claims, c.Quorum(), func(m *Claim) signing.Check { return m.GetCheck(c) }); err != nil {
		return err
	}
	return c.VerifyCertifiedBlock(&newView.Anchor)
}
