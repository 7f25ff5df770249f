package outgoingindex

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// resumableHash is what sha256.New returns, as its documentation states.
type resumableHash interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// partitionDigest computes the ledger's digest of a partition from its records alone.
type partitionDigest struct {
	hash resumableHash
	// remainingCount records of a payment.RecordGroup with the block time groupTime have yet to be added. requestHash
	// covers the group's request up to them.
	remainingCount int
	groupTime      int64
	requestHash    resumableHash
	buffer         []byte
}

func newPartitionDigest() *partitionDigest {
	return &partitionDigest{hash: sha256.New().(resumableHash), requestHash: sha256.New().(resumableHash)}
}

// addRecord hashes the part of payment.AppendRecord or payment.AppendRecordGroup that belongs to record. isAdjacent means
// that its position directly follows that of the previous record.
func (d *partitionDigest) addRecord(record *Record, isAdjacent bool) {
	if d.remainingCount > 0 {
		// A group implies the position and time of this record. No valid group has a result of size 0.
		if !isAdjacent || record.Time != d.groupTime {
			d.hashItem(d.hash, nil)
		}
		d.hashItem(d.hash, record.Result)
		d.addGroupInstruction(record.Instruction)
		return
	}
	recordCount, requestHeader := payment.DecodeGroupTrailer(record.Result)
	if recordCount == 0 {
		d.hashRecord(record)
		return
	}
	d.hashRecord(&Record{Sequence: record.Sequence, Index: record.Index, Time: record.Time, Result: record.Result})
	d.remainingCount = recordCount
	d.groupTime = record.Time
	d.requestHash.Reset()
	d.requestHash.Write(requestHeader)
	d.addGroupInstruction(record.Instruction)
}

func (d *partitionDigest) addGroupInstruction(instruction []byte) {
	d.hashItem(d.requestHash, instruction)
	d.remainingCount--
	if d.remainingCount == 0 {
		d.hash.Write(d.requestHash.Sum(d.buffer[:0]))
	}
}

func (d *partitionDigest) hashRecord(record *Record) {
	d.buffer = record.AppendEncoding(d.buffer[:0])
	d.hash.Write(d.buffer)
}

func (d *partitionDigest) hashItem(target hash.Hash, item []byte) {
	d.buffer = protocol.AppendItem(d.buffer[:0], item)
	target.Write(d.buffer)
}

// groupFieldsSize is the encoded size of remainingCount and groupTime.
const groupFieldsSize = 2 + 8

// encodeState returns the state of hash. Only within a group, the group's fields and the state of requestHash follow.
func (d *partitionDigest) encodeState() []byte {
	state, _ := d.hash.AppendBinary(nil) // It never fails for SHA-256.
	if d.remainingCount > 0 {
		state = binary.BigEndian.AppendUint16(state, uint16(d.remainingCount))
		state = binary.BigEndian.AppendUint64(state, uint64(d.groupTime))
		state, _ = d.requestHash.AppendBinary(state)
	}
	return state
}

// decodePartitionDigest is the inverse of encodeState.
func decodePartitionDigest(state []byte) (*partitionDigest, error) {
	d := newPartitionDigest()
	if hashStateSize := len(d.encodeState()); len(state) > hashStateSize+groupFieldsSize {
		group := state[hashStateSize:]
		state = state[:hashStateSize]
		d.remainingCount = int(binary.BigEndian.Uint16(group))
		d.groupTime = int64(binary.BigEndian.Uint64(group[2:]))
		if err := d.requestHash.UnmarshalBinary(group[groupFieldsSize:]); err != nil {
			return nil, err
		}
	}
	return d, d.hash.UnmarshalBinary(state)
}
