package storage

import (
	"cmp"
	"errors"
	"io/fs"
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
	// punchHole makes a range read as zeros and frees the whole file system blocks in it.
	punchHole(offset, length int64) error
	getAllocatedSize() (int64, error)
}

// segmentUsage describes a segment that the replica no longer writes.
type segmentUsage struct {
	number uint32
	size   int64
	// sequences approximates those that have a record in the segment. It only selects the segments to read:
	// space is freed on the evidence of the records themselves.
	sequences Ranges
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
	current := make(map[uint32]*segmentUsage, len(numbers))
	for index, number := range numbers {
		usage, isKept := s.segments.usage[uint32(number)], index >= len(numbers)-keptSegmentCount
		if usage == nil {
			usage = &segmentUsage{number: uint32(number)}
			if usage.size, err = s.measureSegment(usage.number); err == nil && !isKept {
				usage.sequences, err = s.compareSummaries(usage.number, uint32(numbers[index+1]))
			}
			if ignoreDataLoss(err) != nil {
				return nil, 0, err
			}
		}
		if isKept {
			keptSize += usage.size
		} else {
			segments, current[usage.number] = append(segments, usage), usage
		}
	}
	s.segments.usage = current
	return segments, keptSize, nil
}

func (s *Store) measureSegment(segment uint32) (int64, error) {
	file, err := s.fileSystem.OpenReader(getSegmentName(segment))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if sparse, isSparse := file.(sparseFile); isSparse {
		return sparse.getAllocatedSize()
	}
	return file.Size()
}

// compareSummaries returns the sequences that were stored between the starts of two segments.
func (s *Store) compareSummaries(segment, nextSegment uint32) (Ranges, error) {
	before, err := readSummary(s.fileSystem, s.salt, segment)
	if err != nil {
		return nil, err
	}
	after, err := readSummary(s.fileSystem, s.salt, nextSegment)
	if err != nil {
		return nil, err
	}
	return after.blocks.Subtract(before.blocks).Union(after.results.Subtract(before.results)), nil
}

// releaseSegments frees the records of the releasable sequences, and returns the number of segments deleted.
func (s *Store) releaseSegments(releasable Ranges) (segmentCount int, err error) {
	segments, _, err := s.listSegmentUsage()
	if err != nil || len(releasable) == 0 {
		return 0, err
	}
	for _, segment := range segments {
		if len(segment.sequences) > 0 && len(segment.sequences.Intersect(releasable)) == 0 {
			continue
		}
		// Another process may have deleted the segment.
		if err := s.releaseRecords(segment, releasable); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return segmentCount, err
		}
		if len(segment.sequences) == 0 {
			segmentCount++
		}
	}
	return segmentCount, s.fileSystem.SyncDirectory(logDirectory)
}

// releaseRecords deletes a segment that holds only releasable history, and punches holes in any other. A
// backfill mixes old blocks with new ones, each of which would otherwise keep a whole segment.
func (s *Store) releaseRecords(segment *segmentUsage, releasable Ranges) error {
	name := getSegmentName(segment.number)
	data, err := readFile(s.fileSystem, name)
	if err != nil {
		return err
	}
	remaining, holes := findHoles(data, s.salt, segment.number, releasable)
	// Records that cannot be read now may be readable later.
	if remaining = remaining.Union(segment.sequences.Subtract(releasable)); len(remaining) == 0 {
		segment.sequences = nil
		return s.fileSystem.Remove(name)
	}
	if len(holes) > 0 {
		if err := updateFile(s.fileSystem, name, func(file File) error { return punchHoles(file, holes) }); err != nil {
			return err
		}
	}
	segment.sequences = remaining
	segment.size, err = s.measureSegment(segment.number)
	return err
}

// findHoles returns the sequences that stay in a segment, and the offsets that nothing needs: releasable
// history, registers, which later summaries restate, and the unused end.
func findHoles(data []byte, salt, segment uint32, releasable Ranges) (remaining Ranges, holes rangeSet[uint64]) {
	holeStart := labelSize
	for offset := labelSize; offset >= 0; {
		scanned, nextOffset := scanRecord(data, salt, segment, offset)
		sequence := protocol.Sequence(scanned.key)
		switch {
		case nextOffset < 0 && scanned.mayBeTorn:
			holes.addRange(uint64(holeStart), uint64(len(data)-1))
		case scanned.validity == invalidHeader:
		case scanned.kind == kindSummary:
			holeStart = nextOffset
		case scanned.kind == kindRegister || sequence == 0 || releasable.Contains(sequence):
			holes.addRange(uint64(holeStart), uint64(nextOffset-1))
		default:
			remaining.addRange(sequence, sequence)
			holeStart = nextOffset
		}
		offset = nextOffset
	}
	return remaining, holes
}

func punchHoles(file File, holes rangeSet[uint64]) error {
	const minHoleSize = 8 << 10 // A smaller range may hold no whole file system block.
	sparse, isSparse := file.(sparseFile)
	for first, last := range holes.All() {
		if length := int64(last-first) + 1; isSparse && length >= minHoleSize {
			if err := sparse.punchHole(int64(first), length); err != nil && !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
		}
	}
	return nil
}
