package archive

import (
	"fmt"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// A group stores consecutive blocks by member, so that reading one member's history touches no other's.
// Each member that executed something has a frame of protocol.MemberBlock values, with its executed
// requests and their results. The first frame holds the rest of each block, as a skeleton.

const (
	// blockOverhead is what a block counts towards groupSize, apart from its payload and results.
	blockOverhead  = 256
	maxGroupBlocks = groupSize / blockOverhead
	// maxBlockRequests exceeds what protocol.MaxBlockWeight admits.
	maxBlockRequests = 1 << 13
)

// rawFrame is the content of a frame.
type rawFrame struct {
	member protocol.MemberID
	data   []byte
}

// skeleton is a block without its executed requests and their results.
type skeleton struct {
	header      *protocol.Block
	certificate *protocol.Certificate
	// results lacks the bytes of each protocol.ExecutedRequest.Results.
	results protocol.BlockResults
	batches []batchSkeleton
}

type batchSkeleton struct {
	slots     []requestSlot
	signature protocol.Signature
}

// requestSlot is a request that executed nothing or, if that is nil, the next request in the frame of member.
type requestSlot struct {
	request *protocol.Request
	member  protocol.MemberID
}

// Code implements protocol.Codable.
func (s *skeleton) Code(c *protocol.Codec) {
	protocol.Pointer(c, &s.header)
	protocol.Optional(c, &s.certificate)
	s.results.Code(c)
	protocol.ListFunc(c, &s.batches, protocol.MaxBlockBatches, func(batch *batchSkeleton) {
		protocol.ListFunc(c, &batch.slots, maxBlockRequests, func(slot *requestSlot) {
			protocol.Optional(c, &slot.request)
			protocol.Uint16(c, &slot.member)
		})
		c.Fixed(batch.signature[:])
	})
}

func codeSkeletons(skeletons *[]skeleton) codeFunc {
	return func(c *protocol.Codec) { protocol.List(c, skeletons, maxGroupBlocks) }
}

func codeMemberBlocks(blocks *[]protocol.MemberBlock) codeFunc {
	return func(c *protocol.Codec) {
		protocol.ListFunc(c, blocks, maxGroupBlocks, func(block *protocol.MemberBlock) {
			protocol.Uint64(c, &block.Sequence)
			protocol.Uint64(c, &block.Time)
			protocol.Uint64(c, &block.BlockSize)
			protocol.ListFunc(c, &block.Requests, maxBlockRequests, func(request *protocol.ExecutedRequest) {
				protocol.Uint16(c, &request.Member)
				protocol.Uint32(c, &request.Index)
				protocol.Uint64(c, &request.PreviousSequence)
				protocol.Uint32(c, &request.ResultsOffset)
				protocol.Pointer(c, &request.Request)
				c.Bytes(&request.Results, protocol.MaxResultsSize)
			})
		})
	}
}

// getFrameOwner returns the member whose frame holds request. All participants share one frame, which only reads of
// whole blocks use, because thousands of small frames would not compress.
func getFrameOwner(request *protocol.ExecutedRequest) protocol.MemberID {
	if request.Request.Key.IsParticipant() {
		return protocol.MaxReplicas
	}
	return request.Member
}

// encodeGroup returns the frames of blocks.
func encodeGroup(blocks []*Block) ([]rawFrame, error) {
	skeletons, members := make([]skeleton, len(blocks)), map[protocol.MemberID][]protocol.MemberBlock{}
	for index, block := range blocks {
		executed, err := protocol.DecodeResults(&block.FullBlock, block.Results)
		if err != nil {
			return nil, err
		}
		skeletons[index] = newSkeleton(block, executed)
		for _, request := range executed {
			owner := getFrameOwner(&request)
			list := members[owner]
			if len(list) == 0 || list[len(list)-1].Sequence != block.Block.Sequence {
				list = append(list, *protocol.NewMemberBlock(block.Block))
				members[owner] = list
			}
			list[len(list)-1].Requests = append(list[len(list)-1].Requests, request)
		}
	}
	frames := []rawFrame{{data: protocol.Encode(codeSkeletons(&skeletons))}}
	for _, member := range slices.Sorted(maps.Keys(members)) {
		frames = append(frames, rawFrame{member, encodeMemberBlocks(members[member])})
	}
	return frames, nil
}

func encodeMemberBlocks(blocks []protocol.MemberBlock) []byte {
	const maxRequestOverhead = 64
	capacity := 0
	for _, block := range blocks {
		for _, request := range block.Requests {
			capacity += request.Request.Size() + len(request.Results) + maxRequestOverhead
		}
	}
	return protocol.Append(make([]byte, 0, capacity), codeMemberBlocks(&blocks))
}

func newSkeleton(block *Block, executed []protocol.ExecutedRequest) skeleton {
	s := skeleton{header: block.Block, certificate: block.Certificate, results: protocol.BlockResults{PreviousChain: block.Results.PreviousChain}}
	resultsOffset := 0
	for _, batch := range block.Batches {
		slots := make([]requestSlot, len(batch.Requests))
		for index := range slots {
			if request := &batch.Requests[index]; len(executed) == 0 || executed[0].Request != request {
				slots[index].request = request
				continue
			}
			slots[index].member = getFrameOwner(&executed[0])
			s.results.Data = append(s.results.Data, block.Results.Data[resultsOffset:executed[0].ResultsOffset]...)
			resultsOffset, executed = int(executed[0].ResultsOffset)+len(executed[0].Results), executed[1:]
		}
		s.batches = append(s.batches, batchSkeleton{slots, batch.Signature})
	}
	s.results.Data = append(s.results.Data, block.Results.Data[resultsOffset:]...)
	return s
}

// decodeGroup reverses encodeGroup. The batches of each block match its header.
func decodeGroup(frames []rawFrame) ([]*Block, error) {
	var skeletons []skeleton
	if err := protocol.Decode(frames[0].data, codeSkeletons(&skeletons)); err != nil {
		return nil, err
	}
	queues := map[protocol.MemberID][]protocol.ExecutedRequest{}
	for _, next := range frames[1:] {
		var memberBlocks []protocol.MemberBlock
		if err := protocol.Decode(next.data, codeMemberBlocks(&memberBlocks)); err != nil {
			return nil, err
		}
		for _, block := range memberBlocks {
			queues[next.member] = append(queues[next.member], block.Requests...)
		}
	}
	blocks := make([]*Block, len(skeletons))
	for index := range skeletons {
		var err error
		if blocks[index], err = skeletons[index].assembleBlock(queues); err != nil {
			return nil, fmt.Errorf("block %d: %w", skeletons[index].header.Sequence, err)
		}
	}
	return blocks, nil
}

var errFrameMismatch = fmt.Errorf("%w: the member frames do not match the block header", protocol.ErrMalformed)

// assembleBlock completes the skeleton with requests that it takes from the members' queues.
func (s *skeleton) assembleBlock(queues map[protocol.MemberID][]protocol.ExecutedRequest) (*Block, error) {
	if len(s.batches) != len(s.header.Batches) {
		return nil, errFrameMismatch
	}
	block := &Block{Certificate: s.certificate}
	block.Block, block.Results.PreviousChain = s.header, s.results.PreviousChain
	otherResults := s.results.Data
	for batchIndex, stored := range s.batches {
		requests := make([]*protocol.Request, len(stored.slots))
		for index, slot := range stored.slots {
			if requests[index] = slot.request; slot.request != nil {
				continue
			}
			queue := queues[slot.member]
			if len(queue) == 0 {
				return nil, errFrameMismatch
			}
			distance := int(queue[0].ResultsOffset) - len(block.Results.Data)
			if distance < 0 || distance > len(otherResults) {
				return nil, errFrameMismatch
			}
			block.Results.Data = append(append(block.Results.Data, otherResults[:distance]...), queue[0].Results...)
			requests[index], queues[slot.member], otherResults = queue[0].Request, queue[1:], otherResults[distance:]
		}
		reference := s.header.Batches[batchIndex]
		batch := protocol.AssembleBatch(reference.LanePosition, requests, func(protocol.Hash) protocol.Signature { return stored.signature })
		if batch.BatchRef != reference {
			return nil, errFrameMismatch
		}
		block.Batches = append(block.Batches, batch)
	}
	block.Results.Data = append(block.Results.Data, otherResults...)
	return block, nil
}
