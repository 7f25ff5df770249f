package submitter

import (
	"bytes"
	"context"
	"crypto/sha256"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// RevocationSet holds the revoked API tokens. It only grows, and is safe for concurrent use.
type RevocationSet interface {
	// Encode returns equal bytes for equal sets.
	Encode() []byte
	Merge(encoded []byte)
}

// revocationUpdate is what a probe, and its answer, say of the sender's RevocationSet. It is empty in other calls.
type revocationUpdate struct {
	digest []byte
	// encoded is empty if the receiver's latest digest equals digest.
	encoded []byte
}

func (u *revocationUpdate) Code(c *protocol.Codec) {
	c.Bytes(&u.digest, sha256.Size)
	c.Bytes(&u.encoded, maxForwardedSize/2)
}

// newRevocationUpdate describes set, which may be nil, to a gateway whose latest digest is receiverDigest.
func newRevocationUpdate(set RevocationSet, receiverDigest []byte) revocationUpdate {
	if set == nil {
		return revocationUpdate{}
	}
	encoded := set.Encode()
	digest := sha256.Sum256(encoded)
	if bytes.Equal(digest[:], receiverDigest) {
		encoded = nil
	}
	return revocationUpdate{digest[:], encoded}
}

func (u *revocationUpdate) mergeInto(set RevocationSet) {
	if set != nil {
		set.Merge(u.encoded)
	}
}

// announceRevocations requests a payer whenever the set has grown, until ctx ends. Gateways find each other only through
// a claim, so idle ones would exchange nothing.
func (s *Submitter) announceRevocations(ctx context.Context) {
	for announcedSize := 0; s.config.Revocations != nil && wait.Sleep(ctx, probeInterval) == nil; {
		if size := len(s.config.Revocations.Encode()); size > announcedSize {
			announcedSize = size
			s.requestPayer()
		}
	}
}
