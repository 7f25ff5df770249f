package election

import (
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
)

// caughtUpHeader is in the probes of a standby that could take over at once.
const caughtUpHeader = "Viewsync-Standby-Caught-Up"

// GetOutbox returns nil until the outbox is open. isCaughtUp means that it lacks at most the payments of the last seconds,
// and that the gateway can write its audit log, without which it cannot take over.
func (e *Elector) GetOutbox() (opened *outgoingindex.Outbox, isCaughtUp bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, isPaying := e.payer.(*ownTerm)
	isCurrent := (isPaying || time.Since(e.caughtUpTime) < problemDelay) && !e.reconcileWait.HasExceeded(problemDelay) && !e.config.Audit.HasFailed()
	return e.outbox, isCurrent && e.outbox != nil && e.outbox.IsTrusted() && e.outbox.GetFailure() == nil && e.reads.GetLongestWait() <= dispatch.StallThreshold
}

// HasCaughtUpPeer reports whether another gateway of the member pays, or has recently said that it could.
func (e *Elector) HasCaughtUpPeer() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, isStandby := e.payer.(*Peer)
	return isStandby || time.Since(e.standbyProbeTime) < problemDelay
}
