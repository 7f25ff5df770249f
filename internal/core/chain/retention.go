package chain

import "mirova.example/viewsync/internal/protocol"

const (
	// maxRetainedSize bounds the live batches that are kept while the tip cannot advance, in bytes.
	maxRetainedSize = 96 << 20
	// liveDistance is how far below the certified block a header's batches may still arrive unrequested.
	liveDistance = 4 * Window
)

// awaitedBatch is a missing batch of a recent block.
type awaitedBatch struct {
	entry *Entry
	index int
}

// retainBatches gives a new entry its batches before the source evicts them, and awaits the others.
func (c *Chain) retainBatches(entry *Entry) {
	if c.batches == nil {
		return // Stored blocks are added before there is a source.
	}
	isLive := entry.Block.Sequence+liveDistance > c.GetCertifiedID().Sequence
	for index := range entry.Batches {
		if c.retainedSize < maxRetainedSize && !c.HasBatch(entry, index) && isLive {
			c.awaited[entry.Block.Batches[index].Digest] = awaitedBatch{entry, index}
		}
	}
}

// HandleBatch keeps a batch that arrived after its header.
func (c *Chain) HandleBatch(batch *protocol.Batch) {
	if awaited, found := c.awaited[batch.Digest]; found && c.retainedSize < maxRetainedSize && batch.BatchRef == awaited.entry.Block.Batches[awaited.index] {
		c.SetBatch(awaited.entry, awaited.index, batch)
	}
}

// SetBatch stores the batch that the header of entry names at index, unless it is held already.
func (c *Chain) SetBatch(entry *Entry, index int, batch *protocol.Batch) {
	if entry.Batches[index] != nil {
		return
	}
	entry.Batches[index] = batch
	delete(c.awaited, batch.Digest)
	if entry.isReleased {
		return
	}
	entry.retainedSize += int(batch.Size)
	c.retainedSize += int(batch.Size)
	if c.batches != nil && c.IsBehind() {
		c.batches.HandleRetainedBatch(&batch.BatchRef)
	}
}

// releaseEntry ends the accounting for an entry that is committed or dropped.
func (c *Chain) releaseEntry(entry *Entry) {
	for index, batch := range entry.Batches {
		if digest := entry.Block.Batches[index].Digest; batch == nil && c.awaited[digest].entry == entry {
			delete(c.awaited, digest)
		}
	}
	c.retainedSize -= entry.retainedSize
	entry.retainedSize, entry.isReleased = 0, true
}

// evictBelowFloor makes room for the batches after a snapshot by dropping those that it covers.
func (c *Chain) evictBelowFloor() {
	if c.retainedSize < maxRetainedSize/2 {
		return
	}
	for _, entry := range c.entries {
		if entry.Block.Sequence <= c.floor && !entry.isReleased && !entry.IsStored {
			c.retainedSize -= entry.retainedSize
			entry.Batches, entry.retainedSize, entry.heldCount, entry.IsRequested = make([]*protocol.Batch, len(entry.Batches)), 0, 0, false
		}
	}
}

// GetRetainedSize returns the size of the batches that are held for blocks above the tip, in bytes.
func (c *Chain) GetRetainedSize() int { return c.retainedSize }
