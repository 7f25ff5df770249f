package submitter

import (
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
)

// caughtUpHeader is in the probes of a standby that could take over at once.
const caughtUpHeader = "Viewsync-Standby-Caught-Up"

// GetOutbox returns nil until the outbox is open. isCaughtUp means that it lacks at most the payments of the last seconds.
func (s *Submitter) GetOutbox() (opened *outgoingindex.Outbox, isCaughtUp bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isPaying := s.payer.(*term)
	isCurrent := (isPaying || time.Since(s.caughtUpTime) < problemDelay) && !s.reconcileWait.hasExceeded(problemDelay)
	return s.outbox, isCurrent && s.outbox != nil && s.outbox.IsTrusted() && s.outbox.GetFailure() == nil && s.reads.getLongestWait() <= stallThreshold
}

// HasCaughtUpPeer reports whether another gateway of the member pays, or has recently said that it could.
func (s *Submitter) HasCaughtUpPeer() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isStandby := s.payer.(*peer)
	return isStandby || time.Since(s.standbyProbeTime) < problemDelay
}
