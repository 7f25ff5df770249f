package ledger

import (
	"sync/atomic"
	"time"
)

// deadlineUse tracks whether payments have had deadlines lately. It is not replicated, and affects no result.
type deadlineUse struct {
	isRecent atomic.Bool
	// latestTime is the time of the latest block with a deadline.
	latestTime time.Time
	// transferCount counts the executed transfers with a deadline.
	transferCount atomic.Uint64
}

// preciseTimeDuration exceeds the time for which a gateway relies on its latest deadline.
const preciseTimeDuration = 10 * time.Minute

// addInstruction notes a transfer, or a payment.KindAnnounceDeadlines, in a block with blockTime.
func (u *deadlineUse) addInstruction(blockTime time.Time, hasDeadline bool) {
	isRecent := u.isRecent.Load()
	switch {
	case hasDeadline:
		u.latestTime = blockTime
		if !isRecent {
			u.isRecent.Store(true)
		}
	case isRecent && blockTime.Sub(u.latestTime) > preciseTimeDuration:
		u.isRecent.Store(false)
	}
}

// NeedsPreciseTime implements application.PreciseTimeUser.
func (ledger *Ledger) NeedsPreciseTime() bool { return ledger.deadlineUse.isRecent.Load() }

// CountDeadlines implements application.DeadlineCounter.
func (ledger *Ledger) CountDeadlines() uint64 { return ledger.deadlineUse.transferCount.Load() }
