package protocol

import (
	"cmp"
	"crypto/sha256"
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
func (id BlockID) Compare(other BlockID) int { return id.Rank().Compare(other.Rank()) }

// Rank returns the ID without its hash.
func (id BlockID) Rank() Rank { return Rank{View: id.View, Sequence: id.Sequence} }

// Rank is a view and a sequence. It rises along every chain, across epochs too.
type Rank struct {
	View     View
	Sequence Sequence
}

// Code implements Codable.
func (r *Rank) Code(c *Codec) {
	Uint64(c, &r.View)
	Uint64(c, &r.Sequence)
}

// Compare orders ranks by view, then sequence.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.View, other.View), cmp.Compare(r.Sequence, other.Sequence))
}

// Max returns the higher of the two ranks.
func (r Rank) Max(other Rank) Rank {
	if r.Compare(other) < 0 {
		return other
	}
	return r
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

	Epoch   Epoch
	Version Version
	// Time is the highest median of ClockReadings up to this block. It is 0 in version 1.
	Time Timestamp
	// TimeBasis is the lowest basis of the latest ClockReadings: each was taken after that rank was certified.
	TimeBasis Rank
	// ClockReadings is empty, or a quorum of readings by ascending signer.
	ClockReadings []ClockReading
	// Change makes this block the last of its epoch.
	Change *EpochChange
	// Closing is the hash of the last block of the epoch if this block descends from it in that epoch. Such
	// a block is empty and is never executed: its commit certificate only proves that of its ancestor.
	Closing Hash

	// Hash covers every field above. Seal and decoding set it.
	Hash Hash
}

// Header flags. A header without flagExtended has the layout of version 1.
const (
	flagDefersCheckpoint uint8 = 1 << iota
	flagExtended
	flagClosing
)

func (b *Block) getFlags() (flags uint8) {
	if b.DefersCheckpoint {
		flags |= flagDefersCheckpoint
	}
	if b.Closing != (Hash{}) {
		flags |= flagClosing
	}
	if b.Version > Version1 || b.Change != nil {
		flags |= flagExtended
	}
	return flags
}

// Code implements Codable.
func (b *Block) Code(c *Codec) {
	start, flags := c.buffer, b.getFlags()
	Uint64(c, &b.View)
	Uint64(c, &b.Sequence)
	c.Fixed(b.Parent[:])
	Uint64(c, &b.TotalBytes)
	Uint8(c, &flags)
	List(c, &b.Batches, MaxBlockBatches)
	List(c, &b.Recoveries, MaxReplicas)
	List(c, &b.RecoveryRequests, MaxReplicas)
	if flags&flagExtended != 0 {
		Uint32(c, &b.Epoch)
		Uint8(c, &b.Version)
		Uint64(c, &b.Time)
		b.TimeBasis.Code(c)
		List(c, &b.ClockReadings, MaxReplicas)
		Optional(c, &b.Change)
	}
	if flags&flagClosing != 0 {
		c.Fixed(b.Closing[:])
	}
	if !c.IsDecoding() {
		return
	}
	if b.DefersCheckpoint = flags&flagDefersCheckpoint != 0; flags != b.getFlags() {
		c.Fail("block %d has flags %d, expected %d", b.Sequence, flags, b.getFlags())
	} else if b.Sequence > 0 {
		b.Hash = sha256.Sum256(c.getConsumed(start))
		if flags&flagExtended == 0 {
			b.Version = Version1
		}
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
