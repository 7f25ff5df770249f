package pacemaker

import (
	"math/big"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxDoublings bounds the allowance for delays that the estimator does not see.
	maxDoublings = 3
	// recoveryTimeouts is the time without a long wait after which the extension halves.
	recoveryTimeouts = 10
)

// extension lengthens the timeout after f+1 consecutive failed views, one of which had a correct leader. It applies
// to at most one view of any f+1, so f faulty leaders in a row gain it at most once. See journal/adaptive-timing.md.
type extension struct {
	doublings, failedViewCount int
	// timelyDuration is for how long every wait would have been timely at half the timeout.
	timelyDuration time.Duration
}

// isExtended selects the multiples of the lowest number above f that shares no factor with n, so that every
// voter leads some extended views.
func isExtended(committee *protocol.Committee, view protocol.View) bool {
	voterCount, period := big.NewInt(int64(committee.VoterCount())), int64(committee.WeakQuorum())
	for new(big.Int).GCD(nil, nil, big.NewInt(period), voterCount).Int64() != 1 {
		period++
	}
	return view%protocol.View(period) == 0
}

// recordFailedView reports whether the extension has doubled.
func (e *extension) recordFailedView(maxFaulty int) bool {
	if e.failedViewCount++; e.failedViewCount <= maxFaulty {
		return false
	}
	e.failedViewCount, e.doublings = 0, min(e.doublings+1, maxDoublings)
	return true
}

// recordWait takes an observation that has held for elapsed, and reports whether the extension has halved.
func (e *extension) recordWait(o observation, elapsed time.Duration) bool {
	if e.timelyDuration += elapsed; o.exceeds(o.Age, latePercent/2) {
		e.timelyDuration = 0
	}
	if e.timelyDuration > o.Timeout {
		e.failedViewCount = 0
	}
	if e.doublings == 0 || e.timelyDuration <= recoveryTimeouts*o.Timeout {
		return false
	}
	e.doublings, e.timelyDuration = e.doublings-1, 0
	return true
}
