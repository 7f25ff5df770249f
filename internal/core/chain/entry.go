package chain

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Entry is a block header with the batches that are held so far.
type Entry struct {
	Block *protocol.Block
	// Batches has one element per batch of the block; nil where the batch is missing.
	Batches []*protocol.Batch
	// AddedAt is when the header first arrived.
	AddedAt time.Duration
	// ProposedAt is when the block arrived as a proposal; 0 if it was fetched.
	ProposedAt time.Duration
	// IsReportedLate is set once the leader has been told that batches are missing.
	IsReportedLate bool
	// IsRequested is set while the missing batches are being fetched.
	IsRequested bool
	// IsStored is set once the block is queued for the log, for a PREPARE.
	IsStored bool

	// heldCount is the length of the prefix of Batches that is known to be present.
	heldCount int
	// retainedSize is the entry's part of Chain.retainedSize, until isReleased is set.
	retainedSize int
	isReleased   bool
}

// GetFullBlock returns the block with its batches, which must all be held.
func (e *Entry) GetFullBlock() *protocol.FullBlock {
	return &protocol.FullBlock{Block: e.Block, Batches: e.Batches}
}
