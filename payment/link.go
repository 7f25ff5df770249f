package payment

// Link marks the result of an instruction that concerns a participant, and leads to the previous block with such a
// result. Replicas follow the links to serve a participant its own payments. The zero value is no link.
type Link uint64

const (
	tagFirstLink = 0x9d + iota
	tagSecondLink

	// linkMemberBits hold the number of any member. The distance to the previous block is above them.
	linkMemberBits = 14
	// linkMaskBits cover the distances of 87 years at 100 blocks a second, and keep a link exact in a JavaScript number.
	linkMaskBits = 38
)

// MaxMemberCount bounds the members of a ledger, past and present.
const MaxMemberCount = 15_024

// NewLink returns the link to member in block sequence. previousSequence is the block of its previous link, or 0.
func NewLink(member int, sequence, previousSequence uint64) Link {
	return Link((sequence-previousSequence)<<linkMemberBits) | Link(member)
}

// GetMember returns the participant, which is never member 0.
func (l Link) GetMember() int { return int(l % (1 << linkMemberBits)) }

// ToggleMask returns the link whose distance is the exclusive or of this one's and the low bits of mask. From protocol
// version 6, the links in results have a mask that only replicas know.
func (l Link) ToggleMask(mask uint64) Link { return l ^ Link(mask%(1<<linkMaskBits))<<linkMemberBits }

// GetPreviousSequence returns previousSequence of NewLink, for a link without a mask.
func (l Link) GetPreviousSequence(sequence uint64) uint64 {
	return sequence - uint64(l>>linkMemberBits)
}

func (result *Result) appendLinks(buffer []byte) []byte {
	if result.Links == [2]Link{} {
		return buffer
	}
	return appendField(appendField(buffer, tagFirstLink, uint64(result.Links[0])), tagSecondLink, uint64(result.Links[1]))
}
