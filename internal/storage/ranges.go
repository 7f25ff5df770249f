package storage

import (
	"iter"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// Ranges is a set of sequences. The zero value is empty. Its exported methods never modify a set.
type Ranges = rangeSet[protocol.Sequence]

// NewRange returns the set of the sequences first through last, which is empty if first exceeds last.
func NewRange(first, last protocol.Sequence) Ranges {
	if first > last {
		return nil
	}
	return Ranges{{first, last}}
}

// All iterates over the first and last value of each run, in ascending order.
func (s rangeSet[T]) All() iter.Seq2[T, T] {
	return func(yield func(first, last T) bool) {
		for _, run := range s {
			if !yield(run.first, run.last) {
				return
			}
		}
	}
}

// Contains reports whether the set holds value.
func (s rangeSet[T]) Contains(value T) bool { return s.containsValue(value) }

// FindRun returns the run that holds value.
func (s rangeSet[T]) FindRun(value T) (first, last T, found bool) {
	if !s.containsValue(value) {
		return 0, 0, false
	}
	run := s[s.findInterval(value)]
	return run.first, run.last, true
}

// Min returns the lowest value, or 0 if the set is empty.
func (s rangeSet[T]) Min() T {
	if len(s) == 0 {
		return 0
	}
	return s[0].first
}

// Max returns the highest value, or 0 if the set is empty.
func (s rangeSet[T]) Max() T {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].last
}

// Count returns the number of values.
func (s rangeSet[T]) Count() (count uint64) {
	for _, run := range s {
		count += uint64(run.last-run.first) + 1
	}
	return count
}

// Union returns the values that are in s or in other.
func (s rangeSet[T]) Union(other rangeSet[T]) rangeSet[T] {
	result := slices.Clone(s)
	for _, run := range other {
		result.addRange(run.first, run.last)
	}
	return result
}

// Subtract returns the values of s that are not in other.
func (s rangeSet[T]) Subtract(other rangeSet[T]) rangeSet[T] {
	result := slices.Clone(s)
	for _, run := range other {
		result.removeRange(run.first, run.last)
	}
	return result
}

// Intersect returns the values that are in both s and other.
func (s rangeSet[T]) Intersect(other rangeSet[T]) rangeSet[T] { return s.Subtract(s.Subtract(other)) }

// ListStoredRanges returns the sequences whose block and results the log holds. It does no I/O.
func (s *Store) ListStoredRanges() Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.state.blocks.Intersect(s.state.results).Subtract(s.pruned)
}

// ListPrunedRanges returns the sequences that the log has given up. It does no I/O.
func (s *Store) ListPrunedRanges() Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pruned
}
