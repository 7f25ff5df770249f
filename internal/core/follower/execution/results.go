package execution

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// BlockResults.Data is resultsVersion, then an entry for each request of the block. The entry of a
// request that executed no instruction is the byte 0. Any other is two varints, the member plus one
// and the distance back to the key's previous sequence, then one item per instruction.
const resultsVersion = 1

// resultWriter builds the results of one block. It implements application.ResultWriter.
type resultWriter struct {
	sequence    protocol.Sequence
	data        []byte
	resultCount uint32
}

func newResultWriter(sequence protocol.Sequence, requestCount, instructionCount int) resultWriter {
	const typicalEntrySize, typicalItemSize = 4, 4
	data := make([]byte, 0, 1+requestCount*typicalEntrySize+instructionCount*typicalItemSize)
	return resultWriter{sequence: sequence, data: append(data, resultsVersion)}
}

// getOutcome returns the outcome of a request that takes effect now.
func (w *resultWriter) getOutcome(request *protocol.Request) outcome {
	return outcome{digest: request.Digest, sequence: w.sequence, index: w.resultCount}
}

func (w *resultWriter) skipRequest() { w.data = append(w.data, 0) }

func (w *resultWriter) beginRequest(member protocol.MemberID, previousSequence protocol.Sequence) {
	w.data = binary.AppendUvarint(w.data, uint64(member)+1)
	w.data = binary.AppendUvarint(w.data, uint64(w.sequence-previousSequence))
}

// WriteResult implements application.ResultWriter.
func (w *resultWriter) WriteResult(result []byte) {
	if len(result) > application.MaxResultSize {
		panic(fmt.Sprintf("the application wrote a result of %d bytes, expected at most %d", len(result), application.MaxResultSize))
	}
	w.data = protocol.AppendItem(w.data, result)
	w.resultCount++
}

func listRequests(block *protocol.FullBlock) iter.Seq[*protocol.Request] {
	return func(yield func(*protocol.Request) bool) {
		for _, batch := range block.Batches {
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
	Request *protocol.Request
	Member  protocol.MemberID
	// Index counts the instructions that the block executed before the request's first one.
	Index uint32
	// PreviousSequence is the block of the key's previous executed request, possibly this block, or
	// 0 if there is none. It links the blocks of one key backwards.
	PreviousSequence protocol.Sequence
	// Results holds one item per instruction, as in protocol.Reply.
	Results []byte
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
			instruction.Data, payload, _ = protocol.CutItem(payload)
			instruction.Result, results, _ = protocol.CutItem(results)
			if !yield(instruction) {
				return
			}
		}
	}
}

// DecodeResults returns the requests that block executed, in order. It leaves out registrations,
// duplicates and other requests that executed no instruction. The values alias its arguments.
func DecodeResults(block *protocol.FullBlock, results protocol.BlockResults) ([]ExecutedRequest, error) {
	sequence := block.Block.Sequence
	if len(results.Data) == 0 || results.Data[0] != resultsVersion {
		return nil, fmt.Errorf("%w: results of block %d do not have version %d", protocol.ErrMalformed, sequence, resultsVersion)
	}
	var executed []ExecutedRequest
	data, index := results.Data[1:], uint32(0)
	for request := range listRequests(block) {
		if len(data) > 0 && data[0] == 0 {
			data = data[1:]
			continue
		}
		entry := ExecutedRequest{Request: request, Index: index}
		rest, ok := entry.decode(data, sequence)
		if !ok {
			return nil, fmt.Errorf("%w: results of block %d do not match its request at index %d", protocol.ErrMalformed, sequence, index)
		}
		executed, data = append(executed, entry), rest
		index += uint32(request.InstructionCount)
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%w: results of block %d have %d trailing bytes", protocol.ErrMalformed, sequence, len(data))
	}
	return executed, nil
}

func (r *ExecutedRequest) decode(data []byte, sequence protocol.Sequence) (rest []byte, ok bool) {
	memberPlusOne, memberSize := binary.Uvarint(data)
	if memberSize <= 0 || memberPlusOne-1 >= protocol.MaxReplicas || r.Request.Kind != protocol.RequestExecute {
		return nil, false
	}
	distance, distanceSize := binary.Uvarint(data[memberSize:])
	if distanceSize <= 0 || distance > uint64(sequence) {
		return nil, false
	}
	data = data[memberSize+distanceSize:]
	rest = data
	for range r.Request.InstructionCount {
		if _, rest, ok = protocol.CutItem(rest); !ok {
			return nil, false
		}
	}
	r.Member, r.PreviousSequence = protocol.MemberID(memberPlusOne-1), sequence-protocol.Sequence(distance)
	r.Results = slices.Clip(data[:len(data)-len(rest)])
	return rest, ok
}
