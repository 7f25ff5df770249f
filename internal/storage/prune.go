package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
)

// pruneMarkName holds the pruned Ranges and a checksum. In format 1 it holds the highest pruned sequence
// instead, in 8 bytes, which is the size of no encoded Ranges. It is apart from the log so that another
// process can prune while the replica runs. If it is lost or damaged, pruned history becomes a gap.
const pruneMarkName = "pruned"

// IsDiskFull reports whether err means that the file system or the user's quota has no space left.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// LoadPruneMark learns what another process has pruned.
func (s *Store) LoadPruneMark() error {
	data, err := readFile(s.fileSystem, pruneMarkName)
	content, isValid := CutChecksum(0, data)
	if err != nil || !isValid {
		return err
	}
	var marked Ranges
	if len(content) == 8 {
		s.addPrunedRanges(NewRange(1, protocol.Sequence(binary.BigEndian.Uint64(content))))
	} else if protocol.Decode(content, &marked) == nil {
		s.addPrunedRanges(marked)
	}
	return nil
}

func (s *Store) addPrunedRanges(ranges Ranges) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pruned = s.pruned.Union(ranges)
}

// PrunedThrough returns the highest sequence up to which everything is pruned, or 0.
func (s *Store) PrunedThrough() protocol.Sequence {
	_, last, _ := s.ListPrunedRanges().FindRun(1)
	return last
}

// An older snapshot is the fallback for a damaged one, but beyond these distances a transfer is cheaper than
// keeping the log between them. After a backfill, the older snapshot may be that of genesis.
const (
	maxFallbackBytes  = 128 << 20
	maxFallbackBlocks = 1 << 14
)

// PruneLimit returns the highest sequence whose block may be pruned: the one before the oldest snapshot from
// which a restart would replay the log. A snapshot below a gap, or with a missing chunk, is of no use to a restart.
func (s *Store) PruneLimit() protocol.Sequence {
	var oldest protocol.Sequence
	stored, manifests := s.ListStoredRanges(), s.snapshots.ListManifests()
	manifests = slices.DeleteFunc(manifests, func(manifest *protocol.Manifest) bool { return !s.snapshots.IsComplete(manifest) })
	for _, manifest := range manifests {
		block, newest := manifest.Block, manifests[0].Block
		if newest.TotalBytes-block.TotalBytes > maxFallbackBytes || newest.Sequence-block.Sequence > maxFallbackBlocks ||
			len(NewRange(block.Sequence+1, oldest).Subtract(stored)) > 0 {
			break
		}
		oldest = block.Sequence
	}
	return max(oldest, 1) - 1
}

// Prune is PruneRanges for all history through a sequence.
func (s *Store) Prune(through protocol.Sequence) (segmentCount int, err error) {
	return s.PruneRanges(NewRange(1, through))
}

// PruneRanges gives up the history in ranges and frees its disk space. It returns the number of segments
// deleted. It works on a read-only store too, beside a running replica, because it changes only files
// that the replica no longer writes. After a crash, call it again.
func (s *Store) PruneRanges(ranges Ranges) (segmentCount int, err error) {
	return s.PruneBackedUpRanges(ranges, NewRange(1, math.MaxInt64))
}

// PruneBackedUpRanges is PruneRanges, but frees the blocks that the mark already covers only within backedUp. The mark
// names no store, so it does not prove that they have another copy.
func (s *Store) PruneBackedUpRanges(ranges, backedUp Ranges) (segmentCount int, err error) {
	s.segments.mutex.Lock()
	defer s.segments.mutex.Unlock()
	if err := s.LoadPruneMark(); err != nil {
		return 0, err
	}
	added, pruned := ranges.Subtract(s.ListPrunedRanges()), ranges.Union(s.ListPrunedRanges())
	if limit, last := s.PruneLimit(), added.Intersect(s.ListBlockRanges()).Max(); last > limit {
		return 0, fmt.Errorf("cannot prune through sequence %d: a restart needs the log after sequence %d", last, limit)
	} else if last > 0 {
		if err := s.checkSnapshotAbove(last); err != nil {
			return 0, err
		}
	}
	s.mutex.RLock()
	released := pruned.Subtract(s.state.blocks.Subtract(backedUp).Subtract(ranges))
	s.mutex.RUnlock()
	if len(added) > 0 {
		// Another process may not have synced the name of the manifest that allows this.
		if err := s.fileSystem.SyncDirectory(snapshotDirectory); err != nil {
			return 0, err
		}
		mark := AppendChecksum(0, protocol.Encode(&pruned))
		if err = replaceFile(s.fileSystem, pruneMarkName, mark, 0); IsDiskFull(err) {
			// The mark needs space. A crash between these two steps leaves a gap, which the next call closes.
			if segmentCount, err = s.releaseSpace(released); err == nil {
				err = replaceFile(s.fileSystem, pruneMarkName, mark, 0)
			}
		}
		if err != nil {
			return segmentCount, err
		}
		s.addPrunedRanges(added)
	}
	laterCount, err := s.releaseSpace(released)
	return segmentCount + laterCount, err
}

func (s *Store) releaseSpace(pruned Ranges) (segmentCount int, err error) {
	// Recovery reads the uncommitted blocks. Those that a running replica has appended since s.state follow every
	// committed block in it, which after a state transfer may be a backfilled one above lastCommitted.
	s.mutex.RLock()
	releasable := pruned.Intersect(NewRange(1, max(s.state.lastCommitted, s.state.blocks.Max())))
	for _, block := range s.state.pending {
		releasable.removeRange(block.sequence, block.sequence)
	}
	s.mutex.RUnlock()
	if segmentCount, err = s.releaseSegments(releasable); err != nil {
		return segmentCount, err
	}
	firstSequences, err := listNumberedFiles(s.fileSystem, indexDirectory, indexSuffix)
	for _, number := range firstSequences {
		if first := protocol.Sequence(number); err == nil && pruned.containsRange(max(first, 1), first+indexFileEntries-1) {
			err = removeFile(s.fileSystem, getIndexName(first))
		}
	}
	return segmentCount, err
}

// DeferGaps replaces the set of sequences that ListGaps leaves out, because an archive probably holds them. Unlike
// the prune mark, the set is not durable and may shrink. It does no I/O.
func (s *Store) DeferGaps(ranges Ranges) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferred = ranges
}

// ListGaps returns the sequences in 1..through that are not stored, pruned or deferred. It does no I/O.
func (s *Store) ListGaps(through protocol.Sequence) Ranges {
	stored := s.ListStoredRanges()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return NewRange(1, through).Subtract(stored).Subtract(s.pruned).Subtract(s.deferred)
}

// ListUnreadableRanges returns the sequences whose block is in the log, but has failed a read. It does no I/O.
func (s *Store) ListUnreadableRanges() Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.unreadableBlocks.Subtract(s.pruned)
}
