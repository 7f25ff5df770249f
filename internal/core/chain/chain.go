// Package chain holds the tree of known blocks above the committed tip, and the path through it that
// commit certificates and epoch proofs have decided. It is deterministic and performs no I/O.
package chain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// Window is the number of sequences above the newest certified block for which proposals and
	// votes are kept, and the lag up to which a replica never counts as behind.
	Window = 2 * environment.MaxPipelineDepth
	// headerHorizon bounds the headers kept above the floor. Beyond it, only one hash per fetched
	// range is kept.
	headerHorizon = 16384
	// Committed blocks stay in memory for peers until they exceed either limit.
	maxRecentCount  = 2 * Window
	maxRecentWeight = 8 << 20
)

// BatchSource holds batches that arrived ahead of their blocks.
type BatchSource interface {
	// FindBatch returns the batch that ref names, or nil.
	FindBatch(ref *protocol.BatchRef) *protocol.Batch
	// HandleRetainedBatch is called for each batch that is kept for a block while the chain is behind.
	HandleRetainedBatch(ref *protocol.BatchRef)
	// HandleCommit is called with each new tip that extends the previous one.
	HandleCommit(block *protocol.Block)
	// HandleSnapshot is called after the tip has jumped.
	HandleSnapshot()
}

// Chain lives as long as the process, and spans epochs.
type Chain struct {
	runtime   environment.Runtime
	timing    *peers.Timing
	committee *protocol.Committee
	batches   BatchSource

	tip        *protocol.Block
	lanes      protocol.Lanes
	certified  *protocol.Certificate
	floor      protocol.Sequence
	hasBacklog bool
	// decisionTimes covers the last maxLagBlockCount sequences, in ascending order.
	decisionTimes []decisionTime
	// decidedBytes is the highest TotalBytes among the decided headers that have been seen in this epoch.
	decidedBytes uint64

	entries    map[protocol.Hash]*Entry
	bySequence map[protocol.Sequence][]*Entry
	decided    map[protocol.Sequence]decision
	// unlinked lists, in ascending order, the decided sequences whose header is missing.
	unlinked     []protocol.Sequence
	recent       []*Entry
	recentWeight int
	// retainedSize is the size of the batches of the entries above the tip. awaited holds missing ones by digest.
	retainedSize int
	awaited      map[protocol.Hash]awaitedBatch
}

type decision struct {
	hash protocol.Hash
	// certificate is nil if a descendant decided the block.
	certificate *protocol.Certificate
}

// New returns a chain whose last committed block is tip. EnterEpoch and SetBatchSource must be called next.
func New(runtime environment.Runtime, timing *peers.Timing, tip *protocol.Block, lanes protocol.Lanes) *Chain {
	return &Chain{
		runtime: runtime, timing: timing, tip: tip, lanes: lanes,
		entries:    map[protocol.Hash]*Entry{},
		bySequence: map[protocol.Sequence][]*Entry{},
		decided:    map[protocol.Sequence]decision{},
		awaited:    map[protocol.Hash]awaitedBatch{},
	}
}

// SetBatchSource replaces the source of live batches.
func (c *Chain) SetBatchSource(batches BatchSource) { c.batches = batches }

// Tip returns the last committed block.
func (c *Chain) Tip() *protocol.Block { return c.tip }

// Lanes returns the lane positions after the tip. The caller must not modify or retain them.
func (c *Chain) Lanes() protocol.Lanes { return c.lanes }

// Certified returns the highest verified commit certificate of the current epoch, or nil.
func (c *Chain) Certified() *protocol.Certificate { return c.certified }

// Floor returns the checkpoint that a snapshot transfer is about to install, or 0.
func (c *Chain) Floor() protocol.Sequence { return c.floor }

// SetFloor sets the sequence up to which nothing needs fetching.
func (c *Chain) SetFloor(floor protocol.Sequence) {
	isHigher := floor > c.floor
	if c.floor = floor; isHigher {
		c.evictBelowFloor()
	}
}

// GetCertifiedID returns the highest block with a verified commit certificate or epoch proof.
func (c *Chain) GetCertifiedID() protocol.BlockID {
	if c.certified == nil {
		return c.committee.Base.ID()
	}
	return c.certified.Block
}

// GetDecidedID returns the highest block that is known to be committed.
func (c *Chain) GetDecidedID() protocol.BlockID {
	if certified := c.GetCertifiedID(); certified.Sequence > c.tip.Sequence {
		return certified
	}
	return c.tip.ID()
}

// GetDecidedHeader returns the highest known header among the last Window committed blocks, or the tip.
func (c *Chain) GetDecidedHeader() *protocol.Block {
	decided := c.GetDecidedID().Sequence
	for sequence := decided; sequence > c.tip.Sequence && decided-sequence < Window; sequence-- {
		if entry := c.GetDecidedEntry(sequence); entry != nil {
			return entry.Block
		}
	}
	return c.tip
}

// GetDecidedBytes returns the TotalBytes of the highest committed block whose header has been seen.
func (c *Chain) GetDecidedBytes() uint64 { return max(c.decidedBytes, c.tip.TotalBytes) }

// SetBacklog makes IsBehind hold while a replica that was behind still has much payload to execute.
func (c *Chain) SetBacklog(hasBacklog bool) { c.hasBacklog = hasBacklog }

// IsBeyondHorizon reports whether sequence is too far ahead for its header to be kept.
func (c *Chain) IsBeyondHorizon(sequence protocol.Sequence) bool {
	return sequence > max(c.tip.Sequence, c.floor)+headerHorizon
}

// GetHeader returns the header with hash, if it is in memory.
func (c *Chain) GetHeader(hash protocol.Hash) *protocol.Block {
	if entry := c.entries[hash]; entry != nil {
		return entry.Block
	}
	if hash == c.tip.Hash {
		return c.tip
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
		if index < len(entry.Batches) && entry.Block.Batches[index].Digest == location.Digest {
			if batch := cmp.Or(entry.Batches[index], c.batches.FindBatch(&entry.Block.Batches[index])); batch != nil {
				return batch
			}
		}
	}
	return nil
}

// AddHeader stores a header that a signature or a hash vouches for. It returns nil at or below the tip.
func (c *Chain) AddHeader(block *protocol.Block) *Entry {
	if block.Sequence <= c.tip.Sequence {
		return nil
	}
	entry := c.entries[block.Hash]
	if entry != nil {
		return entry
	}
	entry = &Entry{Block: block, Batches: make([]*protocol.Batch, len(block.Batches)), AddedAt: c.runtime.Now()}
	c.entries[block.Hash] = entry
	c.bySequence[block.Sequence] = append(c.bySequence[block.Sequence], entry)
	c.retainBatches(entry)
	if index, found := slices.BinarySearch(c.unlinked, block.Sequence); found && c.decided[block.Sequence].hash == block.Hash {
		c.unlinked = slices.Delete(c.unlinked, index, index+1)
		c.decideAncestors(block)
	}
	return entry
}

// AddAncestors stores fetched headers, which are linked by hash in descending order from a needed one.
func (c *Chain) AddAncestors(headers []*protocol.Block) {
	first, last := headers[0], headers[len(headers)-1]
	if c.IsBeyondHorizon(first.Sequence) && c.decided[first.Sequence].hash == first.Hash {
		c.runtime.Mark("header_waypoint")
		c.decideAncestors(last)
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
			c.SetBatch(entry, index, batch)
		}
	}
}

// AddCommitCertificate records a verified commit certificate of the current epoch. It has no effect if
// the tip is past that epoch, which means that stored proofs were lost.
func (c *Chain) AddCommitCertificate(certificate *protocol.Certificate) {
	if c.tip.Epoch <= c.committee.Epoch && certificate.Block.Sequence > c.GetCertifiedID().Sequence {
		c.certified = certificate
		c.recordDecision(certificate.Block.Sequence)
		c.decideCertified()
	}
}

func (c *Chain) decideCertified() {
	id := c.GetCertifiedID()
	if _, hasGap := c.findUnlinked(); hasGap && c.IsBeyondHorizon(id.Sequence) {
		return
	}
	c.decide(id.Sequence, id.Hash)
	if id.Sequence > c.tip.Sequence {
		c.decided[id.Sequence] = decision{hash: id.Hash, certificate: c.certified}
	}
}

// decideAncestors continues from the newly received header of a committed block.
func (c *Chain) decideAncestors(block *protocol.Block) {
	c.decidedBytes = max(c.decidedBytes, block.TotalBytes)
	c.decide(block.Sequence-1, block.Parent)
}

// decide marks a block and its known ancestors as committed.
func (c *Chain) decide(sequence protocol.Sequence, hash protocol.Hash) {
	for ; sequence > c.tip.Sequence; sequence-- {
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
		hash, c.decidedBytes = entry.Block.Parent, max(c.decidedBytes, entry.Block.TotalBytes)
	}
	if sequence == c.tip.Sequence {
		c.requireAgreement(sequence, c.tip.Hash, hash)
	}
}

func (c *Chain) requireAgreement(sequence protocol.Sequence, expected, actual protocol.Hash) {
	if expected != actual {
		c.runtime.Fail(fmt.Errorf("blocks %s and %s are both certified at sequence %d: more than %d replicas are faulty",
			expected, actual, sequence, c.committee.MaxFaulty()))
	}
}

// GetLanesAfter returns the lane positions after path, which starts at the child of the tip.
func (c *Chain) GetLanesAfter(path []*Entry) (protocol.Lanes, error) {
	lanes := slices.Clone(c.lanes)
	for _, entry := range path {
		if err := lanes.Advance(entry.Block); err != nil {
			return nil, err
		}
	}
	return lanes, nil
}

// HasBatch reports whether the batch at index of entry is held, and takes it from the source if need be.
func (c *Chain) HasBatch(entry *Entry, index int) bool {
	if entry.Batches[index] == nil {
		if batch := c.batches.FindBatch(&entry.Block.Batches[index]); batch != nil {
			c.SetBatch(entry, index, batch)
		}
	}
	return entry.Batches[index] != nil
}

// IsComplete reports whether every batch of entry is held.
func (c *Chain) IsComplete(entry *Entry) bool {
	for entry.heldCount < len(entry.Batches) && c.HasBatch(entry, entry.heldCount) {
		entry.heldCount++
	}
	return entry.heldCount == len(entry.Batches)
}

// CommitNext advances the tip by one block, if that is decided and complete. It returns the block, or
// nil, and the block's own commit certificate, if it has one.
func (c *Chain) CommitNext() (*protocol.FullBlock, *protocol.Certificate) {
	sequence := c.tip.Sequence + 1
	entry := c.GetDecidedEntry(sequence)
	// The last block of an epoch waits for its proof, and its descendants never commit.
	if entry == nil || c.committee.GetClosing(entry.Block) != (protocol.Hash{}) || !c.IsComplete(entry) {
		return nil, nil
	}
	if err := c.lanes.Advance(entry.Block); err != nil {
		c.runtime.Fail(fmt.Errorf("committed block is invalid: %w", err))
		return nil, nil
	}
	certificate := c.decided[sequence].certificate
	delete(c.decided, sequence)
	c.tip = entry.Block
	c.timing.RecordCommit(entry.Block.Weight())
	c.batches.HandleCommit(entry.Block)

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
		c.releaseEntry(entry)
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
	c.tip, c.lanes = tip, slices.Clone(manifest.Lanes)
	c.recent, c.recentWeight = nil, 0
	for sequence := range c.bySequence {
		if sequence <= tip.Sequence {
			c.dropEntries(sequence)
		}
	}
	maps.DeleteFunc(c.decided, func(sequence protocol.Sequence, _ decision) bool { return sequence <= tip.Sequence })
	c.unlinked = slices.DeleteFunc(c.unlinked, func(sequence protocol.Sequence) bool { return sequence <= tip.Sequence })
	c.batches.HandleSnapshot()
	c.decideCertified()
}
