package ledger

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"mirova.example/viewsync/payment"
)

const (
	ownerOffset    = 1 + payment.MaxAccountIDSize
	recordSize     = ownerOffset + 2
	recordsPerPage = 1 << 14
)

// record is the immutable part of an account: the ID's length (1 byte), the ID
// padded with zeros, and the owner (2 bytes, little-endian).
type record [recordSize]byte

func (r *record) getID() []byte { return r[1 : 1+r[0]] }

// hasID compares an ID of the size of most IBANs as two overlapping halves, since a loop would end in a
// mispredicted branch.
func (r *record) hasID(id []byte) bool {
	const halfSize = 16
	own := r.getID()
	if size := len(id); size == len(own) && size >= halfSize && size <= 2*halfSize {
		return isHalfEqual(own, id) && isHalfEqual(own[size-halfSize:], id[size-halfSize:])
	}
	return bytes.Equal(own, id)
}

func isHalfEqual(a, b []byte) bool {
	order := binary.LittleEndian
	return (order.Uint64(a[8:16])^order.Uint64(b[8:16]))|(order.Uint64(a[:8])^order.Uint64(b[:8])) == 0
}

func (r *record) getOwner() int { return int(binary.LittleEndian.Uint16(r[ownerOffset:])) }

// getText returns the ID without a copy. A record never changes.
func (r *record) getText() string { return unsafe.String(&r[1], r[0]) }

func (r *record) setAccount(id *payment.PaddedAccountID, owner int) {
	r[0], *(*[payment.MaxAccountIDSize]byte)(r[1:]) = id.Size, id.Text
	binary.LittleEndian.PutUint16(r[ownerOffset:], uint16(owner))
}

func appendRecord(page, id []byte, owner int) []byte {
	var r record
	var padded payment.PaddedAccountID
	padded.Size = byte(copy(padded.Text[:], id))
	r.setAccount(&padded, owner)
	return append(page, r[:]...)
}

// recordPages holds the records in order of account number. Each page is a
// snapshot chunk as it is. Pages only grow, so snapshots share them.
type recordPages [][]byte

func (pages recordPages) getRecord(account int) *record {
	return (*record)(pages[uint(account)/recordsPerPage][uint(account)%recordsPerPage*recordSize:])
}
