package storage

import (
	"math"
	"slices"
	"sort"

	"mirova.example/viewsync/internal/protocol"
)

// interval is the integers from first through last. Both are below the maximum of their type.
type interval[T ~uint64] struct{ first, last T }

// rangeSet is a set of integers, stored as ascending intervals that neither overlap nor touch.
type rangeSet[T ~uint64] []interval[T]

// findInterval returns the index of the first interval that ends at or after value.
func (s rangeSet[T]) findInterval(value T) int {
	return sort.Search(len(s), func(index int) bool { return s[index].last >= value })
}

func (s rangeSet[T]) containsRange(first, last T) bool {
	index := s.findInterval(last)
	return index < len(s) && s[index].first <= first
}

func (s rangeSet[T]) containsValue(value T) bool { return s.containsRange(value, value) }

func (s *rangeSet[T]) addRange(first, last T) {
	start := s.findInterval(max(first, 1) - 1)
	end := start
	for ; end < len(*s) && (*s)[end].first <= last+1; end++ {
		first, last = min(first, (*s)[end].first), max(last, (*s)[end].last)
	}
	*s = slices.Replace(*s, start, end, interval[T]{first, last})
}

func (s *rangeSet[T]) removeRange(first, last T) {
	start := s.findInterval(first)
	end := start
	var remainders []interval[T]
	for ; end < len(*s) && (*s)[end].first <= last; end++ {
		if (*s)[end].first < first {
			remainders = append(remainders, interval[T]{(*s)[end].first, first - 1})
		}
		if (*s)[end].last > last {
			remainders = append(remainders, interval[T]{last + 1, (*s)[end].last})
		}
	}
	*s = slices.Replace(*s, start, end, remainders...)
}

// takeRange removes the lowest run of count consecutive values and returns its start. The set must
// hold such a run.
func (s *rangeSet[T]) takeRange(count T) T {
	index := slices.IndexFunc(*s, func(candidate interval[T]) bool { return candidate.last-candidate.first >= count-1 })
	first := (*s)[index].first
	s.removeRange(first, first+count-1)
	return first
}

// Code implements protocol.Codable.
func (s *rangeSet[T]) Code(c *protocol.Codec) {
	var minimum T
	protocol.ListFunc(c, (*[]interval[T])(s), math.MaxInt32, func(element *interval[T]) {
		protocol.Uint64(c, &element.first)
		protocol.Uint64(c, &element.last)
		if c.IsDecoding() && (element.first < minimum || element.last < element.first || element.last > math.MaxInt64) {
			c.Fail("interval %d..%d is empty, too high or below %d", element.first, element.last, minimum)
		}
		minimum = element.last + 2
	})
}
