package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// linkKey hides the distances in links from the participants, which get each other's links with their common payments. Every
// replica has it, and it never changes once it is set. Its fields are encoded in order.
type linkKey struct {
	// Sequence is the block that set Secret, or 0 before that. The links of later blocks are masked.
	Sequence uint64
	Secret   [sha256.Size]byte
}

func (k *linkKey) masksBlock(sequence uint64) bool { return k.Sequence != 0 && sequence > k.Sequence }

// toggleMask masks or unmasks link, which is in block sequence. One mask serves all links of that block to one participant,
// so those must be equal.
func (k *linkKey) toggleMask(link payment.Link, sequence uint64) payment.Link {
	if !k.masksBlock(sequence) {
		return link
	}
	var input [sha256.Size + 8 + 2]byte
	copy(input[:], k.Secret[:])
	binary.LittleEndian.PutUint64(input[sha256.Size:], sequence)
	binary.LittleEndian.PutUint16(input[sha256.Size+8:], uint16(link.GetMember()))
	mask := sha256.Sum256(input[:])
	return link.ToggleMask(binary.LittleEndian.Uint64(mask[:]))
}

// deriveLinkKey sets the key from the first signature of a member with a replica under versionMaskedLinks. Every replica has
// that signature, and no participant can read or compute it.
func (ledger *Ledger) deriveLinkKey(request *application.Request) {
	s := ledger.state
	if s.version < versionMaskedLinks || s.linkKey.Sequence != 0 || request.Signature == nil || s.isParticipant(request.Member) {
		return
	}
	s.linkKey = linkKey{Sequence: request.Sequence, Secret: sha256.Sum256(request.Signature)}
	ledger.publishLinkKey()
}

// publishLinkKey makes the key of the state, if it is set, available to AppendLinks.
func (ledger *Ledger) publishLinkKey() {
	if key := ledger.state.linkKey; key.Sequence != 0 {
		ledger.linkKey.Store(&key)
	}
}
