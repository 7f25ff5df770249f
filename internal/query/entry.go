package query

import (
	"crypto/sha256"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// Entry is an executed instruction at its position.
type Entry struct {
	Sequence protocol.Sequence
	// Index counts the instructions that the block executed before this one.
	Index       uint32
	Member      protocol.MemberID
	Instruction []byte
	Result      []byte
	// Time is that of the block, or 0 in protocol version 1.
	Time protocol.Timestamp
}

// Code implements protocol.Codable.
func (e *Entry) Code(c *protocol.Codec) {
	protocol.Uint64(c, &e.Sequence)
	protocol.Uint32(c, &e.Index)
	protocol.Uint16(c, &e.Member)
	c.Bytes(&e.Instruction, protocol.MaxRequestSize)
	c.Bytes(&e.Result, protocol.FailureResultSize)
	protocol.Uint64(c, &e.Time)
}

// GetStatement returns the digest that a replica of committee signs to attest the entry. Protocol version 1
// has no time, so its statement leaves that field out.
func (e *Entry) GetStatement(committee *protocol.Committee) signing.Digest {
	const timeSize = 8
	encoded := protocol.Encode(e)
	if committee.Version == protocol.Version1 && e.Time == 0 {
		encoded = encoded[:len(encoded)-timeSize]
	}
	return committee.Statement(protocol.TagReceipt, sha256.Sum256(encoded))
}

// AppendEntries appends the instructions of request, which the block at sequence executed, to entries.
func AppendEntries(entries []Entry, sequence protocol.Sequence, blockTime protocol.Timestamp, request *protocol.ExecutedRequest) []Entry {
	for instruction := range request.ListInstructions() {
		entries = append(entries, Entry{
			Sequence: sequence, Index: instruction.Index, Member: request.Member,
			Instruction: instruction.Data, Result: instruction.Result, Time: blockTime,
		})
	}
	return entries
}

// AppendBlockEntries appends the instructions that block executed to entries.
func AppendBlockEntries(entries []Entry, block *protocol.FullBlock, results protocol.BlockResults) ([]Entry, error) {
	requests, err := protocol.DecodeResults(block, results)
	for index := range requests {
		entries = AppendEntries(entries, block.Block.Sequence, block.Block.Time, &requests[index])
	}
	return entries, err
}

// ListEntries returns the instructions that blocks executed.
func ListEntries(blocks []protocol.ExecutedBlock) (entries []Entry, err error) {
	for index := 0; index < len(blocks) && err == nil; index++ {
		entries, err = AppendBlockEntries(entries, &blocks[index].FullBlock, blocks[index].Results)
	}
	return entries, err
}
