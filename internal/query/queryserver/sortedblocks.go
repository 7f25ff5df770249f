package queryserver

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

const (
	// sortedCacheSize bounds the memory of a sortedBlockCache. It holds several seconds of the standard load.
	sortedCacheSize = 64 << 20
	// Beside its payload, a sortedBlock takes sortedBlockOverhead, and sortedItemOverhead for each entry and request.
	sortedBlockOverhead, sortedItemOverhead = 1 << 10, 256
)

// participantBlock is what one block holds for one participant. It is immutable.
type participantBlock struct {
	// MemberBlock has the requests that it signed.
	protocol.MemberBlock
	// linked has the instructions whose result has a link to it. linkedSize is their size in a page.
	linked     []query.Entry
	linkedSize int
	// previousSequence is the previous block with a link to it, or 0.
	previousSequence protocol.Sequence
}

func (p *participantBlock) hasInstruction(index uint32) bool {
	return query.FindEntry(p.linked, index) != nil || slices.ContainsFunc(p.Requests, func(request protocol.ExecutedRequest) bool {
		return index-request.Index < uint32(request.Request.InstructionCount)
	})
}

// sortedBlock is one block by participant.
type sortedBlock struct {
	parts map[protocol.MemberID]*participantBlock
	// empty is the part of every other participant.
	empty participantBlock
	size  int
}

// linkLister is application.ParticipantHost.AppendLinks.
type linkLister func(links []application.Link, result []byte, sequence uint64) []application.Link

func sortBlock(block *protocol.ExecutedBlock, appendLinks linkLister) (*sortedBlock, error) {
	requests, err := protocol.DecodeResults(&block.FullBlock, block.Results)
	if err != nil {
		return nil, err
	}
	header := block.Block
	sorted := &sortedBlock{parts: map[protocol.MemberID]*participantBlock{}, empty: participantBlock{MemberBlock: *protocol.NewMemberBlock(header)}}
	sorted.size = sortedBlockOverhead + int(header.PayloadSize()) + len(block.Results.Data)
	var entries []query.Entry
	var links []application.Link
	for _, request := range requests {
		if request.Request.Key.IsParticipant() {
			part := sorted.addItem(request.Member)
			part.Requests = append(part.Requests, request)
		}
		entries = query.AppendEntries(entries[:0], header.Sequence, header.Time, &request)
		for _, entry := range entries {
			links = appendLinks(links[:0], entry.Result, uint64(header.Sequence))
			for _, link := range links {
				sorted.addItem(protocol.MemberID(link.Member)).addEntry(entry, link)
			}
		}
	}
	return sorted, nil
}

// addItem returns the part of member, to which the caller adds an entry or a request.
func (b *sortedBlock) addItem(member protocol.MemberID) *participantBlock {
	b.size += sortedItemOverhead
	if b.parts[member] == nil {
		b.parts[member] = new(b.empty)
	}
	return b.parts[member]
}

func (p *participantBlock) addEntry(entry query.Entry, link application.Link) {
	if len(p.linked) == 0 {
		// The bound keeps a faulty application from making a reader loop.
		p.previousSequence = min(protocol.Sequence(link.PreviousSequence), entry.Sequence-1)
	}
	p.linked = append(p.linked, entry)
	p.linkedSize += len(entry.Instruction) + len(entry.Result) + query.ItemOverhead
}

// sortedBlockCache holds the blocks that participants have recently read, so that a replica sorts a new block once
// however many of them follow it. It is safe for concurrent use.
type sortedBlockCache struct {
	appendLinks linkLister
	// getLastLinkedSequence is that of HandlerConfig.
	getLastLinkedSequence func(member protocol.MemberID) (last, executed protocol.Sequence, err error)
	// executedSequence is one of its results. A call waits for the block that is being executed.
	executedSequence atomic.Uint64

	mutex  sync.Mutex
	blocks *simplelru.LRU[protocol.Sequence, *sortedBlock]
	size   int
}

func newSortedBlockCache(config *HandlerConfig) *sortedBlockCache {
	blocks, _ := simplelru.NewLRU[protocol.Sequence, *sortedBlock](math.MaxInt, nil) // It fails only for a size below 1.
	return &sortedBlockCache{appendLinks: config.AppendLinks, getLastLinkedSequence: config.GetLastLinkedSequence, blocks: blocks}
}

// hasExecuted reports whether the state has reached block sequence. member is any participant.
func (c *sortedBlockCache) hasExecuted(member protocol.MemberID, sequence protocol.Sequence) bool {
	if uint64(sequence) <= c.executedSequence.Load() {
		return true
	}
	_, executed, err := c.getLastLinkedSequence(member)
	if err != nil {
		return false
	}
	c.executedSequence.Store(uint64(executed))
	return sequence <= executed
}

func (c *sortedBlockCache) findBlock(sequence protocol.Sequence) *sortedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	block, _ := c.blocks.Get(sequence)
	return block
}

func (c *sortedBlockCache) addBlock(sequence protocol.Sequence, block *sortedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.blocks.Contains(sequence) {
		return
	}
	c.blocks.Add(sequence, block)
	for c.size += block.size; c.size > sortedCacheSize; {
		_, oldest, _ := c.blocks.RemoveOldest()
		c.size -= oldest.size
	}
}

// readParticipantBlock returns the part of the participant member in block sequence.
func (s *scanner) readParticipantBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (*participantBlock, error) {
	if err := s.slice.checkTime(); err != nil {
		return nil, err
	}
	s.bytesRead += selectionCost
	sorted := s.sortedBlocks.findBlock(sequence)
	if sorted == nil {
		// During a replay the log is ahead of the state, and the links of its later blocks may still be wrong.
		hasFinalLinks := s.sortedBlocks.hasExecuted(member, sequence)
		block, err := s.source.ReadExecutedBlock(ctx, sequence)
		if err == nil {
			sorted, err = sortBlock(&block, s.sortedBlocks.appendLinks)
		}
		if err != nil {
			return nil, fmt.Errorf("read block %d: %w", sequence, err)
		}
		s.bytesRead += sorted.size / skippedByteDivisor
		if hasFinalLinks {
			s.sortedBlocks.addBlock(sequence, sorted)
		}
	}
	if part := sorted.parts[member]; part != nil {
		return part, nil
	}
	return &sorted.empty, nil
}

// readSignedRequests returns the requests that the member of key executed in block sequence.
func (s *scanner) readSignedRequests(ctx context.Context, committee *protocol.Committee, key protocol.KeyID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	if !key.IsParticipant() {
		return s.source.ReadMemberBlock(ctx, committee.GetKeyOwner(key), sequence)
	}
	part, err := s.readParticipantBlock(ctx, committee.GetKeyOwner(key), sequence)
	if err != nil {
		return nil, err
	}
	return &part.MemberBlock, nil
}
