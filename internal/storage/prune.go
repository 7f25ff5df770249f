package storage

import (
	"encoding/binary"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// pruneMarkName holds the highest pruned sequence and a checksum. It is apart from the log so that
// another process can prune while the replica runs. If it is lost, pruned history becomes a gap.
const pruneMarkName = "pruned"

func (s *Store) loadPruneMark() error {
	data, err := readFile(s.fileSystem, pruneMarkName)
	if content, isValid := CutChecksum(0, data); isValid && len(content) == 8 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.prunedThrough = max(s.prunedThrough, protocol.Sequence(binary.BigEndian.Uint64(content)))
	}
	return err
}

// PrunedThrough returns the highest pruned sequence, or 0.
func (s *Store) PrunedThrough() protocol.Sequence {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.prunedThrough
}

// PruneLimit returns the highest sequence that Prune accepts: the one before the oldest snapshot, since
// a restart replays the log after a snapshot.
func (s *Store) PruneLimit() protocol.Sequence {
	manifests := s.snapshots.ListManifests()
	if len(manifests) == 0 {
		return 0
	}
	return max(manifests[len(manifests)-1].Block.Sequence, 1) - 1
}

// Prune gives up the history through a sequence and deletes the files that hold nothing newer. It
// returns the number of segments deleted. It works on a read-only store too, beside a running
// replica, because it deletes only files that the replica no longer writes. After a crash, call it again.
func (s *Store) Prune(through protocol.Sequence) (segmentCount int, err error) {
	if through > s.PrunedThrough() {
		if limit := s.PruneLimit(); through > limit {
			return 0, fmt.Errorf("cannot prune through sequence %d: a restart needs the log after sequence %d", through, limit)
		}
		mark := AppendChecksum(0, binary.BigEndian.AppendUint64(nil, uint64(through)))
		if err := replaceFile(s.fileSystem, pruneMarkName, mark, 0); err != nil {
			return 0, err
		}
		if err := s.loadPruneMark(); err != nil {
			return 0, err
		}
	}
	if segmentCount, err = s.removePrunedSegments(); err != nil {
		return segmentCount, err
	}
	return segmentCount, s.removePrunedIndexFiles()
}

func (s *Store) removePrunedSegments() (segmentCount int, err error) {
	segments, err := listNumberedFiles(s.fileSystem, logDirectory, segmentSuffix)
	if err != nil {
		return 0, err
	}
	s.mutex.RLock()
	removableThrough := min(s.prunedThrough, s.state.lastCommitted) // Recovery reads uncommitted blocks.
	s.mutex.RUnlock()
	// The two newest segments stay, so that recovery has a second summary.
	for index := 1; index < len(segments)-1; index++ {
		summary, err := readSummary(s.fileSystem, s.salt, uint32(segments[index]))
		if isDataLoss(err) {
			continue
		}
		if err != nil {
			return segmentCount, err
		}
		if summary.highestSequence > removableThrough {
			break
		}
		for ; segmentCount < index; segmentCount++ {
			if err := removeFile(s.fileSystem, getSegmentName(uint32(segments[segmentCount]))); err != nil {
				return segmentCount, err
			}
		}
	}
	return segmentCount, s.fileSystem.SyncDirectory(logDirectory)
}

func (s *Store) removePrunedIndexFiles() error {
	firstSequences, err := listNumberedFiles(s.fileSystem, indexDirectory, indexSuffix)
	for _, first := range firstSequences {
		if err == nil && protocol.Sequence(first+indexFileEntries-1) <= s.PrunedThrough() {
			err = removeFile(s.fileSystem, getIndexName(protocol.Sequence(first)))
		}
	}
	return err
}
