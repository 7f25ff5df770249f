package ledger

import (
	"math"
	"slices"
	"sort"
)

const (
	// generationSize is the number of balances of a page after whose change a new generation begins.
	generationSize = 64
	// Merging leaves about keptGenerationCount generations at most, each a tenth older than the next.
	keptGenerationCount = 128
	ageDivisor          = 10
)

// changeHistory records roughly when each balance of a page last changed. Each balance has one byte for the generation of
// its last write. Generation 0 precedes every write.
type changeHistory struct {
	// lastSequences holds the block of the last write of generations 1 and up.
	lastSequences []uint64
	// remainingCount is the number of balances that the newest generation still takes.
	remainingCount int
	// A balance whose generation is above viewGeneration has been written since the page's latest view was opened.
	viewGeneration byte
}

func (h *changeHistory) markView() { h.viewGeneration = byte(len(h.lastSequences)) }

// beginGeneration must precede recordWrite if remainingCount is 0. lines are those of the page.
func (h *changeHistory) beginGeneration(lines []balanceLine, sequence uint64) {
	if len(h.lastSequences) == math.MaxUint8 {
		h.mergeGenerations(lines, sequence)
	}
	h.lastSequences = append(h.lastSequences, 0)
	h.remainingCount = generationSize
}

// recordWrite updates the generation of a balance. preserveCount is 1 if the write may be its first since the latest view was
// opened, and otherwise 0. That holds for all writes of viewGeneration itself, so each of them counts toward its end.
func (h *changeHistory) recordWrite(generation *byte, sequence uint64) (preserveCount int) {
	previous := *generation
	newest := byte(len(h.lastSequences))
	*generation = newest
	h.lastSequences[newest-1] = sequence
	// A branch on the previous generation would be unpredictable.
	preserveCount = countIfAtMost(previous, h.viewGeneration)
	h.remainingCount -= preserveCount | countIfAtMost(previous, newest-1)
	return preserveCount
}

// countIfAtMost returns 1 if value is at most limit, and otherwise 0.
func countIfAtMost(value, limit byte) int { return int((uint32(value) - uint32(limit) - 1) >> 31) }

// mergeGenerations joins generations of similar age, under the later one's sequence. It joins none across viewGeneration.
func (h *changeHistory) mergeGenerations(lines []balanceLine, sequence uint64) {
	var kept []uint64
	var renumbered [math.MaxUint8 + 1]byte
	for index, last := range slices.Backward(h.lastSequences) {
		isBoundary := len(kept) == 0 || index+1 == int(h.viewGeneration)
		if isBoundary || len(kept) < keptGenerationCount && kept[len(kept)-1]-last > (sequence-last)/ageDivisor {
			kept = append(kept, last)
		}
		renumbered[index+1] = byte(len(kept))
	}
	for index := range h.lastSequences {
		renumbered[index+1] = byte(len(kept)) + 1 - renumbered[index+1]
	}
	for index := range lines {
		g := &lines[index].generations
		g[0], g[1], g[2], g[3] = renumbered[g[0]], renumbered[g[1]], renumbered[g[2]], renumbered[g[3]]
		g[4], g[5], g[6] = renumbered[g[4]], renumbered[g[5]], renumbered[g[6]]
	}
	h.viewGeneration = renumbered[h.viewGeneration]
	slices.Reverse(kept)
	h.lastSequences = append(h.lastSequences[:0], kept...)
}

// listOffsets returns at least the offsets below count whose last write was after sequence.
func (h *changeHistory) listOffsets(lines []balanceLine, sequence uint64, count int) (offsets []uint32) {
	unchanged := byte(sort.Search(len(h.lastSequences), func(index int) bool { return h.lastSequences[index] > sequence }))
	for lineIndex := range countPages(count, balancesPerLine) {
		for index, generation := range &lines[lineIndex].generations {
			if offset := lineIndex*balancesPerLine + index; generation > unchanged && offset < count {
				offsets = append(offsets, uint32(offset))
			}
		}
	}
	return offsets
}
