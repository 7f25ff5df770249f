package recordstore

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
)

// A log is a sequence of frames: the size of a value (2 bytes), the value, and a checksum (4 bytes) of
// both, the store's salt and the frame's location. It is divided into segment files. A frame lies
// wholly in the segment in which it begins, so a segment may start with a hole.
const (
	// MaxValueSize is in bytes.
	MaxValueSize = math.MaxUint16

	frameHeaderSize = 2
	checksumSize    = 4
	maxFrameSize    = frameHeaderSize + MaxValueSize + checksumSize
	offsetBits      = 48
	segmentSize     = 1 << 30
	// segmentNameFormat takes the partition and the segment's number.
	segmentNameFormat = logDirectoryName + "/%05d-%06d"
)

// holeBytes is the content of the largest hole at the start of a segment.
var holeBytes [maxFrameSize]byte

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum also covers seed, so that valid bytes from another position or file are refused.
func computeChecksum(seed uint64, data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable) ^ uint32(seed*goldenRatio>>32)
}

// location is a partition and a byte offset in its log.
type location uint64

func newLocation(partition Partition, offset uint64) location {
	return location(uint64(partition)<<offsetBits | offset)
}

func (l location) getPartition() Partition { return Partition(l >> offsetBits) }
func (l location) getOffset() uint64       { return uint64(l) & (1<<offsetBits - 1) }
func (l location) getFileOffset() int64    { return int64(l % segmentSize) }

func (l location) isInSegmentOf(other location) bool { return l/segmentSize == other/segmentSize }

// skipFrame returns the end of the frame of value that begins at l.
func (l location) skipFrame(value []byte) location {
	return l + location(frameHeaderSize+len(value)+checksumSize)
}

func (l location) getSegmentName() string {
	return fmt.Sprintf(segmentNameFormat, l.getPartition(), l.getOffset()/segmentSize)
}

func isDroppedSegment(name string, cutoff Partition) bool {
	var partition Partition
	var number int
	_, err := fmt.Sscanf(name, segmentNameFormat, &partition, &number)
	return err == nil && partition.isDropped(cutoff)
}

// logWrite holds consecutive frames of one segment.
type logWrite struct {
	start  location
	frames []byte
}

// recordWrites hashes the writes of an Append that can no longer fail.
func (s *Store) recordWrites(writes []logWrite) {
	for _, write := range writes {
		file, offset := s.unsyncedSegments[write.start.getSegmentName()].file, write.start.getFileOffset()
		for size := file.GetSize(); size < offset; size = file.GetSize() {
			file.RecordWrite(holeBytes[:min(offset-size, maxFrameSize)], size)
		}
		file.RecordWrite(write.frames, offset)
	}
}

// encodeFrames returns the frames of records, which begin at buffers.starts.
func (s *Store) encodeFrames(records []Record, buffers *appendBuffers) []logWrite {
	if len(records) == 0 {
		return nil
	}
	var totalSize location
	for index := range records {
		totalSize = totalSize.skipFrame(records[index].Value)
	}
	writes := []logWrite{{buffers.starts[0], slices.Grow(buffers.frames[:0], int(totalSize))}}
	for recordIndex, start := range buffers.starts {
		index := slices.IndexFunc(writes, func(write logWrite) bool { return start.isInSegmentOf(write.start) })
		if index < 0 {
			index = len(writes)
			writes = append(writes, logWrite{start: start})
		}
		write, value := &writes[index], records[recordIndex].Value
		frames := append(binary.LittleEndian.AppendUint16(write.frames, uint16(len(value))), value...)
		write.frames = binary.LittleEndian.AppendUint32(frames, computeChecksum(s.salt+uint64(start), frames[len(write.frames):]))
	}
	buffers.frames = writes[0].frames
	return writes
}

// segmentWriter is a segment that has been written since the last flush began.
type segmentWriter struct {
	file *pagefile.File
	// output is nil once it is closed.
	output storage.File
	// revision is set when the flush begins.
	revision pagefile.Revision
}

// writeLogs overwrites whatever a failed or unsynced Append left at the end of a log.
func (s *Store) writeLogs(writes []logWrite) error {
	for _, write := range writes {
		name := write.start.getSegmentName()
		if s.unsyncedSegments[name] == nil {
			file := s.addFile(name)
			if err := file.PrepareAppend(); err != nil {
				return classifyReadError(err, name)
			}
			output, err := s.options.FileSystem.OpenWriter(name)
			if err != nil {
				return err
			}
			s.unsyncedSegments[name] = &segmentWriter{file: file, output: output}
		}
		segment, offset := s.unsyncedSegments[name], write.start.getFileOffset()
		if offset > 0 && segment.file.GetSize() == 0 {
			if _, err := segment.output.WriteAt(holeBytes[:min(offset, maxFrameSize)], 0); err != nil {
				return err
			}
		}
		if _, err := segment.output.WriteAt(write.frames, offset); err != nil {
			return err
		}
	}
	return nil
}

func closeSegments(segments map[string]*segmentWriter) (err error) {
	for _, segment := range segments {
		if segment.output != nil {
			err, segment.output = errors.Join(err, segment.output.Close()), nil
		}
	}
	return err
}

// segmentReader reads consecutive frames of one segment.
type segmentReader struct {
	name string
	file *pagefile.Reader
	// fileOffset is that of the first byte that input has not buffered.
	fileOffset int64
	// A read takes readSize bytes and the rest of their last block, which the file has to prove anyway.
	readSize int64
	input    *bufio.Reader
	salt     uint64
	// first is where the reader was opened.
	first, next location
	frame       []byte
}

func (s *Store) openSegment(start location, readSize int) (_ *segmentReader, err error) {
	r := &segmentReader{name: start.getSegmentName(), fileOffset: start.getFileOffset(), readSize: int64(readSize), salt: s.salt, first: start, next: start}
	file := s.getFile(r.name)
	if file == nil {
		return nil, fmt.Errorf("%w: the manifest does not describe %s", ErrDamaged, r.name)
	}
	r.file, err = file.OpenReader()
	r.input = bufio.NewReaderSize(r, readSize+pagefile.BlockSize)
	return r, classifyReadError(err, r.name)
}

// moveTo makes start the next frame, unless it is in another segment. The records of a repeated batch are adjacent, so it
// keeps the buffer if that holds start.
func (r *segmentReader) moveTo(start location) (isInSegment bool) {
	if !start.isInSegmentOf(r.first) {
		return false
	}
	r.next = start
	skippedSize := int64(r.input.Buffered()) - (r.fileOffset - start.getFileOffset())
	if skippedSize >= 0 && start.getFileOffset() < r.fileOffset {
		_, _ = r.input.Discard(int(skippedSize)) // These bytes are buffered.
		return true
	}
	r.fileOffset = start.getFileOffset()
	r.input.Reset(r)
	return true
}

// Read implements io.Reader for input.
func (r *segmentReader) Read(buffer []byte) (int, error) {
	end := (r.fileOffset + r.readSize + pagefile.BlockSize - 1) / pagefile.BlockSize * pagefile.BlockSize
	count, err := r.file.ReadUpTo(buffer[:min(int64(len(buffer)), end-r.fileOffset)], r.fileOffset)
	if r.fileOffset += int64(count); count == 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	return count, err
}

// readValue returns a value that is valid until the next call.
func (r *segmentReader) readValue() (value []byte, err error) {
	defer func() { err = classifyReadError(err, r.name) }()
	header, err := r.input.Peek(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	valueEnd := frameHeaderSize + int(binary.LittleEndian.Uint16(header))
	r.frame = slices.Grow(r.frame[:0], valueEnd+checksumSize)[:valueEnd+checksumSize]
	if _, err := io.ReadFull(r.input, r.frame); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(r.frame[valueEnd:]) != computeChecksum(r.salt+uint64(r.next), r.frame[:valueEnd]) {
		return nil, fmt.Errorf("%w at offset %d", errChecksum, r.next.getFileOffset())
	}
	value = r.frame[frameHeaderSize:valueEnd]
	r.next = r.next.skipFrame(value)
	return value, nil
}

// scanLog calls visit with each frame from start up to the offset endOffset.
func (s *Store) scanLog(ctx context.Context, start location, endOffset uint64, visit func(start, end location, value []byte) error) error {
	for start.getOffset() < endOffset {
		reader, err := s.openSegment(start, streamBufferSize)
		if err != nil {
			return err
		}
		for first := start; err == nil && start.getOffset() < endOffset && start.isInSegmentOf(first); start = reader.next {
			var value []byte
			if value, err = reader.readValue(); err == nil {
				err = cmp.Or(visit(start, reader.next, value), ctx.Err())
			}
		}
		if err := cmp.Or(err, reader.file.Close()); err != nil {
			return err
		}
	}
	return nil
}
