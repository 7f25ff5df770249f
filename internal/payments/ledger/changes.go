package ledger

import (
	"math"
	"slices"
	"sort"
)

const (
	// generationSize is the number of balances of a page after whose change a new generation begins.
	generationSize = 64
	// Merging leaves at most keptGenerationCount generations, each a tenth older than the next.
	keptGenerationCount = 128
	ageDivisor          = 10
)

// changeHistory records roughly when each balance of a page last changed, in one byte per account.
type changeHistory struct {
	// generations holds, by offset, the generation of the last write. Generation 0 precedes every write.
	generations []byte
	// lastSequences holds the block of the last write of generations 1 and up.
	lastSequences []uint64
	// remainingCount is the number of balances that the newest generation still takes.
	remainingCount int
}

func (h *changeHistory) recordWrite(offset int, sequence uint64) {
	if h.remainingCount == 0 {
		if len(h.lastSequences) == math.MaxUint8 {
			h.mergeGenerations(sequence)
		}
		h.lastSequences, h.remainingCount = append(h.lastSequences, 0), generationSize
	}
	newest := len(h.lastSequences)
	h.lastSequences[newest-1] = sequence
	// A branch on the previous generation would be unpredictable, and would wait for a cache miss.
	h.remainingCount -= (int(h.generations[offset]^byte(newest)) + math.MaxUint8) >> 8
	h.generations[offset] = byte(newest)
}

// mergeGenerations joins generations of similar age, under the later one's sequence.
func (h *changeHistory) mergeGenerations(sequence uint64) {
	var kept []uint64
	var renumbered [math.MaxUint8 + 1]byte
	for index, last := range slices.Backward(h.lastSequences) {
		if len(kept) == 0 || len(kept) < keptGenerationCount && kept[len(kept)-1]-last > (sequence-last)/ageDivisor {
			kept = append(kept, last)
		}
		renumbered[index+1] = byte(len(kept))
	}
	for index := range h.lastSequences {
		renumbered[index+1] = byte(len(kept)) + 1 - renumbered[index+1]
	}
	for offset, generation := range h.generations {
		h.generations[offset] = renumbered[generation]
	}
	slices.Reverse(kept)
	h.lastSequences = append(h.lastSequences[:0], kept...)
}

// listOffsets returns at least the offsets below count whose last write was after sequence.
func (h *changeHistory) listOffsets(sequence uint64, count int) (offsets []uint32) {
	unchanged := byte(sort.Search(len(h.lastSequences), func(index int) bool { return h.lastSequences[index] > sequence }))
	for offset, generation := range h.generations[:count] {
		if generation > unchanged {
			offsets = append(offsets, uint32(offset))
		}
	}
	return offsets
}
