package payment

import "encoding/binary"

// Record is an executed transfer or refusal whose result satisfies IsRecorded. The ledger keeps, for each member
// and partition, the number of records and the SHA-256 hash of their concatenated encodings in order
// of execution. A copy of an index with that count and hash is complete and unaltered. See also RecordGroup.
type Record struct {
	Sequence uint64
	// Index counts the instructions that the block executed before this one.
	Index uint32
	// Time is the block's time in Unix nanoseconds.
	Time        int64
	Instruction []byte
	Result      []byte
}

// AppendRecord appends sequence and index (varints), time (8 bytes), and the instruction and the
// result, each after its size (varint).
func AppendRecord(buffer []byte, record *Record) []byte {
	buffer = binary.AppendUvarint(buffer, record.Sequence)
	buffer = binary.AppendUvarint(buffer, uint64(record.Index))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(record.Time))
	buffer = append(binary.AppendUvarint(buffer, uint64(len(record.Instruction))), record.Instruction...)
	return append(binary.AppendUvarint(buffer, uint64(len(record.Result))), record.Result...)
}
