package query

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// Source holds executed blocks, possibly with gaps. It is safe for concurrent use.
type Source interface {
	ReadBlock(protocol.Sequence) (*protocol.FullBlock, error)
	ReadResults(protocol.Sequence) (protocol.BlockResults, error)
}

// scanner computes the answer to one query from a Source.
type scanner struct {
	source    Source
	bytesRead int
}

func (s *scanner) readBlock(sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	results, err := s.source.ReadResults(sequence)
	if err != nil {
		return protocol.ExecutedBlock{}, fmt.Errorf("read results of block %d: %w", sequence, err)
	}
	block, err := s.source.ReadBlock(sequence)
	if err != nil {
		return protocol.ExecutedBlock{}, fmt.Errorf("read block %d: %w", sequence, err)
	}
	s.bytesRead += int(block.Block.PayloadSize()) + len(results.Data)
	return protocol.ExecutedBlock{FullBlock: *block, Results: results}, nil
}

func (s *scanner) readRequests(sequence protocol.Sequence) ([]protocol.ExecutedRequest, error) {
	block, err := s.readBlock(sequence)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeResults(&block.FullBlock, block.Results)
}

// readBlockPage reads from block start towards block end, in either direction. It stops before the
// first block that the source lacks, and fails if that is start.
func (s *scanner) readBlockPage(start, end protocol.Sequence) (*blockPage, error) {
	page := &blockPage{}
	for sequence := start; len(page.Blocks) < maxPageBlocks && s.bytesRead < maxPageBytes; {
		block, err := s.readBlock(sequence)
		if err != nil && sequence == start {
			return nil, err
		}
		if err != nil {
			break
		}
		page.Blocks = append(page.Blocks, block)
		switch {
		case sequence < end:
			sequence++
		case sequence > end:
			sequence--
		default:
			return page, nil
		}
	}
	return page, nil //nolint:nilerr // A gap after the first block only ends the page.
}

func (s *scanner) readChain(sequence protocol.Sequence) (protocol.Hash, error) {
	block, err := s.readBlock(sequence)
	if err != nil {
		return protocol.Hash{}, err
	}
	return block.Results.Chain(block.Block.Hash), nil
}

// readKeyHistory follows the links between the blocks of key, so it reads no other block.
func (s *scanner) readKeyHistory(key protocol.KeyID, first, last protocol.Sequence) (*KeyHistory, error) {
	history := &KeyHistory{Next: last}
	pageBytes := 0
	for blockCount := 0; history.Next >= max(first, 1) && blockCount < maxPageBlocks &&
		pageBytes < maxPageBytes && s.bytesRead < maxScanBytes; blockCount++ {
		sequence := history.Next
		requests, err := s.readRequests(sequence)
		if err != nil {
			return nil, err
		}
		pageBytes += history.addBlock(key, sequence, requests)
		if history.Next == sequence {
			return nil, fmt.Errorf("client key %d executed nothing in block %d", key, sequence)
		}
	}
	return history, nil
}

// addBlock adds what key executed among the requests of one block, and returns its size in a page.
func (h *KeyHistory) addBlock(key protocol.KeyID, sequence protocol.Sequence, requests []protocol.ExecutedRequest) (size int) {
	for index := range requests {
		if request := &requests[index]; request.Request.Key == key {
			h.Next = min(h.Next, request.PreviousSequence)
			h.Entries = appendEntries(h.Entries, sequence, request)
			size += len(request.Request.Payload) + itemOverhead*int(request.Request.InstructionCount)
		}
	}
	return size
}

func (s *scanner) readEntry(sequence protocol.Sequence, index uint32) (*Entry, error) {
	requests, err := s.readRequests(sequence)
	if err != nil {
		return nil, err
	}
	for _, request := range requests {
		if index >= request.Index && index-request.Index < uint32(request.Request.InstructionCount) {
			return &appendEntries(nil, sequence, &request)[index-request.Index], nil
		}
	}
	return nil, fmt.Errorf("block %d has no instruction at index %d", sequence, index)
}

func appendEntries(entries []Entry, sequence protocol.Sequence, request *protocol.ExecutedRequest) []Entry {
	for instruction := range request.ListInstructions() {
		entries = append(entries, Entry{
			Sequence: sequence, Index: instruction.Index, Member: request.Member,
			Instruction: instruction.Data, Result: instruction.Result,
		})
	}
	return entries
}
