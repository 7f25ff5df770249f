// Package query lets a client read history from replicas without ordering a request. It holds the wire
// format and Reader, which returns only what f+1 replicas back. Package queryserver is the replica's side.
package query

import (
	"errors"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const wireVersion = 2

// ErrNeedsArchive means that a replica cannot answer a query without its archive. No client sees it: the replica
// repeats the query where waiting for the archive delays no other kind.
var ErrNeedsArchive = errors.New("the query needs the archive")

// Kind says what a Request asks for.
type Kind uint8

// The kinds of query. Correct replicas that hold the blocks give equal answers to KindChain and
// KindKeyHistory.
const (
	// KindBlocks asks for a BlockPage that starts at First and runs towards Last, which may be lower.
	KindBlocks Kind = iota + 1
	// KindChain asks for the result chain after block Last, which also covers every block hash.
	KindChain
	// KindKeyHistory asks for a KeyHistory of Key from block Last down to block First.
	KindKeyHistory
	// KindKeyHistoryDigest asks for the SHA-256 hash of the answer to KindKeyHistory.
	KindKeyHistoryDigest
	// KindAttestation asks for a signature under Epoch on the instruction at Index of block Last.
	KindAttestation
	// KindLastExecuted asks for a StateAnswer without data, once the replica has caught up. Its IsError is set
	// if the replica does not vote.
	KindLastExecuted
	// KindState asks for the StatePage at Index of the listing with ID Listing.
	KindState
	// KindApplication asks for the StateAnswer of the application to Payload, once the replica has caught up
	// and has executed block First.
	KindApplication
	// KindApplicationData is KindApplication with Sequence 0, so that replicas at different blocks can agree.
	KindApplicationData
	// KindEpochs asks only for the proofs of later epochs. Its answer is empty.
	KindEpochs
	// KindGovernance asks for the answer to the governance.Query in Payload, from a state not before block First.
	KindGovernance
	// KindQuorum asks for a QuorumClaim.
	KindQuorum
	// KindLinkedHistory asks for the LinkedHistory of the caller, a participant, from block Last or the last executed
	// one down to block First.
	KindLinkedHistory
	// KindLinkedHistoryDigest asks for the SHA-256 hash of the answer to KindLinkedHistory, once block Last is executed.
	// The page ends after Index blocks, unless that is 0.
	KindLinkedHistoryDigest
	// KindParticipants asks for a ParticipantPage with at most Listing entries from Index on, from a state not before block First.
	KindParticipants
	// KindFeed changes the subscription with ID Listing to the FeedMode in Index. Release v0.5.0 refuses it.
	KindFeed
)

// MayEndEarly, as Request.Listing of KindKeyHistory or KindLinkedHistory, lets the replica end the page when it has read
// for long, so that a slow archive gives short pages and no timeouts. Release v0.5.0 ignores it.
const MayEndEarly = 1

// Page limits. A page ends with the block that reaches one. Those of key histories are part of the
// wire format, because replicas must agree on where a page ends.
const (
	MaxPageBlocks = 1024
	MaxPageBytes  = 1 << 20
	// MaxKeyPageBlocks is low because each block of a key may take one read from object storage.
	MaxKeyPageBlocks = 128
	// MaxScanBytes bounds the payload of the blocks from which a key history is selected.
	MaxScanBytes      = 64 << 20
	MaxResponseProofs = 16
	maxPageEntries    = 1 << 18
	// ItemOverhead is what an entry or a record counts towards MaxPageBytes, apart from its content.
	ItemOverhead = 32
)

// Request is one query. Its kind says which fields it uses.
type Request struct {
	Kind Kind
	// Epoch is the latest that the client knows.
	Epoch   protocol.Epoch
	First   protocol.Sequence
	Last    protocol.Sequence
	Key     protocol.KeyID
	Index   uint32
	Listing uint64
	Payload []byte
}

// Code implements protocol.Codable.
func (r *Request) Code(c *protocol.Codec) {
	version := uint8(wireVersion)
	if protocol.Uint8(c, &version); version != wireVersion {
		c.Fail("query has version %d, expected %d", version, wireVersion)
	}
	protocol.Uint8(c, &r.Kind)
	protocol.Uint32(c, &r.Epoch)
	protocol.Uint64(c, &r.First)
	protocol.Uint64(c, &r.Last)
	protocol.Uint16(c, &r.Key)
	protocol.Uint32(c, &r.Index)
	protocol.Uint64(c, &r.Listing)
	c.Bytes(&r.Payload, clientapi.MaxQuerySize)
}

// Response answers a Request. A replica that knows a later epoch than the request sends the proofs that lead
// there instead of an answer, so every query keeps its client's committee current.
type Response struct {
	Proofs []*protocol.EpochProof
	Answer []byte
}

// Code implements protocol.Codable.
func (r *Response) Code(c *protocol.Codec) {
	protocol.PointerList(c, &r.Proofs, MaxResponseProofs)
	c.Bytes(&r.Answer, clientapi.MaxResponseSize)
}

// BlockPage holds consecutive blocks.
type BlockPage struct {
	Blocks []protocol.ExecutedBlock
}

// Code implements protocol.Codable. A decoded page has no block after the one that reaches MaxPageBytes.
func (p *BlockPage) Code(c *protocol.Codec) {
	size := 0
	protocol.ListFunc(c, &p.Blocks, MaxPageBlocks, func(block *protocol.ExecutedBlock) {
		if size >= MaxPageBytes {
			c.Fail("page continues after %d bytes, expected its end at %d", size, MaxPageBytes)
		} else if block.Code(c); c.IsDecoding() {
			size += int(block.Block.PayloadSize()) + len(block.Results.Data)
		}
	})
}

// KeyHistory holds what one client key executed in a range of blocks, by descending sequence.
type KeyHistory struct {
	Entries []Entry
	// Next is the key's last block before this page, or 0 if there is none. After a page without a
	// block of the key, it is the next block to search.
	Next protocol.Sequence
}

// Code implements protocol.Codable.
func (h *KeyHistory) Code(c *protocol.Codec) {
	protocol.List(c, &h.Entries, maxPageEntries)
	protocol.Uint64(c, &h.Next)
}

// AddBlock adds what key executed in block, and returns its size in a page.
func (h *KeyHistory) AddBlock(key protocol.KeyID, block *protocol.MemberBlock) (size int) {
	for index := range block.Requests {
		if request := &block.Requests[index]; request.Request.Key == key {
			h.Next = min(h.Next, request.PreviousSequence)
			h.Entries = AppendEntries(h.Entries, block.Sequence, block.Time, request)
			size += len(request.Request.Payload) + ItemOverhead*int(request.Request.InstructionCount)
		}
	}
	return size
}

// StateAnswer is an answer from the state after block Sequence.
type StateAnswer struct {
	Sequence protocol.Sequence
	// If IsError, Data is the text of the application's error.
	IsError bool
	Data    []byte
}

// Code implements protocol.Codable.
func (a *StateAnswer) Code(c *protocol.Codec) {
	protocol.Uint64(c, &a.Sequence)
	c.Bool(&a.IsError)
	c.Bytes(&a.Data, application.MaxAnswerSize)
}

// StatePage holds consecutive records of the application's state. An empty page ends the listing.
type StatePage struct {
	Records [][]byte
}

// Code implements protocol.Codable.
func (p *StatePage) Code(c *protocol.Codec) {
	protocol.ListFunc(c, &p.Records, maxPageEntries, func(record *[]byte) { c.Bytes(record, MaxPageBytes) })
}
