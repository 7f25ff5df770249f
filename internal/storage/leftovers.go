package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

// A leftover is a segment above the newest one that does not continue the log. Copying a backup over a data
// directory leaves the segments that were written after the backup. They have this store's label and salt, so only
// their content tells them from successors.

// readSummaryIfValid is readSummary for a segment that may be missing or invalid. A read error proves neither.
func readSummaryIfValid(fileSystem FileSystem, salt, segment uint32) (state logState, isValid bool, err error) {
	state, err = readSummary(fileSystem, salt, segment)
	if isProvenDamage(err) {
		return state, false, nil
	}
	return state, err == nil, err
}

// hasSuccessor reports whether the segment after s.newest starts with the votes and last commit of s.state.
func (s *Store) hasSuccessor() (bool, error) {
	next, isValid, err := readSummaryIfValid(s.fileSystem, s.salt, s.newest.segment+1)
	return isValid && bytes.Equal(next.computeVoteChecksum(), s.state.computeVoteChecksum()), err
}

// findLeftovers sets replay.leftovers. Unless the log has committed beyond all of them, it has been rolled back.
func (s *Store) findLeftovers(replay *logReplay) error {
	err := s.fileSystem.ListPages(logDirectory, func(names []string) {
		for _, number := range parseFileNumbers(names, segmentSuffix) {
			if number > uint64(s.newest.segment) && number <= math.MaxUint32 {
				replay.leftovers = append(replay.leftovers, uint32(number))
			}
		}
	})
	if err != nil {
		return ignoreMissing(err)
	}
	slices.Sort(replay.leftovers)
	for index, segment := range replay.leftovers {
		if index+1 < len(replay.leftovers) && replay.leftovers[index+1] == segment+1 {
			continue
		}
		if isSuperseded, err := s.isSuperseded(segment); err != nil {
			return fmt.Errorf("%s: %w", getSegmentName(segment), err)
		} else if !isSuperseded {
			replay.reportLoss("%s does not continue the log, so an older copy has replaced a part of the directory", getSegmentName(segment))
		}
	}
	return nil
}

// isSuperseded reports whether the log has committed a later sequence than the leftover segment.
func (s *Store) isSuperseded(segment uint32) (bool, error) {
	// The salt differs if the directory was emptied after the backup.
	found, err := readLabel(s.fileSystem, getSegmentName(segment), 0)
	if err != nil || found.segment == 0 {
		return false, err
	}
	if err := found.checkOwner(s.identity); err != nil {
		return false, err
	}
	state, isValid, err := readSummaryIfValid(s.fileSystem, found.salt, segment)
	if !isValid {
		return false, err
	}
	replay := &logReplay{state: &state, recovery: &Recovery{}}
	if replay.data, err = readFile(s.fileSystem, getSegmentName(segment)); err != nil {
		return false, err
	}
	replay.replaySegment(found.salt, segment)
	return state.lastCommitted < s.state.lastCommitted, nil
}

// removeLeftovers runs once the newest summary durably records the loss that the leftovers prove.
func (s *Store) removeLeftovers(leftovers []uint32) error {
	if len(leftovers) == 0 {
		return nil
	}
	for _, segment := range leftovers {
		if segment <= s.newest.segment {
			continue // The repair has replaced it.
		}
		if err := removeFile(s.fileSystem, getSegmentName(segment)); err != nil {
			return err
		}
	}
	return s.fileSystem.SyncDirectory(logDirectory)
}
