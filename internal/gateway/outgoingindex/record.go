package outgoingindex

import (
	"cmp"
	"encoding/binary"
	"errors"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

var errMalformedRecord = errors.New("the record is not an executed transfer or refusal")

// Record is an executed transfer, cancellation or refusal, or the final outcome of a reservation.
type Record struct {
	Sequence protocol.Sequence
	Index    uint32
	// Time is the block's time in Unix nanoseconds. It is 0 under protocol version 1.
	Time        int64
	Instruction []byte
	Result      []byte
	// Opened, unless it is nil, is the result of payment.OpenTransfer for Instruction. The outbox never stores it.
	Opened []byte
	// MayOmitDetails is the argument of payment.Comparison.IsRepeat for the record. The outbox never stores it.
	MayOmitDetails bool
}

// GetContent returns Opened if it is set, and otherwise Instruction.
func (r *Record) GetContent() []byte {
	if r.Opened != nil {
		return r.Opened
	}
	return r.Instruction
}

// AppendEncoding appends the bytes that the ledger's digest covers, which are also those on disk.
func (r *Record) AppendEncoding(buffer []byte) []byte {
	return payment.AppendRecord(buffer, &payment.Record{
		Sequence: uint64(r.Sequence), Index: r.Index, Time: r.Time, Instruction: r.Instruction, Result: r.Result,
	})
}

// decodeRecord is the inverse of AppendEncoding. The record's slices point into data.
func decodeRecord(data []byte) (record Record, err error) {
	takeBytes := func(size uint64) (taken []byte) {
		if size > uint64(len(data)) {
			err = errMalformedRecord
			return make([]byte, 8)
		}
		taken, data = data[:size:size], data[size:]
		return taken
	}
	takeVarint := func() uint64 {
		value, size := binary.Uvarint(data)
		if size <= 0 {
			err = errMalformedRecord
			return 0
		}
		data = data[size:]
		return value
	}
	record = Record{
		Sequence: protocol.Sequence(takeVarint()), Index: uint32(takeVarint()), Time: int64(binary.LittleEndian.Uint64(takeBytes(8))),
		Instruction: takeBytes(takeVarint()), Result: takeBytes(takeVarint()),
	}
	if len(data) > 0 {
		err = errMalformedRecord
	}
	return record, err
}

func (r *Record) comparePosition(sequence protocol.Sequence, index uint32) int {
	return cmp.Or(cmp.Compare(r.Sequence, sequence), cmp.Compare(r.Index, index))
}

func (r *Record) getPartition() (payment.Date, error) {
	result, err := payment.DecodeResult(r.Result)
	return result.Partition, err
}
