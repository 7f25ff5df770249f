package protocol

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol/signing"
)

// BlockContent is what a leader chooses for a block. The rest of the header follows from it and the parent.
type BlockContent struct {
	View             View
	DefersCheckpoint bool
	Batches          []BatchRef
	RecoveryRequests []RecoveryRequest
	ClockReadings    []ClockReading
	Change           *EpochChange
}

// GetClosing returns the hash of the epoch's last block if that is block or one of its ancestors, or the
// zero hash.
func (c *Committee) GetClosing(block *Block) Hash {
	if block.Change != nil && block.Epoch == c.Epoch {
		return block.Hash
	}
	return block.Closing
}

// NewChild returns the sealed block of this epoch that extends parent with content.
func (c *Committee) NewChild(parent *Block, content BlockContent) *Block {
	child := &Block{
		View: content.View, Sequence: parent.Sequence + 1, Parent: parent.Hash, DefersCheckpoint: content.DefersCheckpoint,
		Batches: content.Batches, Recoveries: slices.Clone(parent.Recoveries), RecoveryRequests: content.RecoveryRequests,
		Epoch: c.Epoch, Version: c.Version, Time: parent.Time, TimeBasis: parent.TimeBasis, ClockReadings: content.ClockReadings,
		Change: content.Change, Closing: c.GetClosing(parent),
	}
	child.TotalBytes = parent.TotalBytes + child.PayloadSize()
	if len(content.ClockReadings) > 0 {
		median, basis := summarizeReadings(content.ClockReadings)
		child.Time, child.TimeBasis = max(parent.Time, median), basis
	}
	for _, request := range content.RecoveryRequests {
		entry := Recovery{Replica: request.Signer, Sequence: child.Sequence, Nonce: request.Nonce}
		if index, found := findRecovery(child.Recoveries, entry.Replica); found {
			child.Recoveries[index] = entry
		} else {
			child.Recoveries = slices.Insert(child.Recoveries, index, entry)
		}
	}
	return child.Seal()
}

// ValidateChild checks the header rules between parent and child, apart from signatures and lanes. c is
// the committee of child.
func (c *Committee) ValidateChild(parent, child *Block) error {
	switch {
	case child.View < parent.View || child.Weight() > MaxBlockWeight:
		return fmt.Errorf("block %d has view %d and weight %d, expected a view of at least %d and a weight of at most %d",
			child.Sequence, child.View, child.Weight(), parent.View, MaxBlockWeight)
	case child.Closing != (Hash{}) && (len(child.Batches)+len(child.RecoveryRequests)+len(child.ClockReadings) > 0 || child.Change != nil):
		return fmt.Errorf("block %d follows the last block of epoch %d and is not empty", child.Sequence, c.Epoch)
	case child.TimeBasis.Compare(child.ID().Rank()) >= 0 || c.Version == Version1 && len(child.ClockReadings) > 0:
		return fmt.Errorf("block %d of version %d cannot have clock readings with basis %v", child.Sequence, c.Version, child.TimeBasis)
	case child.Change != nil:
		if err := c.ValidateSuccessor(&child.Change.Next); err != nil {
			return fmt.Errorf("epoch change in block %d: %w", child.Sequence, err)
		}
	}
	for _, request := range child.RecoveryRequests {
		if expected := parent.GetRecovery(request.Signer).Sequence; request.Previous != expected {
			return fmt.Errorf("recovery request of replica %d follows sequence %d, expected %d", request.Signer, request.Previous, expected)
		}
	}
	expected := c.NewChild(parent, BlockContent{
		View: child.View, DefersCheckpoint: child.DefersCheckpoint, Batches: child.Batches,
		RecoveryRequests: child.RecoveryRequests, ClockReadings: child.ClockReadings, Change: child.Change,
	})
	if expected.Hash != child.Hash {
		return fmt.Errorf("block %d has a wrong sequence, parent, size, recovery table, epoch or time", child.Sequence)
	}
	return nil
}

// VerifyHeader checks what needs no parent: the batch sizes, by which fetches are planned, and the signatures of
// recovery requests, clock readings and the approvals of a change.
func (c *Committee) VerifyHeader(block *Block) error {
	for index := range block.Batches {
		if ref := &block.Batches[index]; ref.Size > ref.Weight || ref.Weight > MaxBatchWeight {
			return fmt.Errorf("batch %d has size %d and weight %d, expected size <= weight <= %d", index, ref.Size, ref.Weight, MaxBatchWeight)
		}
	}
	for index := range block.RecoveryRequests {
		request := &block.RecoveryRequests[index]
		if index > 0 && request.Signer <= block.RecoveryRequests[index-1].Signer {
			return fmt.Errorf("recovery request of replica %d is repeated or out of order", request.Signer)
		}
		if err := c.VerifySigned(request); err != nil {
			return fmt.Errorf("recovery request of replica %d: %w", request.Signer, err)
		}
	}
	if len(block.ClockReadings) > 0 {
		if err := verifySet(c, block.ClockReadings, c.Quorum(), func(r *ClockReading) signing.Check { return r.GetCheck(c) }); err != nil {
			return fmt.Errorf("clock readings: %w", err)
		}
	}
	if block.Change != nil {
		return c.VerifyChange(block.Change)
	}
	return nil
}
