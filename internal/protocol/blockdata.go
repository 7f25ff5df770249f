package protocol

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// Lanes holds the position of the last ordered batch of each origin.
type Lanes []Position

// Advance applies the batches of block, or returns an error if one is not its lane's successor. The last
// block of an epoch adds a lane for each new member.
func (lanes *Lanes) Advance(block *Block) error {
	l := *lanes
	for index := range block.Batches {
		ref := &block.Batches[index]
		if int(ref.Origin) >= len(l) || !ref.Position.Follows(l[ref.Origin]) {
			return fmt.Errorf("batch %v of origin %d in block %d does not follow its lane", ref.Position, ref.Origin, block.Sequence)
		}
		l[ref.Origin] = ref.Position
	}
	for block.Change != nil && len(*lanes) < block.Change.Next.MemberCount() {
		*lanes = append(*lanes, Position{})
	}
	return nil
}

// maxIncarnationStep keeps the holder of a leaked key from using up the incarnations of its member's lane. It is
// far above any step of a correct origin.
const maxIncarnationStep = 1 << 32

// IsTooFarAbove reports whether one block may not take a lane from previous to p.
func (p Position) IsTooFarAbove(previous Position) bool {
	return p.Incarnation-min(p.Incarnation, previous.Incarnation) > maxIncarnationStep
}

// AdvanceProposed is Advance with the rule that applies only before a PREPARE, and not to stored history.
func (lanes *Lanes) AdvanceProposed(block *Block) error {
	for _, ref := range block.Batches {
		if int(ref.Origin) < len(*lanes) && ref.Position.IsTooFarAbove((*lanes)[ref.Origin]) {
			return fmt.Errorf("block %d raises the incarnation of origin %d by more than %d", block.Sequence, ref.Origin, uint64(maxIncarnationStep))
		}
	}
	return lanes.Advance(block)
}

// FullBlock is a block with the batches that it refers to, in order.
type FullBlock struct {
	Block   *Block
	Batches []*Batch
}

// Code implements Codable. In a decoded block, the batches match the header and weigh at most MaxBlockWeight.
// Decoding stops at the first batch beyond that, since small requests take several times their size in memory.
func (f *FullBlock) Code(c *Codec) {
	Pointer(c, &f.Block)
	weight := 0
	ListFunc(c, &f.Batches, MaxBlockBatches, func(batch **Batch) {
		Pointer(c, batch)
		if weight += int((*batch).Weight); c.IsDecoding() && weight > MaxBlockWeight {
			c.Fail("batches of block %d weigh %d or more, expected at most %d", f.Block.Sequence, weight, MaxBlockWeight)
		}
	})
	if c.IsDecoding() && !slices.EqualFunc(f.Batches, f.Block.Batches, func(b *Batch, r BatchRef) bool { return b.BatchRef == r }) {
		c.Fail("batches of block %d do not match its header", f.Block.Sequence)
	}
}

// MaxResultsSize bounds BlockResults.Data.
const MaxResultsSize = 11 << 20

// BlockResults is the outcome of executing one block, linked to the outcomes before it.
type BlockResults struct {
	// PreviousChain is the result chain after the parent block; zero at genesis.
	PreviousChain Hash
	// Data is encoded by package execution.
	Data []byte
}

// Code implements Codable.
func (r *BlockResults) Code(c *Codec) {
	c.Fixed(r.PreviousChain[:])
	c.Bytes(&r.Data, MaxResultsSize)
}

// Chain returns the result chain after the block with blockHash.
func (r *BlockResults) Chain(blockHash Hash) Hash {
	return hashResultChain(r.PreviousChain, blockHash, sha256.Sum256(r.Data))
}

func hashResultChain(previousChain, blockHash, resultsHash Hash) Hash {
	return sha256.Sum256(slices.Concat(previousChain[:], blockHash[:], resultsHash[:]))
}
