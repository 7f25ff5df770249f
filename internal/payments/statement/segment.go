package statement

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"sort"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// A segment file is a table of maxFrameCount records, and then encoded entries. Each record describes a frame: the
// entries of the blocks that follow the previous frame. The table ends at its first invalid record.
//
// The record of the last frame is overwritten as that frame grows, so blocks without an entry take no space.
const (
	// recordSize divides the size of a disk sector, so that a power loss tears no record.
	recordSize       = 128
	encodedFrameSize = 8 + 32 + 8 + 4 + 32
	maxFrameCount    = 1024
	tableSize        = maxFrameCount * recordSize
	// A frame takes no further entry once it has frameSize bytes, which bounds what a reader skips, or
	// frameBlockCount blocks, which bounds what a power loss invalidates.
	frameSize       = 256 << 10
	frameBlockCount = 1 << 16
)

// frame describes the entries of the blocks up to last.
type frame struct {
	last protocol.Sequence
	// chainAfter, the result chain after block last, shows whether the writer executed the blocks as the cluster did.
	chainAfter protocol.Hash
	// offset counts from the end of the table.
	offset int64
	size   uint32
	// digest is the SHA-256 hash of the entries.
	digest protocol.Hash
}

// Code implements protocol.Codable.
func (f *frame) Code(c *protocol.Codec) {
	protocol.Uint64(c, &f.last)
	c.Fixed(f.chainAfter[:])
	protocol.Uint64(c, &f.offset)
	protocol.Uint32(c, &f.size)
	c.Fixed(f.digest[:])
}

func (f frame) getEndOffset() int64 { return f.offset + int64(f.size) }

// segment is the table of a segment file at one time. The result chain runs through all its blocks, so that of the
// last frame vouches for every frame.
type segment struct {
	partition
	// first is 0 if there is no file. limit is the last block before the next segment.
	first, limit protocol.Sequence
	frames       []frame
	mac          hash.Hash
}

// getFrameBefore returns the frame before index, which for index 0 is an empty one.
func (s *segment) getFrameBefore(index int) frame {
	if index == 0 {
		return frame{last: max(s.first, 1) - 1}
	}
	return s.frames[index-1]
}

func (s *segment) getLastFrame() frame { return s.getFrameBefore(len(s.frames)) }

func (s *segment) getLastBlock() protocol.Sequence { return min(s.getLastFrame().last, s.limit) }

// findFrame returns the index of the frame with sequence, which the segment covers.
func (s *segment) findFrame(sequence protocol.Sequence) int {
	return sort.Search(len(s.frames), func(index int) bool { return s.frames[index].last >= sequence })
}

// encodeRecord returns described, a MAC, and zeros. The MAC also covers the previous frame, the version of the index,
// the cluster, the member and the partition.
func (s *segment) encodeRecord(previous, described frame) []byte {
	content := append(append(make([]byte, 0, 3*recordSize), indexDirectoryName...), s.clusterID[:]...)
	content = append(binary.BigEndian.AppendUint16(content, uint16(s.member)), byte(s.number))
	content = protocol.Append(protocol.Append(content, &previous), &described)
	s.mac.Reset()
	s.mac.Write(content)
	return s.mac.Sum(content)[len(content)-encodedFrameSize:][:recordSize]
}

func (s *segment) readTable() error {
	file, err := os.Open(s.getSegmentPath(s.first))
	if err != nil {
		return err
	}
	defer file.Close()
	table, record := bufio.NewReader(io.LimitReader(file, tableSize)), make([]byte, recordSize)
	for {
		if _, err := io.ReadFull(table, record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		var described frame
		_ = protocol.Decode(record[:encodedFrameSize], &described) // Every field has a fixed size.
		if !hmac.Equal(s.encodeRecord(s.getLastFrame(), described), record) {
			return nil
		}
		s.frames = append(s.frames, described)
	}
}

// errDamagedFrame means that a frame can never be read, unlike an error in opening its file.
var errDamagedFrame = errors.New("the frame is damaged")

// entryList is encoded entries without a count.
type entryList []query.Entry

// Code implements protocol.Codable, for decoding only.
func (l *entryList) Code(c *protocol.Codec) {
	for c.HasInput() {
		*l = append(*l, query.Entry{})
		(*l)[len(*l)-1].Code(c)
	}
}

// decodeEntries appends the entries of data, which they alias, to entries.
func decodeEntries(entries []query.Entry, data []byte) ([]query.Entry, error) {
	err := protocol.Decode(data, (*entryList)(&entries))
	return entries, err
}

// readData returns the encoded entries of described.
func (s *segment) readData(described frame) ([]byte, error) {
	if described.size == 0 {
		return nil, nil
	}
	file, err := os.Open(s.getSegmentPath(s.first))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, described.size)
	if _, err := file.ReadAt(data, tableSize+described.offset); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamagedFrame, err)
	}
	if sha256.Sum256(data) != described.digest {
		return nil, errDamagedFrame
	}
	return data, nil
}

func (s *segment) readFrame(index int) ([]query.Entry, error) {
	const typicalEntrySize = 96
	data, err := s.readData(s.frames[index])
	if err != nil {
		return nil, err
	}
	return decodeEntries(make([]query.Entry, 0, len(data)/typicalEntrySize), data)
}

// hasRoom reports whether the segment takes another block, if its entries may take maxSize bytes.
func (s *segment) hasRoom(maxSize int64) bool {
	return len(s.frames) < maxFrameCount && s.getLastFrame().getEndOffset() < maxSize
}

// appendExtracts writes a prefix of extracts, which follow the segment's last block, and returns its length. If
// the last frame is damaged, it discards that instead.
func (s *segment) appendExtracts(extracts []extract, maxSize int64, tail *segmentTail) (count int, err error) {
	firstChanged, startOffset := max(len(s.frames)-1, 0), s.getLastFrame().getEndOffset()
	// The tail shares the frames that this loop modifies.
	tail.frames = nil
	tail.buffer = resetBuffer(tail.buffer)
	isHasherPrepared := false
	for ; count < len(extracts) && s.hasRoom(maxSize); count++ {
		added := extracts[count].entries[s.number]
		if len(s.frames) == 0 || len(added) > 0 && s.isLastFrameFull() {
			s.frames = append(s.frames, frame{offset: s.getLastFrame().getEndOffset()})
			isHasherPrepared = false
		}
		current := &s.frames[len(s.frames)-1]
		current.last = extracts[count].last
		current.chainAfter = extracts[count].chainAfter
		if len(added) == 0 {
			continue
		}
		if !isHasherPrepared {
			err := tail.prepareHasher(s, *current)
			if errors.Is(err, errDamagedFrame) {
				return 0, s.discardFrames(len(s.frames) - 1)
			}
			if err != nil {
				return 0, err
			}
			isHasherPrepared = true
		}
		tail.hasher.Write(added)
		tail.hasher.Sum(current.digest[:0])
		current.size += uint32(len(added))
		tail.buffer = append(tail.buffer, added...)
	}
	return count, s.writeFile(tail.buffer, startOffset, tail.setFrames(s, firstChanged), firstChanged)
}

func (s *segment) isLastFrameFull() bool {
	last := s.getLastFrame()
	return last.size >= frameSize || last.last-s.getFrameBefore(len(s.frames)-1).last >= frameBlockCount
}

// writeFile writes data before the records that describe it, because readers take no lock.
func (s *segment) writeFile(data []byte, offset int64, records []byte, recordIndex int) error {
	file, err := os.OpenFile(s.getSegmentPath(s.first), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, tableSize+offset); err == nil {
		_, err = file.WriteAt(records, int64(recordIndex)*recordSize)
	}
	return errors.Join(err, file.Close())
}

// discardFrames removes the frames from index on.
func (s *segment) discardFrames(index int) error {
	if index == 0 {
		return os.Remove(s.getSegmentPath(s.first))
	}
	return s.writeFile(nil, 0, make([]byte, (maxFrameCount-index)*recordSize), index)
}
