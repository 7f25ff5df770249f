package storage

import (
	"bytes"
	"encoding/binary"

	"mirova.example/viewsync/internal/protocol"
)

// A record is a header, a payload and a final marker byte. Integers are big-endian.
//
//	offset  size  field
//	0       1     marker
//	1       1     kind
//	2       8     key: a sequence or a register number
//	10      4     payload size
//	14      4     payload checksum
//	18      4     synced offset: how much of the segment was durable when the record was written
//	22      4     header checksum, seeded with the store's salt and the record's position
//	26      1     marker
//
// The seed keeps a client's payload from being taken for a record when recovery searches past damage.
// The markers are nonzero, so a sector that a write never reached cannot go unnoticed.
const (
	recordMarker   = 0xA5
	headerSize     = 27
	recordOverhead = headerSize + 1

	headerChecksumOffset = 22
)

type recordKind uint8

const (
	// kindSummary is the first record of a segment: a logState.
	kindSummary  recordKind = iota + 1
	kindRegister            // The value of a register.
	kindBatches             // The concatenated batches of the block whose header is the next record.
	kindHeader              // A block's hash and header.
	// kindHistoryHeader is like kindHeader, for a block that is committed already.
	kindHistoryHeader
	kindCommit      // The hash of the block committed at a sequence.
	kindCertificate // The commit certificate of a sequence.
	kindResults     // The results of a sequence.
	// kindLossAcknowledged says that the caller synced after Open reported a loss.
	kindLossAcknowledged
	// kindClose follows the last sync of a process, to prove with its synced offset that it finished.
	kindClose
	// kindVoteChecksum holds computeVoteChecksum of the records before it. If it matches after a span of
	// unknown content, that span held no current register or uncommitted block.
	kindVoteChecksum
	// kindForgotten holds a forgottenHistory. Earlier releases ignore it.
	kindForgotten
)

// location is the position and size of a whole record. Segment 0 means absent.
type location struct{ segment, offset, size uint32 }

// Code implements protocol.Codable.
func (l *location) Code(c *protocol.Codec) {
	protocol.Uint32(c, &l.segment)
	protocol.Uint32(c, &l.offset)
	protocol.Uint32(c, &l.size)
	if c.IsDecoding() && (l.size < recordOverhead || l.size > maxSegmentSize) {
		c.Fail("record size %d is outside %d..%d", l.size, recordOverhead, maxSegmentSize)
	}
}

type record struct {
	location
	kind         recordKind
	key          uint64
	syncedOffset uint32
	payload      []byte
}

// appendRecord appends a record whose payload is the encoding of parts. sealRecord completes it.
func appendRecord(buffer []byte, kind recordKind, key uint64, parts ...protocol.Codable) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, headerSize)...)
	for _, part := range parts {
		buffer = protocol.Append(buffer, part)
	}
	header, payload := buffer[start:], buffer[start+headerSize:]
	header[0], header[1], header[headerSize-1] = recordMarker, byte(kind), recordMarker
	binary.BigEndian.PutUint64(header[2:], key)
	binary.BigEndian.PutUint32(header[10:], uint32(len(payload)))
	binary.BigEndian.PutUint32(header[14:], computeChecksum(0, payload))
	return append(buffer, recordMarker)
}

// rawBytes encodes as itself.
type rawBytes []byte

// Code implements protocol.Codable.
func (b rawBytes) Code(c *protocol.Codec) { c.Fixed(b) }

func computeHeaderChecksum(data []byte, salt, segment, offset uint32) uint32 {
	const oddMultiplier = 0x9E3779B1
	return computeChecksum(salt^segment*oddMultiplier^offset, data[:headerChecksumOffset])
}

// sealRecord binds the record at the start of data to its position, and returns it.
func sealRecord(data []byte, salt, segment, offset, syncedOffset uint32) record {
	binary.BigEndian.PutUint32(data[18:], syncedOffset)
	binary.BigEndian.PutUint32(data[headerChecksumOffset:], computeHeaderChecksum(data, salt, segment, offset))
	sealed := decodeHeaderFields(data, segment, offset)
	sealed.payload = data[headerSize : sealed.size-1]
	return sealed
}

func decodeHeaderFields(data []byte, segment, offset uint32) record {
	return record{
		location:     location{segment, offset, binary.BigEndian.Uint32(data[10:]) + recordOverhead},
		kind:         recordKind(data[1]),
		key:          binary.BigEndian.Uint64(data[2:]),
		syncedOffset: binary.BigEndian.Uint32(data[18:]),
	}
}

func hasValidHeader(data []byte, salt, segment, offset uint32) bool {
	return len(data) >= headerSize && data[0] == recordMarker && data[headerSize-1] == recordMarker &&
		binary.BigEndian.Uint32(data[10:]) <= maxSegmentSize &&
		binary.BigEndian.Uint32(data[headerChecksumOffset:]) == computeHeaderChecksum(data, salt, segment, offset)
}

type validity uint8

const (
	invalidHeader validity = iota
	invalidPayload
	validRecord
)

// decodeRecord decodes the record at the start of data. With invalidPayload, only the payload is unset.
func decodeRecord(data []byte, salt, segment, offset uint32) (record, validity) {
	if !hasValidHeader(data, salt, segment, offset) {
		return record{}, invalidHeader
	}
	decoded := decodeHeaderFields(data, segment, offset)
	if int(decoded.size) > len(data) {
		return record{}, invalidHeader
	}
	payload := data[headerSize : decoded.size-1]
	if data[decoded.size-1] != recordMarker || binary.BigEndian.Uint32(data[14:]) != computeChecksum(0, payload) {
		return decoded, invalidPayload
	}
	decoded.payload = payload
	return decoded, validRecord
}

// isPartlyUnwritten reports whether data, an invalid header or record at offset, has zeros where an
// interrupted write into preallocated space would leave them: at either end, or in a whole sector.
func isPartlyUnwritten(data []byte, offset int) bool {
	if data[0] == 0 || data[len(data)-1] == 0 {
		return true
	}
	for start := SectorSize - offset%SectorSize; start+SectorSize <= len(data); start += SectorSize {
		if bytes.Equal(data[start:start+SectorSize], zeroSector[:]) {
			return true
		}
	}
	return false
}

var zeroSector [SectorSize]byte
