package storage

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A segment is a label, a summary record, further records, and at least headerSize zero bytes, so
// that a truncated segment never looks complete.
const (
	maxSegmentSize = 1 << 30
	segmentSuffix  = ".log"
)

func getSegmentName(segment uint32) string {
	return fmt.Sprintf("%s/%010d%s", logDirectory, segment, segmentSuffix)
}

// listNumberedFiles returns the numbers of the files in a directory that are named NUMBER+suffix, ascending.
func listNumberedFiles(fileSystem FileSystem, directory, suffix string) ([]uint64, error) {
	names, err := fileSystem.List(directory)
	return parseFileNumbers(names, suffix), ignoreMissing(err)
}

func parseFileNumbers(names []string, suffix string) (numbers []uint64) {
	for _, name := range names {
		if digits, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix {
			if number, parseErr := strconv.ParseUint(digits, 10, 64); parseErr == nil {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers
}

// scannedRecord is a record, or with invalidHeader a span of unknown content up to the next header.
type scannedRecord struct {
	record
	validity  validity
	mayBeTorn bool
}

type segmentScan struct {
	// records excludes the torn tail, so the invalid ones are damage.
	records []scannedRecord
	// syncedOffset is the highest offset that a record proves to have been durable.
	syncedOffset int
	// endOffset is where the torn tail starts, or the next record belongs.
	endOffset int
}

// scanSegment separates records, damage and the torn tail. The tail starts at the first invalid
// record that is partly unwritten and that no later record proves to have been synced. Valid records
// after it are unsynced writes that the disk reordered.
func scanSegment(data []byte, salt, segment uint32) segmentScan {
	scan := segmentScan{syncedOffset: labelSize}
	for offset := labelSize; ; {
		next, nextOffset := scanRecord(data, salt, segment, offset)
		scan.records = append(scan.records, next)
		scan.syncedOffset = max(scan.syncedOffset, min(int(next.syncedOffset), offset))
		if nextOffset < 0 {
			break
		}
		offset = nextOffset
	}
	// The summary is durable before the segment gets its name, so it is never torn.
	for index, candidate := range scan.records {
		if index > 0 && candidate.mayBeTorn && int(candidate.offset) >= scan.syncedOffset {
			scan.records, scan.endOffset = scan.records[:index], int(candidate.offset)
			break
		}
	}
	return scan
}

// scanRecord returns the record at offset and the offset of the next one, or -1 if none follows.
func scanRecord(data []byte, salt, segment uint32, offset int) (scanned scannedRecord, nextOffset int) {
	rest := data[min(offset, len(data)):]
	scanned.record, scanned.validity = decodeRecord(rest, salt, segment, uint32(offset))
	if scanned.validity != invalidHeader {
		scanned.mayBeTorn = scanned.validity == invalidPayload && isPartlyUnwritten(rest[:scanned.size], offset)
		return scanned, offset + int(scanned.size)
	}
	scanned.offset = uint32(offset)
	scanned.mayBeTorn = len(rest) >= headerSize && isPartlyUnwritten(rest[:headerSize], offset)
	for offset++; offset < len(data); offset++ {
		distance := bytes.IndexByte(data[offset:], recordMarker)
		if distance < 0 {
			break
		}
		offset += distance
		if _, found := decodeRecord(data[offset:], salt, segment, uint32(offset)); found != invalidHeader {
			return scanned, offset
		}
	}
	return scanned, -1
}

// segmentWriter appends to the newest segment.
type segmentWriter struct {
	name                              string
	file                              File
	id                                FileID
	capacity, endOffset, syncedOffset int
	// checksumDiskBlock is the index of the disk block with the latest kindVoteChecksum record.
	checksumDiskBlock int
	// lastHeader is that of the latest record, and checkedHeader what lastHeader was at the previous checkPath.
	lastHeader, checkedHeader writtenHeader
	prewriter                 prewriter
}

// writtenHeader is a copy of headerSize bytes of a segment.
type writtenHeader struct {
	offset  int
	content [headerSize]byte
}

// openSegmentWriter opens a segment that is durable and holds content, whose last record starts at lastOffset.
func openSegmentWriter(fileSystem FileSystem, name string, content []byte, lastOffset, capacity int) (*segmentWriter, error) {
	status, err := fileSystem.Stat(name)
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenWriter(name)
	if err != nil {
		return nil, err
	}
	header := writtenHeader{lastOffset, [headerSize]byte(content[lastOffset:])}
	return &segmentWriter{
		name: name, file: file, id: status.ID, capacity: capacity, endOffset: len(content), syncedOffset: len(content),
		lastHeader: header, checkedHeader: header,
	}, nil
}

// createSegment durably creates a segment with its summary and at least freeSize bytes for records.
func createSegment(fileSystem FileSystem, id label, summary []byte, freeSize int) (*segmentWriter, error) {
	sealRecord(summary, id.salt, id.segment, labelSize, 0)
	content := append(id.encode(), summary...)
	capacity := len(content) + freeSize + headerSize
	if capacity > maxSegmentSize {
		return nil, fmt.Errorf("segment %d needs %d bytes, expected at most %d", id.segment, capacity, maxSegmentSize)
	}
	name := getSegmentName(id.segment)
	if err := replaceFile(fileSystem, name, content, int64(capacity)); err != nil {
		return nil, err
	}
	return openSegmentWriter(fileSystem, name, content, labelSize, capacity)
}

// resumeSegment durably erases the torn tail of a scanned segment, so that its reordered records
// cannot reappear behind new ones. It also rewrites the records not proven durable: after a failed
// fsync, Linux may keep them in the page cache, marked clean, without having written them.
func resumeSegment(fileSystem FileSystem, segment uint32, data []byte, scan segmentScan) (*segmentWriter, error) {
	dirtyEnd := len(data)
	for dirtyEnd-SectorSize >= scan.endOffset && bytes.Equal(data[dirtyEnd-SectorSize:dirtyEnd], zeroSector[:]) {
		dirtyEnd -= SectorSize
	}
	clear(data[scan.endOffset:dirtyEnd])
	name := getSegmentName(segment)
	err := updateFile(fileSystem, name, func(file File) error {
		_, err := file.WriteAt(data[scan.syncedOffset:dirtyEnd], int64(scan.syncedOffset))
		return err
	})
	if err != nil {
		return nil, err
	}
	lastOffset := int(scan.records[len(scan.records)-1].offset)
	return openSegmentWriter(fileSystem, name, data[:scan.endOffset], lastOffset, len(data))
}

func (w *segmentWriter) hasSpace(size int) bool { return w.endOffset+size+headerSize <= w.capacity }

// writeRecords seals and writes the records in buffer, and appends them to sealed.
func (w *segmentWriter) writeRecords(id label, buffer []byte, sealed []record) ([]record, error) {
	for start := 0; start < len(buffer); {
		next := sealRecord(buffer[start:], id.salt, id.segment, uint32(w.endOffset+start), uint32(w.syncedOffset))
		sealed = append(sealed, next)
		w.lastHeader = writtenHeader{w.endOffset + start, [headerSize]byte(buffer[start:])}
		start += int(next.size)
	}
	w.prewriter.waitForRange(w.endOffset + len(buffer))
	_, err := w.file.WriteAt(buffer, int64(w.endOffset))
	w.endOffset += len(buffer)
	return sealed, err
}

func (w *segmentWriter) syncRecords() error {
	if w.syncedOffset == w.endOffset {
		return nil
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.prewriteAfterSync(w.endOffset - w.syncedOffset)
	w.syncedOffset = w.endOffset
	return nil
}

func (w *segmentWriter) closeFile() error {
	w.prewriter.running.Wait()
	return w.file.Close()
}
