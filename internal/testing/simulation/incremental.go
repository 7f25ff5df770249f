package simulation

import (
	"slices"

	"mirova.example/viewsync/application"
)

// entryWrite is one change of the entry at index of a chunk.
type entryWrite struct {
	index    uint32
	sequence uint64
}

// incrementalSnapshot implements application.IncrementalSnapshot. It tracks all chunks but the first.
type incrementalSnapshot struct {
	*stateSnapshot
	baseline [][]byte
	writes   [][]entryWrite
}

func (*incrementalSnapshot) IsChunkTracked(index int) bool { return index > 0 }

func (s *incrementalSnapshot) ReadChangedSegments(buffer []byte, index int) (size int, segments []int) {
	for data := range slices.Chunk(s.chunks[index], application.SegmentSize) {
		if !slices.Equal(data, s.baseline[index][size:size+len(data)]) {
			s.countBytes(copy(buffer[size:], data))
			segments = append(segments, size/application.SegmentSize)
		}
		size += len(data)
	}
	return size, segments
}

func (s *incrementalSnapshot) ListChangedWords(index int, sequence uint64) (words []uint32) {
	for _, write := range s.writes[index] {
		if write.sequence > sequence {
			words = append(words, write.index)
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}
