package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/protocol"
)

// keptSegmentCount is the number of newest segments that pruning leaves alone, so that recovery has a
// second summary.
const keptSegmentCount = 2

// sparseFile is a File that can free the space of a byte range.
type sparseFile interface {
	// PunchHole makes a range read as zeros and frees the whole file system blocks in it.
	PunchHole(offset, length int64) error
	GetAllocatedSize() (int64, error)
}

// segmentUsage describes a segment that the replica no longer writes.
type segmentUsage struct {
	number uint32
	size   int64
	// sequences approximates those that have a record in the segment. It only selects the segments to read:
	// space is freed on the evidence of the records themselves.
	sequences Ranges
	// sequenceBound is at least the sequence of every record in the segment, readable or not.
	sequenceBound protocol.Sequence
	// isScanned is set once sequences comes from the records.
	isScanned bool
}

// getSizeWithIndex returns the disk space of the segment and of its index entries.
func (u *segmentUsage) getSizeWithIndex() int64 {
	return u.size + int64(u.sequences.Count())*int64(indexEntrySize)
}

// segmentTable caches the usage of segments. It is filled by pruning, never at start.
type segmentTable struct {
	mutex sync.Mutex
	usage map[uint32]*segmentUsage
}

// MeasureLog returns the disk space of the log and its index. If that exceeds keepBytes, excessThrough is
// the sequence through which history should be pruned next; otherwise it is 0. A segment may mix old and
// new blocks, so measure again after pruning.
func (s *Store) MeasureLog(keepBytes int64) (size int64, excessThrough protocol.Sequence, err error) {
	s.segments.mutex.Lock()
	defer s.segments.mutex.Unlock()
	segments, size, err := s.listSegmentUsage()
	slices.SortStableFunc(segments, func(a, b *segmentUsage) int { return cmp.Compare(b.sequences.Min(), a.sequences.Min()) })
	excessThrough = math.MaxInt64
	for _, segment := range segments {
		if size += segment.getSizeWithIndex(); size <= keepBytes {
			excessThrough = max(segment.sequences.Min(), 1) - 1
		} else {
			// If the oldest sequence is also that of a segment that fits, pruning below it would free nothing.
			excessThrough = max(excessThrough, segment.sequences.Min())
		}
	}
	if size <= keepBytes {
		excessThrough = 0
	}
	return size, excessThrough, err
}

// listSegmentUsage returns the segments that pruning may change, and the size of the others.
func (s *Store) listSegmentUsage() (segments []*segmentUsage, keptSize int64, err error) {
	numbers, err := listNumberedFiles(s.fileSystem, logDirectory, segmentSuffix)
	if err != nil {
		return nil, 0, err
	}
	// Until the next Open, a restore over an existing directory leaves segments above the one that the head names.
	newest, _, err := findNewestSegment(s.fileSystem, s.identity)
	if err != nil {
		return nil, 0, err
	}
	current, sequenceBound := make(map[uint32]*segmentUsage, len(numbers)), protocol.Sequence(math.MaxInt64)
	for _, number := range slices.Backward(numbers) {
		usage, isKept := s.segments.usage[uint32(number)], number+keptSegmentCount > uint64(newest.segment)
		if usage == nil {
			usage = &segmentUsage{number: uint32(number), sequenceBound: sequenceBound}
			if usage.size, err = s.measureSegment(usage.number); err == nil && !isKept {
				err = ignoreDataLoss(s.compareSummaries(usage))
			}
			if ignoreMissing(err) != nil {
				return nil, 0, err
			}
		}
		sequenceBound = min(sequenceBound, usage.sequenceBound)
		if usage.sequenceBound = sequenceBound; isKept {
			keptSize += usage.size
		} else {
			segments, current[usage.number] = append(segments, usage), usage
		}
	}
	s.segments.usage = current
	slices.Reverse(segments)
	return segments, keptSize, nil
}

func (s *Store) measureSegment(segment uint32) (int64, error) {
	file, err := s.fileSystem.OpenReader(getSegmentName(segment))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if sparse, isSparse := file.(sparseFile); isSparse {
		return sparse.GetAllocatedSize()
	}
	return file.Size()
}

// compareSummaries sets the sequences that were stored between the starts of a segment and of the next one.
func (s *Store) compareSummaries(segment *segmentUsage) error {
	after, err := readSummary(s.fileSystem, s.salt, segment.number+1)
	if err != nil {
		return err
	}
	segment.sequenceBound = after.highestSequence
	before, err := readSummary(s.fileSystem, s.salt, segment.number)
	if err == nil {
		segment.sequences = after.blocks.Subtract(before.blocks).Union(after.results.Subtract(before.results))
	}
	return err
}

// isReleasable reports whether every record that the segment can hold is releasable.
func (u *segmentUsage) isReleasable(releasable Ranges) bool {
	return len(NewRange(1, u.sequenceBound).Subtract(releasable)) == 0
}

// releaseSegments frees the records of the releasable sequences, and returns the number of segments deleted. It
// continues past segments with unreadable disk blocks, and then returns ErrDamaged for the first that stays.
func (s *Store) releaseSegments(releasable Ranges) (segmentCount int, err error) {
	segments, _, err := s.listSegmentUsage()
	segments = slices.DeleteFunc(segments, func(segment *segmentUsage) bool {
		isKnown := segment.isScanned || len(segment.sequences) > 0
		return isKnown && len(segment.sequences.Intersect(releasable)) == 0 && (len(segment.sequences) > 0 || !segment.isReleasable(releasable))
	})
	if err != nil || len(releasable) == 0 || len(segments) == 0 {
		return 0, err
	}
	// The process that wrote the prune mark may have died before it synced the name.
	if err := s.fileSystem.SyncDirectory("."); err != nil {
		return 0, err
	}
	var damage error
	for _, segment := range segments {
		switch isDeleted, err := s.releaseRecords(segment, releasable); {
		case errors.Is(err, ErrDamaged):
			damage = cmp.Or(damage, err)
		case ignoreMissing(err) != nil: // Another process may have deleted the segment.
			return segmentCount, err
		case isDeleted:
			segmentCount++
		}
	}
	return segmentCount, cmp.Or(s.fileSystem.SyncDirectory(logDirectory), damage)
}

// releaseRecords deletes a segment that holds only releasable history, and punches holes in any other. A
// backfill mixes old blocks with new ones, each of which would otherwise keep a whole segment.
func (s *Store) releaseRecords(segment *segmentUsage, releasable Ranges) (isDeleted bool, err error) {
	name := getSegmentName(segment.number)
	data, unreadableCount, err := salvageFile(s.fileSystem, name)
	if err != nil {
		return false, err
	}
	remaining, holes, hasUnknownSpan := findHoles(data, s.salt, segment.number, releasable)
	remaining = remaining.Union(segment.sequences.Subtract(releasable))
	if len(remaining) == 0 && (!hasUnknownSpan || segment.isReleasable(releasable)) {
		return true, s.fileSystem.Remove(name)
	}
	if len(holes) > 0 {
		if err := updateFile(s.fileSystem, name, func(file File) error { return punchHoles(file, holes) }); err != nil {
			return false, err
		}
	}
	size, err := s.measureSegment(segment.number)
	if err != nil {
		return false, err
	}
	if segment.size, segment.sequences, segment.isScanned = size, remaining, true; unreadableCount > 0 {
		return false, fmt.Errorf("%w: %s is kept, because %d of its disk blocks are unreadable", ErrDamaged, name, unreadableCount)
	}
	return false, nil
}

// findHoles returns the sequences that stay in a segment, and the offsets that nothing needs: releasable
// history, registers, which later summaries restate, and the unused end. An unknown span is neither a record nor
// zeros. It may be readable later and hold any record, so it is in no hole.
func findHoles(data []byte, salt, segment uint32, releasable Ranges) (remaining Ranges, holes rangeSet[uint64], hasUnknownSpan bool) {
	holeStart := labelSize
	for offset := labelSize; offset < len(data); {
		scanned, nextOffset := scanRecord(data, salt, segment, offset)
		if nextOffset < 0 {
			nextOffset = len(data)
		}
		sequence, isRecord := protocol.Sequence(scanned.key), scanned.validity != invalidHeader
		switch {
		case !isRecord && bytes.Count(data[offset:nextOffset], []byte{0}) < nextOffset-offset:
			hasUnknownSpan, holeStart = true, nextOffset
		case !isRecord && nextOffset < len(data): // This is a hole already.
		case scanned.kind == kindSummary:
			holeStart = nextOffset
		case !isRecord || scanned.kind == kindRegister || sequence == 0 || releasable.Contains(sequence):
			holes.addRange(uint64(holeStart), uint64(nextOffset-1))
		default:
			remaining.addRange(sequence, sequence)
			holeStart = nextOffset
		}
		offset = nextOffset
	}
	return remaining, holes, hasUnknownSpan
}

func punchHoles(file File, holes rangeSet[uint64]) error {
	const minHoleSize = 8 << 10 // A smaller range may hold no whole file system block.
	sparse, isSparse := file.(sparseFile)
	for first, last := range holes.All() {
		if length := int64(last-first) + 1; isSparse && length >= minHoleSize {
			if err := sparse.PunchHole(int64(first), length); err != nil && !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
		}
	}
	return nil
}
