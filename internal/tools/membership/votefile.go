package membership

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"io"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/textfile"
)

const votePEMType = "VIEWSYNC VOTE"

// VoteFile carries a vote to the offline machine and back.
type VoteFile struct {
	governance.Vote
	// PublicKey is the governance key that must sign.
	PublicKey signing.PublicKey
	// KeyProofs are those of the new keys of a proposal.
	KeyProofs []signing.Signature
}

// Code implements protocol.Codable.
func (f *VoteFile) Code(c *protocol.Codec) {
	f.Vote.Code(c)
	c.Fixed(f.PublicKey[:])
	protocol.ListFunc(c, &f.KeyProofs, governance.MaxKeyProofCount, func(proof *signing.Signature) { c.Fixed(proof[:]) })
}

// Write writes the file as one PEM block.
func (f *VoteFile) Write(output io.Writer) error {
	return pem.Encode(output, &pem.Block{Type: votePEMType, Bytes: protocol.Encode(f)})
}

// ReadVoteFile is the inverse of Write.
func ReadVoteFile(path string) (*VoteFile, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	file, err := parseVoteFile(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func parseVoteFile(content []byte) (*VoteFile, error) {
	block, _ := pem.Decode(content)
	if block == nil || block.Type != votePEMType {
		return nil, fmt.Errorf("no PEM block of type %s", votePEMType)
	}
	file := &VoteFile{}
	if err := protocol.Decode(block.Bytes, file); err != nil {
		return nil, err
	}
	if kind := file.Proposal.Kind; kind < governance.KindAdd || kind > governance.KindOfflineKey {
		return nil, fmt.Errorf("change kind %d is unknown to this build", kind)
	}
	return file, nil
}

// Describe says what a signature would authorize. It uses only signed fields, since a compromised server may have
// written the file.
func (f *VoteFile) Describe() string {
	action := fmt.Sprintf("approves proposal %s from member %d", f.Proposal.ID, f.Proposal.Proposer)
	if f.IsNewProposal() {
		action = fmt.Sprintf("proposes and approves, for %v", f.Lifetime)
	} else if f.IsWithdrawal {
		action = fmt.Sprintf("WITHDRAWS its approval of proposal %s from member %d", f.Proposal.ID, f.Proposal.Proposer)
	}
	review := &governance.Review{Proposal: f.Proposal}
	if review.Kind == governance.KindMotion {
		review.MotionDescription = fmt.Sprintf("Motion: %q.", review.Words)
	}
	return fmt.Sprintf("Member %d of cluster %s %s:\n  %s\nThis is its vote %d, valid in epoch %d until %s.",
		f.Member, config.Hex32(f.ClusterID), action, describeEffect(review, fmt.Sprint("member ", review.Member), false),
		f.Number, f.Epoch, f.ExpiresAt.ToTime().Format(time.RFC3339))
}

// Sign sets the signature of key. It bounds the expiry by this machine's clock, since a compromised server may have chosen it.
func (f *VoteFile) Sign(key ed25519.PrivateKey) error {
	now := time.Now()
	if f.ExpiresAt > protocol.Timestamp(now.Add(voteLifetime+maxSignerClockLag).UnixNano()) {
		return fmt.Errorf("the vote expires at %s, expected at most %v after this machine's time %s; check its clock, and prepare the vote again",
			f.ExpiresAt.ToTime().Format(time.RFC3339), voteLifetime, now.UTC().Format(time.RFC3339))
	}
	if actual := config.GetPublicKey(key); actual != config.Hex32(f.PublicKey) {
		return fmt.Errorf("the governance key is %s, but the vote needs %s", actual, config.Hex32(f.PublicKey))
	}
	statement := f.GetStatement()
	f.Signature = signing.Signature(ed25519.Sign(key, statement[:]))
	return nil
}
