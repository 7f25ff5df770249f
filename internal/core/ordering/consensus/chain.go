// Package consensus orders blocks and changes views. It is deterministic and performs no I/O.
package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// Window is the number of sequences above the newest certified block for which proposals and
	// votes are kept, and the lag beyond which a replica counts as behind.
	Window = 2 * environment.MaxPipelineDepth
	// headerHorizon bounds the headers kept above the floor. Beyond it, only one hash per fetched
	// range is kept.
	headerHorizon = 16384
	// Committed blocks stay in memory for peers until they exceed either limit.
	maxRecentCount  = 2 * Window
	maxRecentWeight = 8 << 20
)

// Entry is a block header with the batches that are held so far.
type Entry struct {
	Block *protocol.Block
	// Items has one element per batch of the block; nil where the batch is missing.
	Items []*mempool.Item
	// ProposedAt is when the block arrived as a proposal; 0 if it was fetched.
	ProposedAt time.Duration
	// IsRequested is set while the missing batches are being fetched.
	IsRequested bool
	// IsStored is set once the block is queued for the log, for a PREPARE.
	IsStored bool

	proposal *protocol.Proposal
	// heldCount is the length of the prefix of Items that is known to be present.
	heldCount int
}

// GetFullBlock returns the block with its batches, which must all be held.
func (e *Entry) GetFullBlock() *protocol.FullBlock {
	full := &protocol.FullBlock{Block: e.Block, Batches: make([]*protocol.Batch, len(e.Items))}
	for index, item := range e.Items {
		full.Batches[index] = item.Batch
	}
	return full
}

// Chain is the tree of known blocks above the committed tip, and the path through it that commit
// certificates have decided.
type Chain struct {
	*environment.Context
	pool *mempool.Pool

	// Tip is the last committed block, and Lanes the lane positions after it.
	Tip   *protocol.Block
	Lanes protocol.Lanes
	// Certified is the highest verified commit certificate, or nil.
	Certified *protocol.Certificate
	// Floor is the checkpoint that a snapshot transfer is about to install, or 0.
	Floor protocol.Sequence

	entries    map[protocol.Hash]*Entry
	bySequence map[protocol.Sequence][]*Entry
	decided    map[protocol.Sequence]decision
	// unlinked lists, in ascending order, the decided sequences whose header is missing.
	unlinked     []protocol.Sequence
	recent       []*Entry
	recentWeight int
}

type decision struct {
	hash protocol.Hash
	// certificate is nil if a descendant decided the block.
	certificate *protocol.Certificate
}

// NewChain returns a chain whose last committed block is tip.
func NewChain(context *environment.Context, pool *mempool.Pool, tip *protocol.Block, lanes protocol.Lanes) *Chain {
	return &Chain{
		Context: context, pool: pool, Tip: tip, Lanes: lanes,
		entries:    map[protocol.Hash]*Entry{},
		bySequence: map[protocol.Sequence][]*Entry{},
		decided:    map[protocol.Sequence]decision{},
	}
}

// GetCertifiedID returns the highest block with a verified commit certificate.
func (c *Chain) GetCertifiedID() protocol.BlockID {
	if c.Certified == nil {
		return protocol.BlockID{}
	}
	return c.Certified.Block
}

// GetDecidedID returns the highest block that is known to be committed.
func (c *Chain) GetDecidedID() protocol.BlockID {
	if certified := c.GetCertifiedID(); certified.Sequence > c.Tip.Sequence {
		return certified
	}
	return c.Tip.ID()
}

// IsBehind reports whether the tip is too far from the decided block for this replica to prepare.
func (c *Chain) IsBehind() bool { return c.GetDecidedID().Sequence-c.Tip.Sequence > Window }

// IsBeyondHorizon reports whether sequence is too far ahead for its header to be kept.
func (c *Chain) IsBeyondHorizon(sequence protocol.Sequence) bool {
	return sequence > max(c.Tip.Sequence, c.Floor)+headerHorizon
}

// GetEntry returns the block with hash, if it is uncommitted or recently committed.
func (c *Chain) GetEntry(hash protocol.Hash) *Entry { return c.entries[hash] }

// GetHeader returns the header with hash, if it is in memory.
func (c *Chain) GetHeader(hash protocol.Hash) *protocol.Block {
	if entry := c.entries[hash]; entry != nil {
		return entry.Block
	}
	if hash == c.Tip.Hash {
		return c.Tip
	}
	return nil
}

// GetDecidedEntry returns the committed block at a sequence above the tip, if its header is known.
func (c *Chain) GetDecidedEntry(sequence protocol.Sequence) *Entry {
	if decision, found := c.decided[sequence]; found {
		return c.entries[decision.hash]
	}
	return nil
}

// FindBatch returns the batch at location, if it is in memory.
func (c *Chain) FindBatch(location protocol.BatchLocation) *protocol.Batch {
	index := int(location.Index)
	for _, entry := range c.bySequence[location.Sequence] {
		if index < len(entry.Items) && entry.Block.Batches[index].Digest == location.Digest && c.HasBatch(entry, index) {
			return entry.Items[index].Batch
		}
	}
	return nil
}

// AddHeader stores a header that a signature or a hash vouches for. It returns nil at or below the tip.
func (c *Chain) AddHeader(block *protocol.Block) *Entry {
	if block.Sequence <= c.Tip.Sequence {
		return nil
	}
	entry := c.entries[block.Hash]
	if entry != nil {
		return entry
	}
	entry = &Entry{Block: block, Items: make([]*mempool.Item, len(block.Batches))}
	c.entries[block.Hash] = entry
	c.bySequence[block.Sequence] = append(c.bySequence[block.Sequence], entry)
	if index, found := slices.BinarySearch(c.unlinked, block.Sequence); found && c.decided[block.Sequence].hash == block.Hash {
		c.unlinked = slices.Delete(c.unlinked, index, index+1)
		c.decide(block.Sequence-1, block.Parent)
	}
	return entry
}

// AddAncestors stores fetched headers, which are linked by hash in descending order from a needed one.
func (c *Chain) AddAncestors(headers []*protocol.Block) {
	first, last := headers[0], headers[len(headers)-1]
	if c.IsBeyondHorizon(first.Sequence) && c.decided[first.Sequence].hash == first.Hash {
		c.Mark("header_waypoint")
		c.decide(last.Sequence-1, last.Parent)
		return
	}
	for _, header := range headers {
		c.AddHeader(header)
	}
}

// AddStoredBlock restores an uncommitted block from the log.
func (c *Chain) AddStoredBlock(block *protocol.FullBlock) {
	if entry := c.AddHeader(block.Block); entry != nil {
		entry.IsStored = true
		for index, batch := range block.Batches {
			entry.Items[index] = mempool.NewItem(batch)
		}
	}
}

// AddCommitCertificate records a verified commit certificate.
func (c *Chain) AddCommitCertificate(certificate *protocol.Certificate) {
	if certificate.Block.Sequence > c.GetCertifiedID().Sequence {
		c.Certified = certificate
		c.decideCertified()
	}
}

func (c *Chain) decideCertified() {
	id := c.GetCertifiedID()
	if _, hasGap := c.findUnlinked(); hasGap && c.IsBeyondHorizon(id.Sequence) {
		return
	}
	c.decide(id.Sequence, id.Hash)
	if id.Sequence > c.Tip.Sequence {
		c.decided[id.Sequence] = decision{hash: id.Hash, certificate: c.Certified}
	}
}

// decide marks a block and its known ancestors as committed.
func (c *Chain) decide(sequence protocol.Sequence, hash protocol.Hash) {
	for ; sequence > c.Tip.Sequence; sequence-- {
		if previous, found := c.decided[sequence]; found {
			c.requireAgreement(sequence, previous.hash, hash)
			return
		}
		c.decided[sequence] = decision{hash: hash}
		entry := c.entries[hash]
		if entry == nil {
			index, _ := slices.BinarySearch(c.unlinked, sequence)
			c.unlinked = slices.Insert(c.unlinked, index, sequence)
			return
		}
		hash = entry.Block.Parent
	}
	if sequence == c.Tip.Sequence {
		c.requireAgreement(sequence, c.Tip.Hash, hash)
	}
}

func (c *Chain) requireAgreement(sequence protocol.Sequence, expected, actual protocol.Hash) {
	if expected != actual {
		c.Fail(fmt.Errorf("blocks %s and %s are both certified at sequence %d: more than %d replicas are faulty",
			expected, actual, sequence, c.Committee.MaxFaulty()))
	}
}

func (c *Chain) findUnlinked() (protocol.Sequence, bool) {
	index, _ := slices.BinarySearch(c.unlinked, c.Floor+1)
	if index == len(c.unlinked) {
		return 0, false
	}
	return c.unlinked[index], true
}

// FindMissingDecided returns a request for the lowest run of committed headers above the floor that
// is missing, and the runs that closely follow it, or nil.
func (c *Chain) FindMissingDecided() *protocol.HeaderRequest {
	sequence, found := c.findUnlinked()
	if !found {
		return nil
	}
	request := &protocol.HeaderRequest{Sequence: sequence, Hash: c.decided[sequence].hash, Count: 1}
	for below := sequence - 1; below > max(c.Tip.Sequence, c.Floor) && request.Count < protocol.MaxFetchItems; below-- {
		if _, isDecided := c.decided[below]; isDecided {
			break
		}
		request.Count++
	}
	// Each of a series of certificates without headers starts a run of its own. One request covers them,
	// since a round trip for each is slower than blocks commit.
	index, _ := slices.BinarySearch(c.unlinked, sequence+1)
	for _, above := range c.unlinked[index:] {
		distance := above - request.Sequence
		if distance > Window || c.IsBeyondHorizon(above) || int(request.Count)+int(distance) > protocol.MaxFetchItems {
			break
		}
		request.Sequence, request.Hash, request.Count = above, c.decided[above].hash, request.Count+uint16(distance)
	}
	return request
}

// GetPath returns the blocks from the child of the tip through target. If a header is missing, it
// returns a request for it instead. It returns neither if target does not extend the tip.
func (c *Chain) GetPath(target protocol.BlockID) (path []*Entry, isLinked bool, missing *protocol.HeaderRequest) {
	hash := target.Hash
	for sequence := target.Sequence; sequence > c.Tip.Sequence; sequence-- {
		entry := c.entries[hash]
		if entry == nil {
			return nil, false, &protocol.HeaderRequest{Sequence: sequence, Hash: hash, Count: uint16(min(sequence-c.Tip.Sequence, Window))}
		}
		path, hash = append(path, entry), entry.Block.Parent
	}
	if hash != c.Tip.Hash {
		return nil, false, nil
	}
	slices.Reverse(path)
	return path, true, nil
}

// GetLanesAfter returns the lane positions after path, which starts at the child of the tip.
func (c *Chain) GetLanesAfter(path []*Entry) (protocol.Lanes, error) {
	lanes := slices.Clone(c.Lanes)
	for _, entry := range path {
		if err := lanes.Advance(entry.Block); err != nil {
			return nil, err
		}
	}
	return lanes, nil
}

// HasBatch reports whether the batch at index of entry is held, and takes it from the pool if need be.
func (c *Chain) HasBatch(entry *Entry, index int) bool {
	if entry.Items[index] == nil {
		entry.Items[index] = c.pool.Find(&entry.Block.Batches[index])
	}
	return entry.Items[index] != nil
}

// IsComplete reports whether every batch of entry is held.
func (c *Chain) IsComplete(entry *Entry) bool {
	for entry.heldCount < len(entry.Items) && c.HasBatch(entry, entry.heldCount) {
		entry.heldCount++
	}
	return entry.heldCount == len(entry.Items)
}

// CommitNext advances the tip by one block, if that is decided and complete. It returns the block, or
// nil, and the block's own commit certificate, if it has one.
func (c *Chain) CommitNext() (*protocol.FullBlock, *protocol.Certificate) {
	sequence := c.Tip.Sequence + 1
	entry := c.GetDecidedEntry(sequence)
	if entry == nil || !c.IsComplete(entry) {
		return nil, nil
	}
	if err := c.Lanes.Advance(entry.Block); err != nil {
		c.Fail(fmt.Errorf("committed block is invalid: %w", err))
		return nil, nil
	}
	certificate := c.decided[sequence].certificate
	delete(c.decided, sequence)
	c.Tip = entry.Block
	c.pool.Commit(entry.Block)

	c.dropEntries(sequence)
	c.entries[entry.Block.Hash], c.bySequence[sequence] = entry, []*Entry{entry}
	c.recent = append(c.recent, entry)
	c.recentWeight += entry.Block.Weight()
	for len(c.recent) > maxRecentCount || c.recentWeight > maxRecentWeight {
		c.recentWeight -= c.recent[0].Block.Weight()
		c.dropEntries(c.recent[0].Block.Sequence)
		c.recent[0] = nil
		c.recent = c.recent[1:]
	}
	if len(c.decided) == 0 {
		c.decideCertified()
	}
	return entry.GetFullBlock(), certificate
}

func (c *Chain) dropEntries(sequence protocol.Sequence) {
	for _, entry := range c.bySequence[sequence] {
		delete(c.entries, entry.Block.Hash)
	}
	delete(c.bySequence, sequence)
}

// InstallSnapshot moves the tip up to a certified checkpoint.
func (c *Chain) InstallSnapshot(manifest *protocol.Manifest) {
	tip := manifest.Block
	if decision, found := c.decided[tip.Sequence]; found {
		c.requireAgreement(tip.Sequence, decision.hash, tip.Hash)
	}
	c.Tip, c.Lanes = tip, slices.Clone(manifest.Lanes)
	c.recent, c.recentWeight = nil, 0
	maps.DeleteFunc(c.entries, func(_ protocol.Hash, entry *Entry) bool { return entry.Block.Sequence <= tip.Sequence })
	maps.DeleteFunc(c.bySequence, func(sequence protocol.Sequence, _ []*Entry) bool { return sequence <= tip.Sequence })
	maps.DeleteFunc(c.decided, func(sequence protocol.Sequence, _ decision) bool { return sequence <= tip.Sequence })
	c.unlinked = slices.DeleteFunc(c.unlinked, func(sequence protocol.Sequence) bool { return sequence <= tip.Sequence })
	c.pool.Reset(tip, c.Lanes)
	c.decideCertified()
}
