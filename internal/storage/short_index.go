package storage

import (
	"maps"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// A short index file ends before the entry of a stored block. A copy of a backup leaves one beside the current head if
// it is interrupted after the index.

// reindexShortFiles adds the locations that short index files lack to s.state.unindexed.
func (s *Store) reindexShortFiles(replay *logReplay) error {
	missing, err := s.listBlocksBeyondIndexFiles()
	if err != nil || len(missing) == 0 {
		return err
	}
	segment, err := s.findLastSummaryWithout(missing)
	if err != nil {
		return err
	}
	replay.hasShortIndexFile = true
	replay.reportDamage("%s ends before the entry of block %d", getIndexName(missing.Min()), missing.Min())
	return s.reindexSegments(backupExtent{
		firstSegment: segment, lastSegment: segment, highestSequence: missing.Max(),
		history: historyRanges{s.state.blocks.Subtract(missing), s.state.results.Subtract(missing)},
	})
}

// listBlocksBeyondIndexFiles returns the unpruned blocks whose entry is after the end of its file, and not in memory.
func (s *Store) listBlocksBeyondIndexFiles() (Ranges, error) {
	firstSequences, err := listNumberedFiles(s.fileSystem, indexDirectory, indexSuffix)
	if err != nil {
		return nil, err
	}
	var missing Ranges
	for _, number := range firstSequences {
		first := protocol.Sequence(number)
		switch count, err := s.countIndexEntries(first); {
		case isDataLoss(err): // Later reads decide what is a gap.
		case err != nil:
			return nil, err
		case count < indexFileEntries:
			missing.addRange(first+protocol.Sequence(count), first+indexFileEntries-1)
		}
	}
	var located Ranges
	for _, sequence := range slices.Sorted(maps.Keys(s.state.unindexed)) {
		if s.state.unindexed[sequence][partHeader].segment != 0 {
			located.addRange(sequence, sequence)
		}
	}
	return missing.Intersect(s.state.blocks).Subtract(s.pruned).Subtract(located), nil
}

// countIndexEntries returns the number of entries that fit in the size of the index file of sequence.
func (s *Store) countIndexEntries(sequence protocol.Sequence) (int64, error) {
	file, err := s.fileSystem.OpenReader(getIndexName(sequence))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := file.Size()
	return size / int64(indexEntrySize), err
}

// findLastSummaryWithout returns the last segment whose summary lists none of blocks, or 0.
func (s *Store) findLastSummaryWithout(blocks Ranges) (uint32, error) {
	numbers, err := listNumberedFiles(s.fileSystem, logDirectory, segmentSuffix)
	if err != nil {
		return 0, err
	}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number > uint64(s.newest.segment) })
	for _, number := range slices.Backward(numbers) {
		switch summary, err := readSummary(s.fileSystem, s.salt, uint32(number)); {
		case isDataLoss(err):
		case err != nil:
			return 0, err
		case len(summary.blocks.Intersect(blocks)) == 0:
			return uint32(number), nil
		}
	}
	return 0, nil
}

// updateFileAtomically is updateFile on a copy, which then replaces the file. A file with an unreadable disk block is
// updated in place, because a later read of that block may succeed.
func updateFileAtomically(fileSystem FileSystem, name string, update func(File) error) error {
	data, unreadableCount, err := salvageFile(fileSystem, name)
	if err != nil {
		return err
	}
	if unreadableCount > 0 {
		return updateFile(fileSystem, name, update)
	}
	return CreateAtomically(fileSystem, name+temporarySuffix, name, func(file File) error {
		if _, err := file.WriteAt(data, 0); err != nil {
			return err
		}
		return update(file)
	}, fileSystem.Rename)
}
