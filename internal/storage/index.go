package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// historyPart is one of the records that a committed sequence has.
type historyPart int

const (
	partHeader historyPart = iota
	partBatches
	partResults
	partCertificate
	partCount
)

// indexEntry holds the location of each historyPart.
type indexEntry [partCount]location

// An index file is an array of entries for consecutive sequences. Each location is followed by a
// checksum that is seeded with the salt, sequence and part; an absent one is all zeros. The index is
// written only when a segment is complete and durable, so it never refers to data that a crash can lose.
const (
	indexSlotSize    = 12 + checksumSize
	indexEntrySize   = indexSlotSize * int(partCount)
	indexFileEntries = 1 << 16
	indexSuffix      = ".index"
)

// getIndexName returns the name of the file that holds the entry of sequence: its first sequence.
func getIndexName(sequence protocol.Sequence) string {
	return fmt.Sprintf("%s/%020d%s", indexDirectory, sequence-sequence%indexFileEntries, indexSuffix)
}

func getIndexOffset(sequence protocol.Sequence) int64 {
	return int64(sequence%indexFileEntries) * int64(indexEntrySize)
}

func getSlotSeed(salt uint32, sequence protocol.Sequence, part historyPart) uint32 {
	return salt ^ (uint32(sequence)*uint32(partCount) + uint32(part))
}

// decodeIndexSlot returns the location of a part in an encoded entry: zero if absent or, with
// ErrDamaged, if invalid.
func decodeIndexSlot(entry []byte, salt uint32, sequence protocol.Sequence, part historyPart) (location, error) {
	slot := entry[int(part)*indexSlotSize:][:indexSlotSize]
	if binary.BigEndian.Uint64(slot) == 0 {
		return location{}, nil
	}
	var decoded location
	content, isValid := CutChecksum(getSlotSeed(salt, sequence, part), slot)
	if !isValid || protocol.Decode(content, &decoded) != nil {
		return location{}, fmt.Errorf("%w: invalid entry in %s", ErrDamaged, getIndexName(sequence))
	}
	return decoded, nil
}

// writeIndex durably merges entries into the index files.
func writeIndex(fileSystem FileSystem, salt uint32, entries map[protocol.Sequence]indexEntry) error {
	return mergeIndexEntries(fileSystem, salt, entries, updateFile)
}

// mergeIndexEntries is writeIndex, and changes each file through update, in ascending order.
func mergeIndexEntries(fileSystem FileSystem, salt uint32, entries map[protocol.Sequence]indexEntry, update func(FileSystem, string, func(File) error) error) error {
	hasNewFile := false
	for sequences := slices.Sorted(maps.Keys(entries)); len(sequences) > 0; {
		nextFileStart := (sequences[0]/indexFileEntries + 1) * indexFileEntries
		count, _ := slices.BinarySearch(sequences, nextFileStart)
		var runs rangeSet[protocol.Sequence]
		for _, sequence := range sequences[:count] {
			runs.addRange(sequence, sequence)
		}
		err := update(fileSystem, getIndexName(sequences[0]), func(file File) error {
			size, err := file.Size()
			if err != nil {
				return err
			}
			hasNewFile = hasNewFile || size == 0
			for _, run := range runs {
				if err := mergeIndexRun(file, salt, run, entries); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		sequences = sequences[count:]
	}
	if hasNewFile {
		return fileSystem.SyncDirectory(indexDirectory)
	}
	return nil
}

func mergeIndexRun(file File, salt uint32, run interval[protocol.Sequence], entries map[protocol.Sequence]indexEntry) error {
	data := make([]byte, int(run.last-run.first+1)*indexEntrySize)
	if _, err := readSalvaging(file, data, getIndexOffset(run.first)); err != nil {
		return err
	}
	for sequence := run.first; sequence <= run.last; sequence++ {
		entry := entries[sequence]
		for part := range partCount {
			if entry[part].segment != 0 {
				// Both appends fill the slot in place.
				slot := data[int(sequence-run.first)*indexEntrySize+int(part)*indexSlotSize:][:0]
				AppendChecksum(getSlotSeed(salt, sequence, part), protocol.Append(slot, &entry[part]))
			}
		}
	}
	return overwriteRange(file, data, getIndexOffset(run.first))
}
