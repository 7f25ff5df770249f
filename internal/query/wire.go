// Package query lets a client read history from replicas without ordering a request. Handler is the
// replica's side. Reader is the client's side, and returns only what f+1 replicas back.
package query

import (
	"crypto/sha256"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const wireVersion = 1

type kind uint8

// The kinds of query. Correct replicas that hold the blocks give equal answers to kindChain and
// kindKeyHistory.
const (
	// kindBlocks asks for a blockPage that starts at First and runs towards Last, which may be lower.
	kindBlocks kind = iota + 1
	// kindChain asks for the result chain after block Last, which also covers every block hash.
	kindChain
	// kindKeyHistory asks for a KeyHistory of Key from block Last down to block First.
	kindKeyHistory
	// kindKeyHistoryDigest asks for the SHA-256 hash of the answer to kindKeyHistory.
	kindKeyHistoryDigest
	// kindAttestation asks for a signature on the instruction at Index of block Last.
	kindAttestation
	// kindLastExecuted asks for the replica's last executed sequence, once it has caught up.
	kindLastExecuted
	// kindState asks for the statePage at Index of the listing with ID Listing.
	kindState
)

// Page limits. A page ends with the block that reaches one. Those of key histories are part of the
// wire format, because replicas must agree on where a page ends.
const (
	maxPageBlocks  = 1024
	maxPageBytes   = 1 << 20
	maxScanBytes   = 4 << 20
	maxPageEntries = 1 << 18
	// itemOverhead is what an entry or a record counts towards maxPageBytes, apart from its content.
	itemOverhead = 32
)

type request struct {
	Kind    kind
	First   protocol.Sequence
	Last    protocol.Sequence
	Key     protocol.KeyID
	Index   uint32
	Listing uint64
}

func (r *request) Code(c *protocol.Codec) {
	version := uint8(wireVersion)
	if protocol.Uint8(c, &version); version != wireVersion {
		c.Fail("query has version %d, expected %d", version, wireVersion)
	}
	protocol.Uint8(c, &r.Kind)
	protocol.Uint64(c, &r.First)
	protocol.Uint64(c, &r.Last)
	protocol.Uint16(c, &r.Key)
	protocol.Uint32(c, &r.Index)
	protocol.Uint64(c, &r.Listing)
}

// blockPage holds consecutive blocks.
type blockPage struct {
	Blocks []protocol.ExecutedBlock
}

func (p *blockPage) Code(c *protocol.Codec) { protocol.List(c, &p.Blocks, maxPageBlocks) }

// Entry is an executed instruction at its position.
type Entry struct {
	Sequence protocol.Sequence
	// Index counts the instructions that the block executed before this one.
	Index       uint32
	Member      protocol.MemberID
	Instruction []byte
	Result      []byte
}

// Code implements protocol.Codable.
func (e *Entry) Code(c *protocol.Codec) {
	protocol.Uint64(c, &e.Sequence)
	protocol.Uint32(c, &e.Index)
	protocol.Uint16(c, &e.Member)
	c.Bytes(&e.Instruction, protocol.MaxRequestSize)
	c.Bytes(&e.Result, protocol.FailureResultSize)
}

// GetStatement returns the digest that a replica signs to attest every field of the entry.
func (e *Entry) GetStatement(committee *protocol.Committee) signing.Digest {
	return committee.Statement(protocol.TagReceipt, sha256.Sum256(protocol.Encode(e)))
}

// KeyHistory holds what one client key executed in a range of blocks, by descending sequence.
type KeyHistory struct {
	Entries []Entry
	// Next is the key's last block before this page, or 0 if there is none.
	Next protocol.Sequence
}

// Code implements protocol.Codable.
func (h *KeyHistory) Code(c *protocol.Codec) {
	protocol.List(c, &h.Entries, maxPageEntries)
	protocol.Uint64(c, &h.Next)
}

type sequenceAnswer struct {
	Sequence protocol.Sequence
}

func (a *sequenceAnswer) Code(c *protocol.Codec) { protocol.Uint64(c, &a.Sequence) }

// statePage holds consecutive records of the application's state. An empty page ends the listing.
type statePage struct {
	Records [][]byte
}

func (p *statePage) Code(c *protocol.Codec) {
	protocol.ListFunc(c, &p.Records, maxPageEntries, func(record *[]byte) { c.Bytes(record, maxPageBytes) })
}
