package outgoingindex

import (
	"cmp"
	"crypto/sha256"
	"encoding"
	"hash"
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const maxHashStateSize = 256

// resumableHash is what sha256.New returns, as its documentation states.
type resumableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func newHash() resumableHash { return sha256.New().(resumableHash) }

// Summary describes the version 2 records of a partition. The partition is complete if Count and
// GetDigest equal the ledger's.
type Summary struct {
	Partition payment.Date
	Count     uint64
	// LastSequence and LastIndex are the position of the last record.
	LastSequence protocol.Sequence
	LastIndex    uint32

	// hash is nil while Count is 0.
	hash   resumableHash
	buffer []byte
}

// Clone returns a summary to which records can be added without changing s.
func (s *Summary) Clone() *Summary {
	clone := *s
	clone.buffer = nil
	if s.hash != nil {
		// Neither call fails for the state of a SHA-256 hash.
		state, _ := s.hash.MarshalBinary()
		clone.hash = newHash()
		_ = clone.hash.UnmarshalBinary(state)
	}
	return &clone
}

// AddRecord extends the summary by record, unless that is not after the last one.
func (s *Summary) AddRecord(record *Record) (isNew bool) {
	if s.Count == 0 {
		s.hash = newHash()
	} else if record.comparePosition(s.LastSequence, s.LastIndex) <= 0 {
		return false
	}
	s.Count, s.LastSequence, s.LastIndex = s.Count+1, record.Sequence, record.Index
	s.buffer = record.AppendEncoding(s.buffer[:0])
	s.hash.Write(s.buffer)
	return true
}

// GetDigest returns the SHA-256 hash of the records, or zeros if there is none.
func (s *Summary) GetDigest() (digest [sha256.Size]byte) {
	if s.hash != nil {
		s.hash.Sum(digest[:0])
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
	if s.hash != nil {
		hashState, _ = s.hash.MarshalBinary() // It never fails for SHA-256.
	}
	if c.Bytes(&hashState, maxHashStateSize); c.IsDecoding() {
		s.hash = newHash()
		if err := s.hash.UnmarshalBinary(hashState); err != nil {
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
