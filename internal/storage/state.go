package storage

import (
	"bytes"
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// Register numbers a small value of which only the latest matters.
type Register uint8

// MaxRegisterSize bounds the value of a register. A NEW-VIEW of the largest cluster fits.
const MaxRegisterSize = 1 << 20

const (
	registerCount = math.MaxUint8 + 1
	hashSize      = len(protocol.Hash{})
)

// pendingBlock is an appended block whose sequence has no committed block yet.
type pendingBlock struct {
	sequence        protocol.Sequence
	hash            protocol.Hash
	header, batches location
}

// Code implements protocol.Codable.
func (b *pendingBlock) Code(c *protocol.Codec) {
	protocol.Uint64(c, &b.sequence)
	c.Fixed(b.hash[:])
	b.header.Code(c)
	b.batches.Code(c)
}

type registerValue struct {
	register Register
	value    []byte
}

// Code implements protocol.Codable.
func (r *registerValue) Code(c *protocol.Codec) {
	protocol.Uint8(c, &r.register)
	c.Bytes(&r.value, MaxRegisterSize)
	if c.IsDecoding() {
		r.value = bytes.Clone(r.value)
	}
}

// logState is the result of applying every record. Each segment starts with its encoding, the
// summary, so recovery reads one segment however long the history is.
type logState struct {
	// hasLoss means that a register or uncommitted block may be lost and the caller has not synced since.
	hasLoss       bool
	lastCommitted protocol.Sequence
	// highestSequence is the highest sequence in any record so far. Pruning selects segments by it.
	highestSequence protocol.Sequence
	registers       []registerValue
	pending         []pendingBlock
	// blocks and results hold the sequences whose committed block, and whose results, are stored.
	blocks, results rangeSet[protocol.Sequence]

	// The fields below are not in the summary.

	// unindexed holds the locations that the index files lack.
	unindexed   map[protocol.Sequence]indexEntry
	lastBatches location
}

// Code implements protocol.Codable.
func (s *logState) Code(c *protocol.Codec) {
	c.Bool(&s.hasLoss)
	protocol.Uint64(c, &s.lastCommitted)
	protocol.Uint64(c, &s.highestSequence)
	protocol.List(c, &s.registers, registerCount)
	protocol.List(c, &s.pending, math.MaxInt32)
	s.blocks.Code(c)
	s.results.Code(c)
}

// applyRecord is the only interpretation of records; Flush and recovery both use it.
func (s *logState) applyRecord(r record) {
	sequence := protocol.Sequence(r.key)
	switch r.kind {
	case kindRegister:
		s.setRegister(Register(r.key), r.payload)
		return
	case kindLossAcknowledged:
		s.hasLoss = false
	case kindForgotten:
		s.applyForgotten(r.payload)
	case kindBatches:
		s.lastBatches = r.location
	case kindHeader, kindHistoryHeader:
		s.applyHeader(r)
	case kindCommit:
		s.applyCommit(sequence, r.payload)
	case kindCertificate:
		s.setLocation(sequence, partCertificate, r.location)
	case kindResults:
		s.setLocation(sequence, partResults, r.location)
		s.results.addRange(sequence, sequence)
	}
	s.highestSequence = max(s.highestSequence, sequence)
}

func (s *logState) setRegister(register Register, value []byte) {
	index := slices.IndexFunc(s.registers, func(entry registerValue) bool { return entry.register == register })
	if index < 0 {
		index, s.registers = len(s.registers), append(s.registers, registerValue{register: register})
	}
	s.registers[index].value = append(s.registers[index].value[:0], value...)
}

func (s *logState) applyHeader(r record) {
	batches := s.lastBatches
	if batches.segment != r.segment || batches.offset+batches.size != r.offset || len(r.payload) < hashSize {
		return // The batches record was damaged, which recovery accounts for.
	}
	block := pendingBlock{protocol.Sequence(r.key), protocol.Hash(r.payload), r.location, batches}
	if r.kind == kindHistoryHeader {
		s.addCommittedBlock(block)
		s.dropSupersededBlocks()
	} else {
		s.pending = append(s.pending, block)
	}
}

func (s *logState) applyCommit(sequence protocol.Sequence, hash []byte) {
	s.lastCommitted = max(s.lastCommitted, sequence)
	for _, block := range s.pending {
		if bytes.Equal(block.hash[:], hash) {
			s.addCommittedBlock(block)
		}
	}
	s.dropSupersededBlocks()
}

func (s *logState) dropSupersededBlocks() {
	s.pending = slices.DeleteFunc(s.pending, func(block pendingBlock) bool {
		return block.sequence <= s.lastCommitted && s.blocks.containsValue(block.sequence)
	})
}

func (s *logState) addCommittedBlock(block pendingBlock) {
	s.setLocation(block.sequence, partHeader, block.header)
	s.setLocation(block.sequence, partBatches, block.batches)
	s.blocks.addRange(block.sequence, block.sequence)
}

func (s *logState) setLocation(sequence protocol.Sequence, part historyPart, at location) {
	if s.unindexed == nil {
		s.unindexed = map[protocol.Sequence]indexEntry{}
	}
	entry := s.unindexed[sequence]
	entry[part] = at
	s.unindexed[sequence] = entry
}
