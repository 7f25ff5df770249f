package pacemaker

import (
	"math/big"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxDoublings bounds the allowance for delays that no voter's status shows.
	maxDoublings = 3
	// recoveryTimeouts is the time without a long wait after which the extension halves.
	recoveryTimeouts = 10
	// peakTimeouts is the period of a peakTimeout, in base timeouts.
	peakTimeouts = 20
)

// extension lengthens the timeout after f+1 consecutive failed views, one of which had a correct leader. It applies
// to at most one view of any f+1, so f faulty leaders in a row gain it at most once. See journal/adaptive-timing.md.
type extension struct {
	doublings, failedViewCount int
	// extraDoublings is what the slowest voter needs beyond maxDoublings.
	extraDoublings int
	// timelyDuration is for how long every wait would have been timely at half the timeout.
	timelyDuration time.Duration
	// wasMissing marks the voters that were slow or absent at the last doubling, and hasRecovered those whose
	// recovery has suspended the extension since waits were last timely or a view was last stable.
	wasMissing   []bool
	hasRecovered [protocol.MaxReplicas]bool
	// suspendedViewCount is the number of further failed views for which no view is extended.
	suspendedViewCount int
	// neededTimeouts is indexed by member.
	neededTimeouts [protocol.MaxReplicas]peakTimeout
}

// peakTimeout is the longest timeout that a voter has needed in the current and the previous period. The write delay
// in its status decays between two syncs, although the next sync is as slow.
type peakTimeout struct {
	current, previous time.Duration
	periodIndex       int64
}

func (t *peakTimeout) addSample(periodIndex int64, needed time.Duration) {
	if periodIndex == t.periodIndex+1 {
		*t = peakTimeout{previous: t.current}
	} else if periodIndex != t.periodIndex {
		*t = peakTimeout{}
	}
	t.current, t.periodIndex = max(t.current, needed), periodIndex
}

func (t *peakTimeout) getMaximum() time.Duration { return max(t.current, t.previous) }

func (e *extension) getDoublings() int {
	if e.suspendedViewCount > 0 {
		return 0
	}
	return e.doublings
}

// recordNeededTimeout lets the extension grow beyond maxDoublings, up to the timeout that the slowest voter needs.
// With a fixed limit, faulty voters that hide it from the quorum rank could prevent every commit.
func (e *extension) recordNeededTimeout(needed, baseTimeout time.Duration) {
	e.extraDoublings = countExtraDoublings(needed, baseTimeout)
	e.doublings = min(e.doublings, maxDoublings+e.extraDoublings)
}

func countExtraDoublings(needed, baseTimeout time.Duration) (count int) {
	for baseTimeout<<(maxDoublings+count) < needed {
		count++
	}
	return count
}

// recordVoters takes, by member, whether it is a voter that is slow or absent now. One that has recovered may have
// caused the failed views, so the extension is suspended until f+1 more fail. Each voter has that effect once,
// because a faulty one could otherwise prevent every extension.
func (e *extension) recordVoters(isMissing []bool, maxFaulty int) {
	for member, wasMissing := range e.wasMissing {
		if wasMissing && !isMissing[member] && !e.hasRecovered[member] {
			e.wasMissing[member], e.hasRecovered[member] = false, true
			e.suspendedViewCount, e.doublings = maxFaulty+1, min(e.doublings, maxDoublings)
		}
	}
}

// recordViewDuration lets each voter suspend the extension again once a view is stable, because a faulty leader can
// keep waits from being timely. It excepts views with 1 to maxDoublings doublings, which feigned recoveries must not end.
func (e *extension) recordViewDuration(duration, timeout, baseTimeout time.Duration) {
	if duration > recoveryTimeouts*timeout && (timeout == baseTimeout || timeout > baseTimeout<<maxDoublings) {
		clear(e.hasRecovered[:])
	}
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
func (e *extension) recordFailedView(isMissing []bool, maxFaulty int) bool {
	e.suspendedViewCount = max(e.suspendedViewCount-1, 0)
	if e.failedViewCount++; e.failedViewCount <= maxFaulty {
		return false
	}
	e.failedViewCount, e.doublings, e.wasMissing = 0, min(e.doublings+1, maxDoublings+e.extraDoublings), isMissing
	return true
}

// recordWait takes an observation that has held for elapsed, and reports whether the extension has halved.
func (e *extension) recordWait(o observation, elapsed time.Duration) bool {
	if e.timelyDuration += elapsed; o.exceeds(o.Age, latePercent/2) {
		e.timelyDuration = 0
	}
	if e.timelyDuration > o.Timeout {
		e.failedViewCount = 0
		clear(e.hasRecovered[:])
	}
	if e.doublings == 0 || e.timelyDuration <= recoveryTimeouts*o.Timeout {
		return false
	}
	if e.doublings, e.timelyDuration = e.doublings-1, 0; e.doublings == 0 {
		*e = extension{}
	}
	return true
}
