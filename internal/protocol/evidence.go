package protocol

import "fmt"

// Equivocation proves that one replica signed proposals, or votes of one phase, for two different
// blocks at the same view and sequence.
type Equivocation struct {
	// Tag is TagProposal, TagPrepare or TagCommit.
	Tag        Tag
	Epoch      Epoch
	Signer     MemberID
	Blocks     [2]BlockID
	Signatures [2]Signature
}

// tagHasEpoch, added to the encoded tag, says that an epoch other than 0 follows.
const tagHasEpoch Tag = 0x80

// Code implements Codable.
func (e *Equivocation) Code(c *Codec) {
	tag := e.Tag
	if e.Epoch > 0 {
		tag |= tagHasEpoch
	}
	if Uint8(c, &tag); tag&tagHasEpoch != 0 {
		Uint32(c, &e.Epoch)
	}
	if c.IsDecoding() {
		e.Tag = tag &^ tagHasEpoch
	}
	Uint16(c, &e.Signer)
	for index := range e.Blocks {
		e.Blocks[index].Code(c)
		c.Fixed(e.Signatures[index][:])
	}
}

// VerifyEquivocation checks that the two statements conflict and that the signer signed both.
// c is the committee of evidence.Epoch.
func (c *Committee) VerifyEquivocation(evidence *Equivocation) error {
	if evidence.Tag != TagProposal && evidence.Tag != TagPrepare && evidence.Tag != TagCommit {
		return fmt.Errorf("statement tag %d is not that of a proposal or vote", evidence.Tag)
	}
	first, second := evidence.Blocks[0], evidence.Blocks[1]
	if first.Compare(second) != 0 || first.Hash == second.Hash {
		return fmt.Errorf("statements for view %d, sequence %d and view %d, sequence %d do not conflict",
			first.View, first.Sequence, second.View, second.Sequence)
	}
	for index, block := range evidence.Blocks {
		signature := ReplicaSignature{Signer: evidence.Signer, Signature: evidence.Signatures[index]}
		if err := c.VerifySignatures(c.getBlockStatement(evidence.Tag, block), []ReplicaSignature{signature}, 1); err != nil {
			return err
		}
	}
	return nil
}
