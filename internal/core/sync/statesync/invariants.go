package statesync

import (
	"errors"
	"fmt"
)

// CheckInvariants returns an error if the local state is inconsistent. No input from peers can cause that.
func (s *StateSync) CheckInvariants() error {
	return errors.Join(s.transfer.checkInvariants(), s.checkpoints.checkInvariants())
}

func (t *transfer) checkInvariants() error {
	switch {
	case (t.target != nil) != (t.phase >= phaseFetchingManifest):
		return fmt.Errorf("transfer in phase %d has target %v", t.phase, t.target)
	case (t.manifest != nil) != (t.phase >= phaseAwaitingBase):
		return fmt.Errorf("transfer in phase %d has a manifest: %t", t.phase, t.manifest != nil)
	case (t.download != nil) != (t.phase >= phaseFetchingChunks):
		return fmt.Errorf("transfer in phase %d has a download: %t", t.phase, t.download != nil)
	case t.candidate != nil && t.download == nil:
		return fmt.Errorf("transfer has candidate %d and no download", t.candidate.Sequence)
	case t.manifest != nil && t.manifest.Block.Sequence != t.target.Sequence:
		return fmt.Errorf("transfer has the manifest of sequence %d, expected that of target %d", t.manifest.Block.Sequence, t.target.Sequence)
	case t.download != nil && t.download.missingCount < len(t.download.unrequested):
		return fmt.Errorf("download lacks %d chunks, expected at least the %d unrequested ones", t.download.missingCount, len(t.download.unrequested))
	case t.phase == phaseInstalling && t.chunks.isBaseStored():
		return fmt.Errorf("transfer installs sequence %d on a base that is not in memory", t.target.Sequence)
	case t.phase == phaseInstalling && !t.download.isComplete():
		return fmt.Errorf("transfer installs sequence %d without %d of its chunks", t.target.Sequence, t.download.missingCount)
	}
	return nil
}

func (c *durableCheckpoints) checkInvariants() error {
	if c.capturer.isExclusive && c.writer == nil {
		return errors.New("a capture for saving excludes others, but no snapshot is being written")
	}
	for index := 1; index < len(c.snapshots); index++ {
		previous := c.snapshots[index-1].checkpoint.Sequence
		if sequence := c.snapshots[index].checkpoint.Sequence; sequence < previous {
			return fmt.Errorf("snapshot of sequence %d follows that of sequence %d", sequence, previous)
		}
	}
	return nil
}
