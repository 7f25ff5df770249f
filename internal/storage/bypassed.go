package storage

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// A bypassed block was appended, and a commit then jumped over its sequence, as it does after a snapshot
// is installed. It may be the only remaining copy of a committed block, so it stays in the log until its
// sequence has a committed block or is pruned.

func (s *Store) findPending(sequence protocol.Sequence, hash protocol.Hash) (pendingBlock, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := slices.IndexFunc(s.state.pending, func(block pendingBlock) bool { return block.sequence == sequence && block.hash == hash })
	if index < 0 {
		return pendingBlock{}, false
	}
	return s.state.pending[index], true
}

// HoldsBlock reports whether the log holds the block with hash that the cluster committed at sequence,
// whether or not it is marked as committed. It does no I/O.
func (s *Store) HoldsBlock(sequence protocol.Sequence, hash protocol.Hash) bool {
	_, isPending := s.findPending(sequence, hash)
	return isPending || s.hasPart(sequence, partHeader)
}

// ReadBypassedChain returns the header of the bypassed block with hash at sequence, then those of its
// bypassed ancestors. It ends at the first block that is absent or unreadable.
func (s *Store) ReadBypassedChain(sequence protocol.Sequence, hash protocol.Hash) (headers []*protocol.Block) {
	for ; ; sequence-- {
		pending, found := s.findPending(sequence, hash)
		if !found {
			return headers
		}
		block, err := s.readFullBlock(sequence, pending.header, pending.batches)
		if err != nil {
			return headers
		}
		headers, hash = append(headers, block.Block), block.Block.Parent
	}
}

// CommitBypassed marks a block that ReadBypassedChain returned as committed. It is a writer method.
func (s *Store) CommitBypassed(header *protocol.Block) {
	s.bufferRecord(kindCommit, header.Sequence, rawBytes(header.Hash[:]))
	s.lastCommitted = max(s.lastCommitted, header.Sequence)
}

// ListBlockRanges returns the sequences whose committed block the log holds, with or without its results.
// It does no I/O.
func (s *Store) ListBlockRanges() Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.blocks.Subtract(s.pruned)
}
