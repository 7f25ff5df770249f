package governance

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const (
	keysPerApplicant = 1 + protocol.KeysPerParticipant
	// MaxKeyProofCount bounds the key proofs of one proposal.
	MaxKeyProofCount = MaxApplicants * keysPerApplicant
)

// ListKeySets returns the new keys of the change, grouped by their holder.
func (h *Change) ListKeySets() (keySets [][]signing.PublicKey) {
	if h.Kind != KindAddParticipants {
		return [][]signing.PublicKey{h.ListNewKeys()}
	}
	for _, applicant := range h.Applicants {
		keySets = append(keySets, applicant.Keys.ListKeys())
	}
	return keySets
}

// appendKeyChecks needs at least one of signatures for each of keys.
func appendKeyChecks(checks []signing.Check, keys []signing.PublicKey, statement signing.Digest, signatures []protocol.Signature) []signing.Check {
	for index, key := range keys {
		checks = append(checks, signing.Check{Key: key, Digest: statement, Signature: signatures[index], IsKeyUnlisted: true})
	}
	return checks
}

// verifyKeyProofs reports whether proofs has exactly the signature of protocol.GetPossessionStatement by each key of ListKeySets.
func (h *Change) verifyKeyProofs(verifier signing.Verifier, proofs []protocol.Signature) bool {
	var checks []signing.Check
	for _, keys := range h.ListKeySets() {
		if len(proofs) < len(checks)+len(keys) {
			return false
		}
		checks = appendKeyChecks(checks, keys, protocol.GetPossessionStatement(keys), proofs[len(checks):])
	}
	return len(checks) == len(proofs) && verifier.Verify(checks...)
}

// acceptKeyProofs verifies the proofs of a new proposal. It only stores those of applicants, which provesApplicantKeys
// verifies once a quorum has approved: one voter must not make execution wait for MaxKeyProofCount checks.
func (p *Proposal) acceptKeyProofs(context Context, proofs []protocol.Signature) bool {
	if p.Kind != KindAddParticipants {
		return p.verifyKeyProofs(context.Committee.Verifier, proofs)
	}
	p.applicantProofs = proofs
	return len(proofs) == len(p.Applicants)*keysPerApplicant
}

// provesApplicantKeys is false for an admission that was proposed before version 6 and is decided under it.
func (p *Proposal) provesApplicantKeys(context Context) bool {
	return p.Kind != KindAddParticipants || !context.hasVersion6() || p.verifyKeyProofs(context.Committee.Verifier, p.applicantProofs)
}
