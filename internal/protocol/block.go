package protocol

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
)

// BlockID names a block and the view that proposed it.
type BlockID struct {
	View     View
	Sequence Sequence
	Hash     Hash
}

// Code implements Codable.
func (id *BlockID) Code(c *Codec) {
	Uint64(c, &id.View)
	Uint64(c, &id.Sequence)
	c.Fixed(id.Hash[:])
}

// Compare orders blocks by view, then sequence.
func (id BlockID) Compare(other BlockID) int {
	return cmp.Or(cmp.Compare(id.View, other.View), cmp.Compare(id.Sequence, other.Sequence))
}

// Recovery is an entry of the recovery table: the block at Sequence ordered Nonce for Replica.
type Recovery struct {
	Replica  MemberID
	Sequence Sequence
	Nonce    Nonce
}

// Code implements Codable.
func (r *Recovery) Code(c *Codec) {
	Uint16(c, &r.Replica)
	Uint64(c, &r.Sequence)
	c.Fixed(r.Nonce[:])
}

// Block is a block header. The zero value is the genesis block, whose hash is zero.
type Block struct {
	View     View
	Sequence Sequence
	Parent   Hash
	// TotalBytes is the size of all batches from genesis through this block.
	TotalBytes uint64
	// DefersCheckpoint asks to skip the checkpoint that TotalBytes calls for; see Committee.IsCheckpoint.
	DefersCheckpoint bool
	Batches          []BatchRef
	// Recoveries is the latest recovery of each replica that ever lost its votes, by ascending replica.
	Recoveries []Recovery
	// RecoveryRequests authorizes the entries of Recoveries that this block adds.
	RecoveryRequests []RecoveryRequest

	// Hash covers every field above. Seal and decoding set it.
	Hash Hash
}

// Code implements Codable.
func (b *Block) Code(c *Codec) {
	start := c.buffer
	Uint64(c, &b.View)
	Uint64(c, &b.Sequence)
	c.Fixed(b.Parent[:])
	Uint64(c, &b.TotalBytes)
	c.Bool(&b.DefersCheckpoint)
	List(c, &b.Batches, MaxBlockBatches)
	List(c, &b.Recoveries, MaxReplicas)
	List(c, &b.RecoveryRequests, MaxReplicas)
	if c.IsDecoding() && b.Sequence > 0 {
		b.Hash = sha256.Sum256(c.getConsumed(start))
	}
}

// Seal sets Hash and returns the block.
func (b *Block) Seal() *Block {
	b.Hash = sha256.Sum256(Encode(b))
	return b
}

// ID returns the ID of the block.
func (b *Block) ID() BlockID { return BlockID{View: b.View, Sequence: b.Sequence, Hash: b.Hash} }

// PayloadSize returns the size of the block's batches in bytes.
func (b *Block) PayloadSize() uint64 {
	var size uint64
	for index := range b.Batches {
		size += uint64(b.Batches[index].Size)
	}
	return size
}

// Weight returns the weight of the block's batches.
func (b *Block) Weight() int {
	weight := 0
	for index := range b.Batches {
		weight += int(b.Batches[index].Weight)
	}
	return weight
}

// GetRecovery returns the entry of replica in the recovery table, with sequence 0 if it has none.
func (b *Block) GetRecovery(replica MemberID) Recovery {
	if index, found := findRecovery(b.Recoveries, replica); found {
		return b.Recoveries[index]
	}
	return Recovery{Replica: replica}
}

func findRecovery(table []Recovery, replica MemberID) (int, bool) {
	return slices.BinarySearchFunc(table, replica, func(entry Recovery, target MemberID) int {
		return cmp.Compare(entry.Replica, target)
	})
}

// NewChild returns the sealed block that extends b in view.
func (b *Block) NewChild(view View, batches []BatchRef, requests []RecoveryRequest) *Block {
	child := &Block{
		View: view, Sequence: b.Sequence + 1, Parent: b.Hash,
		Batches: batches, Recoveries: slices.Clone(b.Recoveries), RecoveryRequests: requests,
	}
	child.TotalBytes = b.TotalBytes + child.PayloadSize()
	for _, request := range requests {
		entry := Recovery{Replica: request.Signer, Sequence: child.Sequence, Nonce: request.Nonce}
		if index, found := findRecovery(child.Recoveries, entry.Replica); found {
			child.Recoveries[index] = entry
		} else {
			child.Recoveries = slices.Insert(child.Recoveries, index, entry)
		}
	}
	return child.Seal()
}

// ValidateChild checks the header rules between b and child, apart from signatures and lanes.
func (b *Block) ValidateChild(child *Block) error {
	if child.View < b.View || child.Weight() > MaxBlockWeight {
		return fmt.Errorf("block %d has view %d and weight %d, expected a view of at least %d and a weight of at most %d",
			child.Sequence, child.View, child.Weight(), b.View, MaxBlockWeight)
	}
	for _, request := range child.RecoveryRequests {
		if expected := b.GetRecovery(request.Signer).Sequence; request.Previous != expected {
			return fmt.Errorf("recovery request of replica %d follows sequence %d, expected %d", request.Signer, request.Previous, expected)
		}
	}
	expected := b.NewChild(child.View, child.Batches, child.RecoveryRequests)
	if expected.DefersCheckpoint = child.DefersCheckpoint; expected.Seal().Hash != child.Hash {
		return fmt.Errorf("block %d has a wrong sequence, parent, size or recovery table", child.Sequence)
	}
	return nil
}

// Lanes holds the position of the last ordered batch of each origin.
type Lanes []Position

// Advance applies the batches of block, or returns an error if one is not its lane's successor.
func (l Lanes) Advance(block *Block) error {
	for index := range block.Batches {
		ref := &block.Batches[index]
		if int(ref.Origin) >= len(l) || !ref.Position.Follows(l[ref.Origin]) {
			return fmt.Errorf("batch %v of origin %d in block %d does not follow its lane", ref.Position, ref.Origin, block.Sequence)
		}
		l[ref.Origin] = ref.Position
	}
	return nil
}

// FullBlock is a block with the batches that it refers to, in order.
type FullBlock struct {
	Block   *Block
	Batches []*Batch
}

// Code implements Codable. In a decoded block, the batches match the header.
func (f *FullBlock) Code(c *Codec) {
	Pointer(c, &f.Block)
	PointerList(c, &f.Batches, MaxBlockBatches)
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
	dataHash := sha256.Sum256(r.Data)
	return sha256.Sum256(slices.Concat(r.PreviousChain[:], blockHash[:], dataHash[:]))
}
