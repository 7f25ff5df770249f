package storage

import "mirova.example/viewsync/internal/protocol"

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
		for _, parts := range [][]historyPart{{partHeader, partBatches}, {partResults}} {
			// readHistory records damage. Any other error is transient, and the next pass retries.
			size, _ := readHistory(s, next, func(entry indexEntry) (size int, err error) {
				for _, part := range parts {
					if _, err := s.readPart(next, part, entry[part]); err != nil {
						return 0, err
					}
					size += int(entry[part].size)
				}
				return size, nil
			}, parts...)
			byteLimit -= max(size, scrubMinimumCost)
		}
	}
	return next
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
