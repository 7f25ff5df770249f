package outbox

import (
	"encoding/binary"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// The keys and their values:
//
//	'i'                       formatVersion, cluster ID, client key ID
//	'p' commit number (8 B)   Progress; exactly one exists
//	'r' payment ID            Record
const (
	formatVersion = 1

	identityPrefix = 'i'
	progressPrefix = 'p'
	recordPrefix   = 'r'

	maxGapCount = 1 << 20
)

// Record is an executed payment.
type Record struct {
	Sequence    protocol.Sequence
	Index       uint32
	Instruction []byte
	Result      []byte
}

// Code implements protocol.Codable.
func (r *Record) Code(c *protocol.Codec) {
	protocol.Uint64(c, &r.Sequence)
	protocol.Uint32(c, &r.Index)
	c.Bytes(&r.Instruction, protocol.MaxRequestSize)
	c.Bytes(&r.Result, application.MaxResultSize)
}

// Entry is a record with its key.
type Entry struct {
	PaymentID string
	Record    *Record
}

// Gap is unread history: the blocks above After, up to and including Last.
type Gap struct {
	After protocol.Sequence
	Last  protocol.Sequence
}

// Code implements protocol.Codable.
func (g *Gap) Code(c *protocol.Codec) {
	protocol.Uint64(c, &g.After)
	protocol.Uint64(c, &g.Last)
}

// Progress states that the outbox holds every payment that the client key executed in the blocks up
// to and including Cursor, except in Gaps.
type Progress struct {
	Cursor protocol.Sequence
	Gaps   []Gap
}

// Code implements protocol.Codable.
func (p *Progress) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.Cursor)
	protocol.List(c, &p.Gaps, maxGapCount)
}

func encodeIdentity(cluster protocol.Hash, key protocol.KeyID) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{formatVersion}, cluster[:]...), uint16(key))
}

func encodeRecordKey(paymentID string) []byte {
	return append(append(make([]byte, 0, 1+len(paymentID)), recordPrefix), paymentID...)
}

func encodeProgressKey(commitNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{progressPrefix}, commitNumber)
}

func decodeProgressKey(key []byte) (commitNumber uint64, err error) {
	if len(key) != 9 {
		return 0, fmt.Errorf("progress key has %d bytes, expected 9", len(key))
	}
	return binary.BigEndian.Uint64(key[1:]), nil
}
