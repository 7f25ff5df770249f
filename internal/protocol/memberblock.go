package protocol

import (
	"fmt"
	"slices"
)

// MemberBlock is what one member executed in one block.
type MemberBlock struct {
	Sequence Sequence
	Time     Timestamp
	// BlockSize is the payload size of the whole block.
	BlockSize uint64
	Requests  []ExecutedRequest
}

// NewMemberBlock returns the MemberBlock of header, without requests.
func NewMemberBlock(header *Block) *MemberBlock {
	return &MemberBlock{Sequence: header.Sequence, Time: header.Time, BlockSize: header.PayloadSize()}
}

// SelectMemberBlock returns what member executed in a block. It hashes nothing, so the caller must trust
// its arguments, and the requests have no Digest.
func SelectMemberBlock(member MemberID, header *Block, encodedBatches [][]byte, results BlockResults) (*MemberBlock, error) {
	var requests []*Request
	for _, encoded := range encodedBatches {
		var batch Batch
		c := &Codec{buffer: encoded, decoding: true}
		batch.LanePosition.Code(c)
		ListFunc(c, &batch.Requests, maxBatchRequests, func(request *Request) {
			request.codeContent(c)
			request.codeSignature(c)
			requests = append(requests, request)
		})
		if c.err != nil {
			return nil, fmt.Errorf("batch of block %d: %w", header.Sequence, c.err)
		}
	}
	return selectMember(member, header, requests, results)
}

func selectMember(member MemberID, header *Block, requests []*Request, results BlockResults) (*MemberBlock, error) {
	executed, err := decodeResults(header.Sequence, requests, results)
	block := NewMemberBlock(header)
	block.Requests = slices.DeleteFunc(executed, func(request ExecutedRequest) bool { return request.Member != member })
	return block, err
}

// SelectMember returns what member executed in the block.
func (b *ExecutedBlock) SelectMember(member MemberID) (*MemberBlock, error) {
	return selectMember(member, b.Block, slices.Collect(b.ListRequests()), b.Results)
}
