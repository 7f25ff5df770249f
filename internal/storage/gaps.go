package storage

import "mirova.example/viewsync/internal/protocol"

// FindGap returns the highest run of sequences in 1..through that each lack their block or its
// results. Pruned history is no gap. It does I/O only if there is a gap, to see whether another process
// has pruned it.
func (s *Store) FindGap(through protocol.Sequence) (first, last protocol.Sequence, found bool) {
	if first, last, found = s.findKnownGap(through); found && s.LoadPruneMark() == nil {
		return s.findKnownGap(through)
	}
	return first, last, found
}

func (s *Store) findKnownGap(through protocol.Sequence) (first, last protocol.Sequence, found bool) {
	gaps := s.ListGaps(through)
	return gaps.FindRun(gaps.Max())
}

// ListGaps returns the sequences in 1..through that are neither stored nor pruned. It does no I/O.
func (s *Store) ListGaps(through protocol.Sequence) Ranges {
	return NewRange(1, through).Subtract(s.ListStoredRanges()).Subtract(s.ListPrunedRanges())
}
