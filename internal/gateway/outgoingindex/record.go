package outgoingindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const uetrLength = 36

var errMalformedRecord = errors.New("the record is not an executed transfer")

// Record is an executed transfer.
type Record struct {
	Sequence protocol.Sequence
	Index    uint32
	// Time is the block's time in Unix nanoseconds. It is 0 under protocol version 1.
	Time        int64
	Instruction []byte
	Result      []byte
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

// identifiers are the keys of a record.
type identifiers struct {
	paymentID string
	// uetr may be empty.
	uetr string
	// originalKey is empty unless the record is a return.
	originalKey string
	isDated     bool
}

// InstructionPool holds values of *payment.Instruction, and saves an allocation of 640 bytes for each use.
var InstructionPool = sync.Pool{New: func() any { return new(payment.Instruction) }}

func (r *Record) getIdentifiers() (identifiers, error) {
	instruction := InstructionPool.Get().(*payment.Instruction)
	defer InstructionPool.Put(instruction)
	if instruction.Decode(r.Instruction) != nil || instruction.Kind != payment.KindTransfer {
		return identifiers{}, errMalformedRecord
	}
	keys := identifiers{paymentID: string(instruction.ID), uetr: string(instruction.UETR), isDated: instruction.Date != 0}
	if instruction.Purpose == payment.PurposeReturn {
		original := instruction.CopyOriginal()
		keys.originalKey = GetPositionKey(original.Sequence, original.Index)
	}
	// Version 1 kept a UETR only as the payment ID.
	if instruction.Version == 1 && len(keys.paymentID) == uetrLength {
		keys.uetr = strings.ToLower(keys.paymentID)
	}
	return keys, nil
}

// listKeys puts IDs and UETRs in one key space, so a UETR that is also the ID takes one index entry.
func listKeys(encoded []byte) ([]string, error) {
	record, err := decodeRecord(encoded)
	if err != nil {
		return nil, err
	}
	keys, err := record.getIdentifiers()
	listed := []string{keys.paymentID}
	if keys.uetr != "" && keys.uetr != keys.paymentID {
		listed = append(listed, keys.uetr)
	}
	if keys.originalKey != "" {
		listed = append(listed, keys.originalKey)
	}
	return listed, err
}

// selectRecord returns the record that holds a key, among those whose identifiers satisfy hasKey. That
// is the first undated one, which never expires, or else the last: the earlier ones had expired.
func selectRecord(values [][]byte, hasKey func(identifiers) bool) (selected *Record, err error) {
	isSelectedDated := true
	for _, value := range values {
		record, err := decodeRecord(value)
		keys, keysErr := record.getIdentifiers()
		if err := cmp.Or(err, keysErr); err != nil {
			return nil, err
		}
		isLater := selected == nil || record.comparePosition(selected.Sequence, selected.Index) > 0
		if hasKey(keys) && (isSelectedDated && (isLater || !keys.isDated) || !keys.isDated && !isLater) {
			selected, isSelectedDated = &record, keys.isDated
		}
	}
	return selected, nil
}
