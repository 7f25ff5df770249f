package statement

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// segmentTail is what a writer remembers of its latest append to a partition. It spares the next append the MAC of each
// record of the table, and the hash of the last frame. Other processes write too, so it counts only if the file agrees.
type segmentTail struct {
	// records is the encoding of frames, unless that is empty.
	records []byte
	frames  []frame
	// hasher is nil, or has consumed the entries of some frame.
	hasher hash.Hash
	// buffer is scratch space.
	buffer []byte
}

// readTable is segment.readTable.
func (t *segmentTail) readTable(s *segment) error {
	if !t.isTableOf(s) {
		t.frames = nil
		t.records = nil
		if err := s.readTable(); err != nil {
			return err
		}
		t.setFrames(s, 0)
	}
	s.frames = t.frames
	return nil
}

// isTableOf reports whether the file of s has exactly the records of t. A failed read is left to segment.readTable.
func (t *segmentTail) isTableOf(s *segment) bool {
	// The MAC of the first record covers the segment's first block.
	if len(t.frames) == 0 || !bytes.HasPrefix(t.records, s.encodeRecord(s.getFrameBefore(0), t.frames[0])) {
		return false
	}
	file, err := os.Open(s.getSegmentPath(s.first))
	if err != nil {
		return false
	}
	defer file.Close()
	size := min(len(t.records)+recordSize, tableSize)
	t.buffer = slices.Grow(t.buffer[:0], size)[:size]
	count, err := file.ReadAt(t.buffer, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return false
	}
	next, hasRecords := bytes.CutPrefix(t.buffer[:count], t.records)
	return hasRecords && len(bytes.TrimLeft(next, "\x00")) == 0
}

// setFrames adopts the frames of s, which equal those of t before firstChanged. It returns the records from there on.
func (t *segmentTail) setFrames(s *segment, firstChanged int) []byte {
	t.frames = s.frames
	t.records = t.records[:firstChanged*recordSize]
	for index := firstChanged; index < len(s.frames); index++ {
		t.records = append(t.records, s.encodeRecord(s.getFrameBefore(index), s.frames[index])...)
	}
	return t.records[firstChanged*recordSize:]
}

// prepareHasher makes t.hasher one that has consumed the entries of described, which is a frame of s. A new digest
// therefore vouches for nothing that the old one does not.
func (t *segmentTail) prepareHasher(s *segment, described frame) error {
	if t.hasher != nil && protocol.Hash(t.hasher.Sum(nil)) == described.digest {
		return nil
	}
	stored, err := s.readData(described)
	if err != nil {
		return err
	}
	t.hasher = sha256.New()
	t.hasher.Write(stored)
	return nil
}
