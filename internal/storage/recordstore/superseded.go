package recordstore

import (
	"cmp"
	"slices"
)

const (
	// A merge looks for superseded values among the entries of a hash that has at least minPrunedEntries.
	minPrunedEntries = 512
	// It stops at maxIrreplaceableCount values without a replacement ID, which every later merge reads again.
	maxIrreplaceableCount = 16
	// maxPrunedEntries bounds the reads for one hash in one merge, since a Sync may be waiting.
	maxPrunedEntries = 1 << 16
)

// replacementClass is shared by the values of one key of which lookups need only the latest.
type replacementClass struct {
	partition Partition
	id        string
}

// removeSuperseded returns the entries of one bucket without those of superseded values, still in order of hash. It
// overwrites entries. See Options.GetReplacementID.
func (m *merger) removeSuperseded(entries []byte) []byte {
	if m.store.options.GetReplacementID == nil || len(entries) < minPrunedEntries*entrySize {
		return entries
	}
	kept := entries[:0]
	for len(entries) > 0 {
		hash, size := decodeEntry(entries).hash, entrySize
		for size < len(entries) && decodeEntry(entries[size:]).hash == hash {
			size += entrySize
		}
		if size < minPrunedEntries*entrySize {
			kept = append(kept, entries[:size]...)
		} else {
			for _, start := range m.selectNeeded(decodeLocations(entries[:size])) {
				kept = appendEntry(kept, entry{hash, start})
			}
		}
		entries = entries[size:]
	}
	return kept
}

func decodeLocations(entries []byte) []location {
	locations := make([]location, 0, len(entries)/entrySize)
	for encoded := range slices.Chunk(entries, entrySize) {
		locations = append(locations, decodeEntry(encoded).location)
	}
	return locations
}

// selectNeeded returns the locations of one hash without those of superseded values. It keeps every location from the
// first that it cannot read, and leaves that error to the lookups and the check of the files.
func (m *merger) selectNeeded(locations []location) (needed []location) {
	slices.SortFunc(locations, func(first, second location) int { return cmp.Compare(second, first) })
	locations = slices.Compact(locations)
	reader := &keyReader{store: m.store}
	defer reader.closeSegment()
	hasLaterValue := map[replacementClass]bool{}
	irreplaceableCount := 0
	for index, start := range locations {
		if start.getPartition().isDropped(m.cutoff) {
			continue
		}
		value, err := reader.readValue(start)
		if err != nil || index >= maxPrunedEntries || irreplaceableCount == maxIrreplaceableCount {
			return append(needed, locations[index:]...)
		}
		class := replacementClass{start.getPartition(), m.store.options.GetReplacementID(value)}
		if class.id == "" {
			irreplaceableCount++
		} else if hasLaterValue[class] {
			continue
		}
		hasLaterValue[class] = true
		needed = append(needed, start)
	}
	return needed
}
