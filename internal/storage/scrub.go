package storage

import (
	"errors"

	"mirova.example/viewsync/internal/protocol"
)

// scrubMinimumCost is what one read counts against the byte limit of Scrub, at least.
const scrubMinimumCost = 4096

// Scrub checks the checksums of stored blocks and results from a sequence on, until it has read about
// byteLimit bytes. Damage becomes gaps. It returns the sequence to continue from, which is 1 once it
// has passed the highest stored block.
func (s *Store) Scrub(from protocol.Sequence, byteLimit int) (next protocol.Sequence) {
	for next = from; byteLimit > 0; next++ {
		var found bool
		if next, found = s.findNextBlock(next); !found {
			return 1
		}
		// An error that is not damage is transient, and the next pass retries.
		cost, _ := s.scrubSequence(next)
		byteLimit -= cost
	}
	return next
}

// scrubSequence reads the block and the results of sequence, and turns damage into a gap. cost is in bytes.
func (s *Store) scrubSequence(sequence protocol.Sequence) (cost int, failure error) {
	for _, parts := range [][]historyPart{{partHeader, partBatches}, {partResults}} {
		size, err := readHistory(s, sequence, func(entry indexEntry) (size int, err error) {
			for _, part := range parts {
				if _, err := s.readPart(sequence, part, entry[part]); err != nil {
					return 0, err
				}
				size += int(entry[part].size)
			}
			return size, nil
		}, parts...)
		cost += max(size, scrubMinimumCost)
		if !errors.Is(err, ErrNotFound) {
			failure = errors.Join(failure, err)
		}
	}
	return cost, failure
}

// findNextBlock returns the lowest stored and unpruned sequence at or above from.
func (s *Store) findNextBlock(from protocol.Sequence) (next protocol.Sequence, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	blocks := s.state.blocks.Subtract(s.pruned)
	index := blocks.findInterval(from)
	if index == len(blocks) {
		return 0, false
	}
	return max(from, blocks[index].first), true
}
