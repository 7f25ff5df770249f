package queryserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// Source holds the history that the replica has itself executed or verified, possibly with gaps. The replica
// signs and confirms whatever it returns. It is safe for concurrent use.
type Source interface {
	ReadExecutedBlock(context.Context, protocol.Sequence) (protocol.ExecutedBlock, error)
	ReadMemberBlock(context.Context, protocol.MemberID, protocol.Sequence) (*protocol.MemberBlock, error)
}

// Selecting a member's requests costs their size, plus selectionCost, plus the size of their block divided by
// skippedByteDivisor: the log checksums the other requests but does not hash them.
const (
	selectionCost      = 512
	skippedByteDivisor = 32
)

// maxPageTime is the time after which a page ends, if its reader can verify a shorter one. It is below the reader's hedge delay.
const maxPageTime = 250 * time.Millisecond

// newPageDeadline returns a function that reports whether the page of request has used up its time.
func newPageDeadline(request *query.Request) (hasPassed func() bool) {
	isPage := request.Kind == query.KindKeyHistory || request.Kind == query.KindLinkedHistory
	mayEndEarly := request.Kind == query.KindBlocks || isPage && request.Listing == query.MayEndEarly
	start := time.Now()
	return func() bool { return mayEndEarly && time.Since(start) > maxPageTime }
}

// scanner computes the answer to one query from a Source.
type scanner struct {
	source    Source
	bytesRead int
	// sortedBlocks is nil if the application takes no participants.
	sortedBlocks *sortedBlockCache
	// progress is set for the query of a participant.
	progress *progress
	slice    timeSlice
}

func (s *scanner) readBlock(ctx context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	block, err := s.source.ReadExecutedBlock(ctx, sequence)
	if err != nil {
		return block, fmt.Errorf("read block %d: %w", sequence, err)
	}
	s.bytesRead += int(block.Block.PayloadSize()) + len(block.Results.Data)
	return block, nil
}

// readBlockPage reads from block request.First towards block request.Last, in either direction. It stops before the
// first block that the source lacks, and fails if that is request.First.
func (s *scanner) readBlockPage(ctx context.Context, request *query.Request) (*query.BlockPage, error) {
	start, end := request.First, request.Last
	page, hasDeadlinePassed := &query.BlockPage{}, newPageDeadline(request)
	for sequence := start; len(page.Blocks) < query.MaxPageBlocks && s.bytesRead < query.MaxPageBytes; {
		block, err := s.readBlock(ctx, sequence)
		if err != nil && sequence == start {
			return nil, err
		}
		if err != nil {
			break
		}
		page.Blocks = append(page.Blocks, block)
		switch {
		case hasDeadlinePassed():
			return page, nil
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

func (s *scanner) readChain(ctx context.Context, sequence protocol.Sequence) (protocol.Hash, error) {
	block, err := s.readBlock(ctx, sequence)
	if err != nil {
		return protocol.Hash{}, err
	}
	return block.Results.Chain(block.Block.Hash), nil
}

// readKeyHistory searches from request.Last down for a block of the key, and from there follows the links between
// its blocks, so it reads no other.
func (s *scanner) readKeyHistory(ctx context.Context, committee *protocol.Committee, request *query.Request) (*query.KeyHistory, error) {
	maxPageBytes := query.MaxPageBytes
	if request.Key.IsParticipant() && s.sortedBlocks != nil {
		maxPageBytes = query.MaxParticipantPageBytes
	} else if int(request.Key) >= len(committee.ClientKeys) {
		return nil, fmt.Errorf("client key is %d, expected less than %d", request.Key, len(committee.ClientKeys))
	}
	history := &query.KeyHistory{Next: request.Last}
	pageBytes, scanBytes := 0, 0
	hasDeadlinePassed := newPageDeadline(request)
	for blockCount := 0; history.Next >= max(request.First, 1) && blockCount < query.MaxKeyPageBlocks &&
		pageBytes < maxPageBytes && scanBytes < query.MaxScanBytes; blockCount++ {
		sequence := history.Next
		block, err := s.readSignedRequests(ctx, committee, request.Key, sequence)
		if err != nil && blockCount > 0 && !errors.Is(err, query.ErrNeedsArchive) {
			break // The reader may not need the blocks below a gap.
		}
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", sequence, err)
		}
		size := history.AddBlock(request.Key, block)
		pageBytes, scanBytes = pageBytes+size, scanBytes+int(block.BlockSize)
		s.bytesRead += size + selectionCost + int(block.BlockSize)/skippedByteDivisor
		history.Next = min(history.Next, sequence-1)
		// The reader takes an empty page for a refusal.
		if len(history.Entries) > 0 && hasDeadlinePassed() {
			break
		}
	}
	return history, nil
}

func (s *scanner) readEntry(ctx context.Context, sequence protocol.Sequence, index uint32) (*query.Entry, error) {
	block, err := s.readBlock(ctx, sequence)
	if err != nil {
		return nil, err
	}
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	if err != nil {
		return nil, err
	}
	for _, request := range requests {
		if index >= request.Index && index-request.Index < uint32(request.Request.InstructionCount) {
			return &query.AppendEntries(nil, sequence, block.Block.Time, &request)[index-request.Index], nil
		}
	}
	return nil, fmt.Errorf("block %d has no instruction at index %d", sequence, index)
}
