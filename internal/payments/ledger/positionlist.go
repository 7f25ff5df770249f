package ledger

import (
	"iter"
	"slices"
	"sort"

	"mirova.example/viewsync/payment"
)

// positionList maps positions to values, in order of position. Removed entries stay until they are the majority, but the
// first entry is never a removed one.
type positionList[T any] struct {
	entries      []positionEntry[T]
	removedCount int
}

type positionEntry[T any] struct {
	sequence  uint64
	index     uint32
	isRemoved bool
	value     T
}

func (e *positionEntry[T]) getPosition() payment.Position {
	return payment.Position{Sequence: e.sequence, Index: e.index}
}

func (l *positionList[T]) getLength() int { return len(l.entries) - l.removedCount }

// appendValue needs a position after every earlier one, or a later sortEntries.
func (l *positionList[T]) appendValue(position payment.Position, value T) {
	l.entries = append(l.entries, positionEntry[T]{sequence: position.Sequence, index: position.Index, value: value})
}

func (l *positionList[T]) sortEntries() {
	slices.SortFunc(l.entries, func(a, b positionEntry[T]) int { return a.getPosition().Compare(b.getPosition()) })
}

// searchPosition returns the index of the first entry that is not before position.
func (l *positionList[T]) searchPosition(position payment.Position) int {
	return sort.Search(len(l.entries), func(index int) bool {
		entry := &l.entries[index]
		return entry.sequence > position.Sequence || entry.sequence == position.Sequence && entry.index >= position.Index
	})
}

func (l *positionList[T]) findEntry(position payment.Position) *positionEntry[T] {
	index := l.searchPosition(position)
	if index == len(l.entries) || l.entries[index].isRemoved || l.entries[index].getPosition() != position {
		return nil
	}
	return &l.entries[index]
}

// findValue returns nil if position has no value. The result is valid until the list changes.
func (l *positionList[T]) findValue(position payment.Position) *T {
	if entry := l.findEntry(position); entry != nil {
		return &entry.value
	}
	return nil
}

// removeValue needs a position that has a value.
func (l *positionList[T]) removeValue(position payment.Position) {
	l.findEntry(position).isRemoved = true
	l.removedCount++
	for len(l.entries) > 0 && l.entries[0].isRemoved {
		l.entries = l.entries[1:]
		l.removedCount--
	}
	if 2*l.removedCount > len(l.entries) {
		l.entries = slices.DeleteFunc(l.entries, func(entry positionEntry[T]) bool { return entry.isRemoved })
		l.removedCount = 0
	}
}

// listValues iterates from position first on. The list must not change meanwhile.
func (l *positionList[T]) listValues(first payment.Position) iter.Seq2[payment.Position, *T] {
	return func(yield func(payment.Position, *T) bool) {
		for index := l.searchPosition(first); index < len(l.entries); index++ {
			entry := &l.entries[index]
			if !entry.isRemoved && !yield(entry.getPosition(), &entry.value) {
				return
			}
		}
	}
}
