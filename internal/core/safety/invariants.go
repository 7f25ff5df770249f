package safety

import (
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// CheckInvariants returns an error if the local state is inconsistent. No input from peers can cause that.
func (s *Startup) CheckInvariants() error {
	votes := &s.record.votes
	isPastProbing := s.phase != PhaseProbing && s.phase != PhaseHalted
	switch {
	case votes.lastPrepared.View > votes.entered:
		return fmt.Errorf("last prepared block %v is above entered view %d", votes.lastPrepared.Rank(), votes.entered)
	case isPastProbing && !s.hasQuorumResponded():
		return fmt.Errorf("startup is in phase %d, but no quorum has responded to the probe", s.phase)
	case s.phase == PhaseReady && votes.isLost:
		return errors.New("the replica may vote although it has lost its votes")
	case s.phase == PhaseRecovering && !votes.isLost:
		return errors.New("the replica waits for a recovery block although it has not lost its votes")
	case s.recoveryRequest != nil && s.phase != PhaseRecovering:
		return fmt.Errorf("a recovery request is pending in phase %d, expected phase %d", s.phase, PhaseRecovering)
	}
	return nil
}

// checkPrepare returns an error unless id may be the next prepared block. The rank rises with each PREPARE, so this
// replica never signs two for one view and sequence.
func (r *Record) checkPrepare(id protocol.BlockID) error {
	switch {
	case r.votes.isLost:
		return fmt.Errorf("PREPARE for block %v by a replica that has lost its votes", id.Rank())
	case id.View != r.votes.entered:
		return fmt.Errorf("PREPARE for block %v, expected entered view %d", id.Rank(), r.votes.entered)
	case id.Compare(r.votes.lastPrepared) <= 0:
		return fmt.Errorf("PREPARE for block %v, expected a rank above %v", id.Rank(), r.votes.lastPrepared.Rank())
	}
	return nil
}
