package protocol

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// ResultsVersion is the first byte of BlockResults.Data. An entry for each request of the block follows.
// The entry of a request that executed no instruction is the byte 0. Any other is two varints, the member
// plus one and the distance back to the key's previous sequence, then one item per instruction.
const ResultsVersion = 1

// ListRequests iterates over the requests of every batch, in order.
func (f *FullBlock) ListRequests() iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		for _, batch := range f.Batches {
			for index := range batch.Requests {
				if !yield(&batch.Requests[index]) {
					return
				}
			}
		}
	}
}

// ExecutedRequest is a request whose instructions a block executed.
type ExecutedRequest struct {
	// Request has the key, session, number and digest.
	Request *Request
	Member  MemberID
	// Index counts the instructions that the block executed before the request's first one.
	Index uint32
	// PreviousSequence is the block of the key's previous executed request, possibly this block, or
	// 0 if there is none. It links the blocks of one key backwards.
	PreviousSequence Sequence
	// Results holds one item per instruction, as in Reply.
	Results []byte
	// ResultsOffset is the offset of Results in BlockResults.Data.
	ResultsOffset uint32
}

// ExecutedInstruction is one instruction with its result.
type ExecutedInstruction struct {
	// Index counts the instructions that the block executed before this one.
	Index  uint32
	Data   []byte
	Result []byte
}

// ListInstructions iterates over the instructions of the request.
func (r *ExecutedRequest) ListInstructions() iter.Seq[ExecutedInstruction] {
	return func(yield func(ExecutedInstruction) bool) {
		payload, results := r.Request.Payload, r.Results
		for offset := range uint32(r.Request.InstructionCount) {
			instruction := ExecutedInstruction{Index: r.Index + offset}
			instruction.Data, payload, _ = CutItem(payload)
			instruction.Result, results, _ = CutItem(results)
			if !yield(instruction) {
				return
			}
		}
	}
}

// DecodeResults returns the requests that block executed, in order. It leaves out registrations,
// duplicates and other requests that executed no instruction. The values alias its arguments.
func DecodeResults(block *FullBlock, results BlockResults) ([]ExecutedRequest, error) {
	return decodeResults(block.Block.Sequence, slices.Collect(block.ListRequests()), results)
}

func decodeResults(sequence Sequence, requests []*Request, results BlockResults) ([]ExecutedRequest, error) {
	if len(results.Data) == 0 || results.Data[0] != ResultsVersion {
		return nil, fmt.Errorf("%w: results of block %d do not have version %d", ErrMalformed, sequence, ResultsVersion)
	}
	executed := slices.Grow([]ExecutedRequest(nil), len(requests))
	data, index := results.Data[1:], uint32(0)
	for _, request := range requests {
		if len(data) > 0 && data[0] == 0 {
			data = data[1:]
			continue
		}
		entry := ExecutedRequest{Request: request, Index: index}
		rest, ok := entry.decode(data, sequence)
		if !ok {
			return nil, fmt.Errorf("%w: results of block %d do not match its request at index %d", ErrMalformed, sequence, index)
		}
		entry.ResultsOffset = uint32(len(results.Data) - len(rest) - len(entry.Results))
		executed, data = append(executed, entry), rest
		index += uint32(request.InstructionCount)
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%w: results of block %d have %d trailing bytes", ErrMalformed, sequence, len(data))
	}
	return executed, nil
}

func (r *ExecutedRequest) decode(data []byte, sequence Sequence) (rest []byte, ok bool) {
	memberPlusOne, memberSize := binary.Uvarint(data)
	if memberSize <= 0 || memberPlusOne-1 >= MaxMembers || r.Request.Kind != RequestExecute {
		return nil, false
	}
	distance, distanceSize := binary.Uvarint(data[memberSize:])
	if distanceSize <= 0 || distance > uint64(sequence) {
		return nil, false
	}
	data = data[memberSize+distanceSize:]
	rest = data
	for range r.Request.InstructionCount {
		if _, rest, ok = CutItem(rest); !ok {
			return nil, false
		}
	}
	r.Member, r.PreviousSequence = MemberID(memberPlusOne-1), sequence-Sequence(distance)
	r.Results = slices.Clip(data[:len(data)-len(rest)])
	return rest, ok
}

// DecodePreviousSequence reads the results of an executed RequestOpen or RequestFence: the last
// block before the registration in which the key executed an instruction, or 0 if there is none.
func DecodePreviousSequence(results []byte) (Sequence, error) {
	item, rest, ok := CutItem(results)
	if !ok || len(item) != 8 || len(rest) > 0 {
		return 0, fmt.Errorf("%w: registration results of %d bytes, expected one item of 8 bytes", ErrMalformed, len(results))
	}
	return Sequence(binary.BigEndian.Uint64(item)), nil
}
