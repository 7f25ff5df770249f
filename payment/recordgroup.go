package payment

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// GroupVersion is the first protocol version that has a RecordGroup.
	GroupVersion = 5
	// MinGroupSize is the lowest number of records in a RecordGroup.
	MinGroupSize = 8
	// MaxFirstResultSize bounds the first result of a RecordGroup without its trailer, since a result has at most 80 bytes.
	MaxFirstResultSize = 80 - groupTrailerSize

	// tagGroup begins the trailer of a result. The record count (2 bytes) and the request's header follow.
	tagGroup          = 0x99
	requestHeaderSize = 33
	groupTrailerSize  = 1 + 2 + requestHeaderSize
)

// RecordGroup is a request of at least MinGroupSize instructions that are all records of one partition. The partition's
// digest covers their instructions through the request's digest, so a replica does not hash them a second time.
type RecordGroup struct {
	// First is the first record, without its Instruction. Its result ends with the bytes of AppendGroupTrailer.
	First Record
	// OtherResults holds the result of each other record after its size (varint).
	OtherResults []byte
	// RequestDigest is the SHA-256 hash of the request's header and then of each instruction after its size (varint).
	RequestDigest [sha256.Size]byte
}

// AppendRecordGroup appends what a partition's digest covers in place of the records of group.
func AppendRecordGroup(buffer []byte, group *RecordGroup) []byte {
	buffer = append(AppendRecord(buffer, &group.First), group.OtherResults...)
	return append(buffer, group.RequestDigest[:]...)
}

// AppendGroupTrailer extends the first result of a group by what a holder of its records needs to compute
// RecordGroup.RequestDigest. DecodeResult skips the trailer.
func AppendGroupTrailer(result []byte, recordCount int, requestHeader []byte) []byte {
	result = binary.LittleEndian.AppendUint16(append(result, tagGroup), uint16(recordCount))
	return append(result, requestHeader...)
}

// DecodeGroupTrailer returns a recordCount of 0 unless result, that of a record, begins a group.
func DecodeGroupTrailer(result []byte) (recordCount int, requestHeader []byte) {
	if len(result) <= groupTrailerSize {
		return 0, nil
	}
	trailer := result
	if trailer[0] == tagEmpty {
		trailer = trailer[1:]
	}
	for len(trailer) > groupTrailerSize {
		_, size := cutUvarint(trailer[1:])
		trailer = trailer[1+size:]
	}
	if len(trailer) != groupTrailerSize {
		return 0, nil
	}
	recordCount = int(binary.LittleEndian.Uint16(trailer[1:]))
	if trailer[0] != tagGroup || recordCount < MinGroupSize {
		return 0, nil
	}
	return recordCount, trailer[3:]
}
