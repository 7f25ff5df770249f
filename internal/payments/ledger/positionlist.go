package ledger

import (
	"iter"
	"sort"

	"mirova.example/viewsync/payment"
)

// positionList maps positions to values, in order of position. Removed entries stay until they are the majority, but the
// first entry is never a removed one. The keys have a slice of their own, so that a search reads few cache lines.
type positionList[T any] struct {
	keys         []positionKey
	values       []T
	removedCount int
	// foundIndex is the result of the latest search, which the removal of the same position need not repeat.
	foundIndex int
}

type positionKey struct {
	sequence  uint64
	index     uint32
	isRemoved bool
}

func (k *positionKey) getPosition() payment.Position {
	return payment.Position{Sequence: k.sequence, Index: k.index}
}

func (k *positionKey) precedes(position payment.Position) bool {
	return k.sequence < position.Sequence || k.sequence == position.Sequence && k.index < position.Index
}

func (l *positionList[T]) getLength() int { return len(l.keys) - l.removedCount }

// appendValue needs a position after every earlier one, or a later sort.Sort of the list.
func (l *positionList[T]) appendValue(position payment.Position, value T) {
	l.keys = append(l.keys, positionKey{sequence: position.Sequence, index: position.Index})
	l.values = append(l.values, value)
}

// Len implements sort.Interface.
func (l *positionList[T]) Len() int { return len(l.keys) }

// Less implements sort.Interface.
func (l *positionList[T]) Less(first, second int) bool {
	return l.keys[first].precedes(l.keys[second].getPosition())
}

// Swap implements sort.Interface.
func (l *positionList[T]) Swap(first, second int) {
	l.keys[first], l.keys[second] = l.keys[second], l.keys[first]
	l.values[first], l.values[second] = l.values[second], l.values[first]
}

// searchPosition returns the index of the first entry that is not before position.
func (l *positionList[T]) searchPosition(position payment.Position) int {
	if l.foundIndex < len(l.keys) && l.keys[l.foundIndex].getPosition() == position {
		return l.foundIndex
	}
	l.foundIndex = sort.Search(len(l.keys), func(index int) bool { return !l.keys[index].precedes(position) })
	return l.foundIndex
}

// findValue returns nil if position has no value. The result is valid until the list changes.
func (l *positionList[T]) findValue(position payment.Position) *T {
	index := l.searchPosition(position)
	if index == len(l.keys) || l.keys[index] != (positionKey{sequence: position.Sequence, index: position.Index}) {
		return nil
	}
	return &l.values[index]
}

// removeValue needs a position that has a value.
func (l *positionList[T]) removeValue(position payment.Position) {
	l.keys[l.searchPosition(position)].isRemoved = true
	l.removedCount++
	for len(l.keys) > 0 && l.keys[0].isRemoved {
		l.keys = l.keys[1:]
		l.values = l.values[1:]
		l.removedCount--
	}
	if 2*l.removedCount <= len(l.keys) {
		return
	}
	remaining := positionList[T]{keys: l.keys[:0], values: l.values[:0]}
	for position, value := range l.listValues(payment.Position{}) {
		remaining.appendValue(position, *value)
	}
	*l = remaining
}

// listValues iterates from position first on. The list must not change meanwhile.
func (l *positionList[T]) listValues(first payment.Position) iter.Seq2[payment.Position, *T] {
	return func(yield func(payment.Position, *T) bool) {
		for index := l.searchPosition(first); index < len(l.keys); index++ {
			key := &l.keys[index]
			if !key.isRemoved && !yield(key.getPosition(), &l.values[index]) {
				return
			}
		}
	}
}
