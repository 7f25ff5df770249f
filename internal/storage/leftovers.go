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

// hasSuccessor reports whether the segment after s.newest starts with the votes and last commit of s.state. If an
// unreadable summary leaves that open, it reports the damage to replay.
func (s *Store) hasSuccessor(replay *logReplay) (bool, error) {
	name := getSegmentName(s.newest.segment + 1)
	next, summaryErr := readSummary(s.fileSystem, s.salt, s.newest.segment+1)
	if summaryErr == nil {
		return bytes.Equal(next.computeVoteChecksum(), s.state.computeVoteChecksum()), nil
	}
	if err := ignoreMissing(summaryErr); !isDataLoss(err) {
		return false, err
	}
	found, err := readLabel(s.fileSystem, name, 0)
	if found.segment == 0 || found.salt == s.salt {
		replay.reportDamage("the summary of %s is unreadable: %v", name, summaryErr)
	}
	return false, ignoreDataLoss(err)
}

// resolveLeftovers returns the replay with which the log continues. Leftovers may hold the only copy of their blocks, so
// the log continues from the highest one, as it does without a head, unless it has committed beyond that segment.
func (s *Store) resolveLeftovers(replay *logReplay, backup *backupExtent) (*logReplay, error) {
	isEndDamaged := len(replay.recovery.Damage) > 0
	if err := s.findLeftovers(replay); err != nil || len(replay.leftovers) == 0 {
		return replay, err
	}
	highest, err := findNewestSegmentWithoutHead(s.fileSystem, s.identity)
	if err != nil {
		return nil, err
	}
	later := &Store{fileSystem: s.fileSystem, salt: highest.salt, newest: highest}
	laterReplay, err := later.replayNewestSegment()
	if err != nil || later.state.lastCommitted < s.state.lastCommitted {
		return replay, err
	}
	if !isEndDamaged && highest.segment == s.newest.segment+1 && len(laterReplay.scan.records) == 1 {
		return replay, nil // A lone summary holds no block. An interrupted UndoRollback leaves one, and must be repeated.
	}
	laterReplay.reportLoss("%s leads only to %s, so the log continues from %s", headName, getSegmentName(s.newest.segment), getSegmentName(highest.segment))
	backup.lastSegment, backup.highestSequence = s.newest.segment, s.state.highestSequence
	if highest.salt != s.salt {
		backup.firstSegment = 0 // The directory was emptied after the backup, so none of the backup's files is of use.
	} else if !isEndDamaged {
		backup.history = historyRanges{s.state.blocks, s.state.results}
	}
	s.newest, s.salt, s.state = highest, highest.salt, later.state
	return laterReplay, nil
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
		return false, ignoreDataLoss(err)
	}
	if err := found.checkOwner(s.identity); err != nil {
		return false, err
	}
	state, err := readSummary(s.fileSystem, found.salt, segment)
	if err != nil {
		return false, ignoreDataLoss(err)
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
