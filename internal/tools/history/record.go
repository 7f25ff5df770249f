// Package history stores what clients sent and what they received, for the checker.
//
// A file is the 8 bytes "VSHIST", 0, version; the 32-byte cluster ID; and one zstd stream of
// records, each preceded by its size as a uvarint. Records appear in the order in which they
// completed. The layout of a record is documented at appendRecord.
//
// The package imports nothing from the product, so the checker shares no decoder with the replicas.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Outcome is what the client concluded about a request.
type Outcome uint8

const (
	// Saved means that f+1 replicas sent matching replies.
	Saved Outcome = iota + 1
	// Refused means that the request was certainly not executed.
	Refused
	// Unknown means that the request may or may not have been executed.
	Unknown
)

func (o Outcome) String() string {
	switch o {
	case Saved:
		return "saved"
	case Refused:
		return "refused"
	case Unknown:
		return "unknown"
	}
	return fmt.Sprintf("outcome(%d)", uint8(o))
}

// Record is one request. Its instructions share its times and its outcome.
//
// Times are Unix nanoseconds. A process reads the wall clock once and adds monotonic time to it, so
// differences within one Shard are exact, and differences between shards include their clock skew.
type Record struct {
	Shard  uint32 // the process that recorded it
	Member uint32
	Key    uint32 // index of the client key in the cluster file

	// Session, Number and Digest identify the signed request. They are zero if it was never signed.
	Session uint64
	Number  uint64
	Digest  [32]byte

	Due  int64 // when the schedule required it
	Sent int64 // when it was handed to the client
	Done int64 // when the outcome was known

	Outcome  Outcome
	Sequence uint64 // the block that executed it, if Saved
	Index    uint64 // the index that the replies gave its first instruction, if Saved

	Instructions [][]byte
	Results      [][]byte // one per instruction, if Saved
}

// maxRecordSize bounds the allocation that a damaged size prefix can cause.
const maxRecordSize = 64 << 20

var errMalformedRecord = errors.New("malformed history record")

// appendRecord appends the outcome byte, the digest, then as uvarints: shard, member, key, session,
// number, sequence, index, due, sent-due and done-sent, then the instructions and the results. A
// list is a count followed by size-prefixed items.
func appendRecord(buffer []byte, r *Record) []byte {
	buffer = append(buffer, byte(r.Outcome))
	buffer = append(buffer, r.Digest[:]...)
	for _, value := range [...]uint64{
		uint64(r.Shard), uint64(r.Member), uint64(r.Key), r.Session, r.Number, r.Sequence, r.Index,
		uint64(r.Due), uint64(r.Sent - r.Due), uint64(r.Done - r.Sent),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return appendList(appendList(buffer, r.Instructions), r.Results)
}

func appendList(buffer []byte, items [][]byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(items)))
	for _, item := range items {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(item))), item...)
	}
	return buffer
}

// decodeRecord returns a record whose instructions and results alias data.
func decodeRecord(data []byte) (*Record, error) {
	r := &Record{}
	if len(data) < 1+len(r.Digest) {
		return nil, errMalformedRecord
	}
	r.Outcome = Outcome(data[0])
	copy(r.Digest[:], data[1:])
	d := decoder{data: data[1+len(r.Digest):]}
	r.Shard, r.Member, r.Key = uint32(d.readUvarint()), uint32(d.readUvarint()), uint32(d.readUvarint())
	r.Session, r.Number, r.Sequence, r.Index = d.readUvarint(), d.readUvarint(), d.readUvarint(), d.readUvarint()
	r.Due = int64(d.readUvarint())
	r.Sent = r.Due + int64(d.readUvarint())
	r.Done = r.Sent + int64(d.readUvarint())
	r.Instructions, r.Results = d.readList(), d.readList()
	if d.failed || len(d.data) != 0 || r.Outcome < Saved || r.Outcome > Unknown {
		return nil, errMalformedRecord
	}
	return r, nil
}

type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readCount reads a count or size, which cannot exceed the number of remaining bytes.
func (d *decoder) readCount() int {
	count := d.readUvarint()
	if count > uint64(len(d.data)) {
		d.data, d.failed = nil, true
		return 0
	}
	return int(count)
}

func (d *decoder) readList() [][]byte {
	count := d.readCount()
	if count == 0 {
		return nil
	}
	items := make([][]byte, count)
	for i := range items {
		size := d.readCount()
		items[i], d.data = d.data[:size:size], d.data[size:]
	}
	return items
}
