package recordstore

import (
	"cmp"
	"math/bits"
	"slices"
)

const memoryBucketBits = 16

// memoryTable holds the index entries that are in no run. It is a chained hash table.
type memoryTable struct {
	entries []entry
	// previous links each entry to the one before it in its bucket, and newest holds the last entry of each
	// bucket. Both hold an index plus 1.
	previous []int32
	newest   [1 << memoryBucketBits]int32
}

func (t *memoryTable) addEntries(entries []entry) {
	for _, e := range entries {
		newest := &t.newest[e.hash>>(64-memoryBucketBits)]
		t.entries, t.previous = append(t.entries, e), append(t.previous, *newest)
		*newest = int32(len(t.entries))
	}
}

// removeEntries empties t. It keeps the capacity unless most of that was unused.
func (t *memoryTable) removeEntries() {
	const maxCapacityRatio = 4
	if cap(t.entries) > maxCapacityRatio*len(t.entries) {
		t.entries = nil
		t.previous = nil
	}
	t.entries = t.entries[:0]
	t.previous = t.previous[:0]
	clear(t.newest[:])
}

func (t *memoryTable) appendLocations(locations []location, hash uint64) []location {
	for number := t.newest[hash>>(64-memoryBucketBits)]; number > 0; number = t.previous[number-1] {
		if e := t.entries[number-1]; e.hash == hash {
			locations = append(locations, e.location)
		}
	}
	return locations
}

// markProbes sets mayBeRecent of the probes whose hash t has.
func (t *memoryTable) markProbes(probes []probe) {
	for index := range probes {
		current := &probes[index]
		for number := t.newest[current.hash>>(64-memoryBucketBits)]; number > 0 && !current.mayBeRecent; number = t.previous[number-1] {
			current.mayBeRecent = t.entries[number-1].hash == current.hash
		}
	}
}

// newSortedCursor distributes the entries by their leading bits, about two to a group. Following the chains instead would wait
// for a cache miss at each entry.
func (t *memoryTable) newSortedCursor() *cursor {
	groupBits := max(bits.Len(uint(len(t.entries)))-1, 0)
	// starts first holds the end of each group.
	starts := make([]int32, 1<<groupBits+1)
	for _, e := range t.entries {
		starts[e.hash>>(64-groupBits)]++
	}
	for group := range starts[1:] {
		starts[group+1] += starts[group]
	}
	sorted := make([]entry, len(t.entries))
	for _, e := range t.entries {
		start := &starts[e.hash>>(64-groupBits)]
		*start--
		sorted[*start] = e
	}
	encoded := make([]byte, 0, len(sorted)*entrySize)
	for group := range starts[1:] {
		entries := sorted[starts[group]:starts[group+1]]
		if len(entries) > 1 {
			slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
		}
		for _, e := range entries {
			encoded = appendEntry(encoded, e)
		}
	}
	return &cursor{entries: encoded}
}
