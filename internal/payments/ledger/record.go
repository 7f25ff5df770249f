package ledger

import (
	"encoding/binary"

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

func (r *record) getOwner() int { return int(binary.LittleEndian.Uint16(r[ownerOffset:])) }

func appendRecord(page, id []byte, owner int) []byte {
	var r record
	r[0] = byte(copy(r[1:ownerOffset], id))
	binary.LittleEndian.PutUint16(r[ownerOffset:], uint16(owner))
	return append(page, r[:]...)
}

// recordPages holds the records in order of account number. Each page is a
// snapshot chunk as it is. Pages only grow, so snapshots share them.
type recordPages [][]byte

func (pages recordPages) getRecord(account int) *record {
	return (*record)(pages[uint(account)/recordsPerPage][uint(account)%recordsPerPage*recordSize:])
}
