package storage

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
)

// A head that names an earlier segment than the newest may come from a backup. That backup's index files then lack
// the locations of later records, and its last segment has replaced a longer one.

// backupExtent describes the files that a copy of a backup may have replaced.
type backupExtent struct {
	// firstSegment is the first segment that the index may not cover, and lastSegment the last that may be overwritten.
	firstSegment, lastSegment uint32
	// highestSequence is a lower bound on the highest sequence of the backup.
	highestSequence protocol.Sequence
	// history is what the backup's log lists, if its end is intact. The newer log may have lost some of it.
	history historyRanges
}

// historyRanges holds the sequences of a set of blocks and of a set of results.
type historyRanges struct{ blocks, results Ranges }

// addDifference adds the sequences that after lists and before does not.
func (h *historyRanges) addDifference(after, before *logState) {
	h.blocks = h.blocks.Union(after.blocks.Subtract(before.blocks))
	h.results = h.results.Union(after.results.Subtract(before.results))
}

// indexScan is the result of scanSegments.
type indexScan struct {
	// expected holds what the summaries attribute to scanned or missing segments.
	expected historyRanges
	// located holds the blocks, results and locations that the scanned segments have.
	located      logState
	hasReadError bool
}

// reindexSegments adds the locations that the index files may lack to s.state.unindexed, and turns overwritten history
// into gaps.
func (s *Store) reindexSegments(backup backupExtent) error {
	scan, err := s.scanSegments(backup)
	if err == nil && scan.hasReadError {
		// No later start scans these segments, so a second read rules out a transient error.
		scan, err = s.scanSegments(backup)
	}
	if err != nil {
		return err
	}
	if scan.hasReadError {
		scan.expected = historyRanges{} // Later reads decide what is a gap.
	}
	s.state.blocks = s.state.blocks.Subtract(scan.expected.blocks).Union(scan.located.blocks).Union(backup.history.blocks)
	s.state.results = s.state.results.Subtract(scan.expected.results).Union(scan.located.results).Union(backup.history.results)
	s.state.unindexed = scan.located.unindexed
	return nil
}

// scanSegments reads the summaries from backup.firstSegment on. It reads the records only of segments that may be
// overwritten, that hold sequences of the backup's index files, or whose summary or next summary is unreadable.
func (s *Store) scanSegments(backup backupExtent) (*indexScan, error) {
	numbers, err := listNumberedFiles(s.fileSystem, logDirectory, segmentSuffix)
	if err != nil {
		return nil, err
	}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool {
		return number < uint64(backup.firstSegment) || number >= uint64(s.newest.segment)
	})
	numbers = append(numbers, uint64(s.newest.segment))

	scan := &indexScan{}
	summary, err := s.readOptionalSummary(scan, uint32(numbers[0]))
	if err != nil {
		return nil, err
	}
	// previous is the latest readable summary, and pending holds the uncommitted blocks at the start of the segment.
	var previous *logState
	var pending []pendingBlock
	var replacedSequences Ranges
	if backup.firstSegment == 0 {
		previous = &logState{}
	}
	for index, number := range numbers[:len(numbers)-1] {
		segment := uint32(number)
		next, err := s.readOptionalSummary(scan, uint32(numbers[index+1]))
		if err != nil {
			return nil, err
		}
		if summary != nil {
			if index == 0 && previous != nil {
				scan.expected.addDifference(summary, previous)
			}
			previous, pending = summary, summary.pending
		}
		if next != nil && replacedSequences == nil {
			replacedSequences = NewRange(1, max(backup.highestSequence, next.highestSequence)|(indexFileEntries-1))
		}
		var added historyRanges
		if next != nil && previous != nil {
			added.addDifference(next, previous)
		}
		isIndexed := summary != nil && next != nil && numbers[index+1] == number+1 && segment > backup.lastSegment &&
			len(added.blocks.Union(added.results).Intersect(replacedSequences)) == 0
		if summary = next; isIndexed {
			continue
		}
		scan.expected = historyRanges{scan.expected.blocks.Union(added.blocks), scan.expected.results.Union(added.results)}
		if pending, err = s.scanRecords(scan, segment, pending); err != nil {
			return nil, err
		}
	}
	if summary != nil {
		scan.expected.addDifference(&s.state, summary)
	}
	return scan, s.addLocations(&scan.located, s.state.unindexed, s.newest.segment)
}

// readOptionalSummary returns nil if the summary of segment is unreadable.
func (s *Store) readOptionalSummary(scan *indexScan, segment uint32) (*logState, error) {
	summary, err := readSummary(s.fileSystem, s.salt, segment)
	if err != nil {
		scan.hasReadError = scan.hasReadError || errors.Is(err, syscall.EIO)
		return nil, ignoreDataLoss(err)
	}
	return &summary, nil
}

// scanRecords adds the history of segment to scan.located. It takes the uncommitted blocks at the start of the
// segment, and returns those at its end.
func (s *Store) scanRecords(scan *indexScan, segment uint32, pending []pendingBlock) ([]pendingBlock, error) {
	data, unreadableCount, err := salvageFile(s.fileSystem, getSegmentName(segment))
	if err != nil {
		return nil, err
	}
	scan.hasReadError = scan.hasReadError || unreadableCount > 0
	replay := &logReplay{state: &logState{pending: slices.Clone(pending)}, recovery: &Recovery{}, data: data}
	replay.replaySegment(s.salt, segment)
	return replay.state.pending, s.addLocations(&scan.located, replay.state.unindexed, segment)
}

// addLocations adds the entries that the replay of a segment has produced to located. A block that was appended in an
// earlier segment is left out if its records are no longer there.
func (s *Store) addLocations(located *logState, entries map[protocol.Sequence]indexEntry, segment uint32) error {
	for _, sequence := range slices.Sorted(maps.Keys(entries)) {
		entry := entries[sequence]
		if header := entry[partHeader]; header.segment != 0 && header.segment != segment {
			switch _, _, err := s.readEncodedBlock(sequence, header, entry[partBatches]); {
			case errors.Is(err, syscall.EIO):
			case isDataLoss(err):
				entry[partHeader], entry[partBatches] = location{}, location{}
			case err != nil:
				return err
			}
		}
		for part, at := range entry {
			if at.segment != 0 {
				located.setLocation(sequence, historyPart(part), at)
			}
		}
		if entry[partHeader].segment != 0 {
			located.blocks.addRange(sequence, sequence)
		}
		if entry[partResults].segment != 0 {
			located.results.addRange(sequence, sequence)
		}
	}
	return nil
}
