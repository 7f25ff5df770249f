package outgoingindex

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const maxHashStateSize = 256

// Summary describes the version 2 records of a partition. The partition is complete if Count and
// GetDigest equal the ledger's.
type Summary struct {
	Partition payment.Date
	Count     uint64
	// LastSequence and LastIndex are the position of the last record.
	LastSequence protocol.Sequence
	LastIndex    uint32

	// digest is nil while Count is 0.
	digest *partitionDigest
}

// Clone returns a summary to which records can be added without changing s.
func (s *Summary) Clone() *Summary {
	clone := *s
	if s.digest != nil {
		clone.digest, _ = decodePartitionDigest(s.digest.encodeState()) // It never fails for such a state.
	}
	return &clone
}

// AddRecord extends the summary by record, unless that is not after the last one.
func (s *Summary) AddRecord(record *Record) (isNew bool) {
	if s.Count == 0 {
		s.digest = newPartitionDigest()
	} else if record.comparePosition(s.LastSequence, s.LastIndex) <= 0 {
		return false
	}
	s.digest.addRecord(record, record.comparePosition(s.LastSequence, s.LastIndex+1) == 0)
	s.Count, s.LastSequence, s.LastIndex = s.Count+1, record.Sequence, record.Index
	return true
}

// GetDigest returns the SHA-256 hash of the records, or zeros if there is none.
func (s *Summary) GetDigest() (digest [sha256.Size]byte) {
	if s.digest != nil {
		s.digest.hash.Sum(digest[:0])
	}
	return digest
}

// Code implements protocol.Codable for a summary with records.
func (s *Summary) Code(c *protocol.Codec) {
	protocol.Uint16(c, &s.Partition)
	protocol.Uint64(c, &s.Count)
	protocol.Uint64(c, &s.LastSequence)
	protocol.Uint32(c, &s.LastIndex)
	var hashState []byte
	if s.digest != nil {
		hashState = s.digest.encodeState()
	}
	if c.Bytes(&hashState, maxHashStateSize); c.IsDecoding() {
		var err error
		if s.digest, err = decodePartitionDigest(hashState); err != nil {
			c.Fail("partition %d: %v", s.Partition, err)
		}
	}
}

// state is stored atomically with the records. It is immutable once it is committed.
type state struct {
	cluster  protocol.Hash
	member   protocol.MemberID
	progress Progress
	cutoff   payment.Date
	// summaries is in order of partition.
	summaries []*Summary
}

// Code implements protocol.Codable.
func (s *state) Code(c *protocol.Codec) {
	c.Fixed(s.cluster[:])
	protocol.Uint16(c, &s.member)
	s.progress.Code(c)
	protocol.Uint16(c, &s.cutoff)
	protocol.PointerList(c, &s.summaries, math.MaxUint16+1)
}

func (s *state) clone() *state {
	clone := *s
	clone.summaries = make([]*Summary, len(s.summaries))
	for index, summary := range s.summaries {
		clone.summaries[index] = summary.Clone()
	}
	return &clone
}

func (s *state) isDropped(partition payment.Date) bool { return partition != 0 && partition < s.cutoff }

// addRecord adds a version 2 record to the summary of its partition, unless that covers it.
func (s *state) addRecord(partition payment.Date, record *Record) (isNew bool) {
	index, exists := slices.BinarySearchFunc(s.summaries, partition, func(summary *Summary, target payment.Date) int {
		return cmp.Compare(summary.Partition, target)
	})
	if !exists {
		s.summaries = slices.Insert(s.summaries, index, &Summary{Partition: partition})
	}
	return s.summaries[index].AddRecord(record)
}
