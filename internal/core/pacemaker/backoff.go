package pacemaker

import (
	"math/big"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxDoublings bounds the timeout of an extended view. With the default base timeout, it allows for a voter whose
	// log writes take peers.MaxWriteDelay.
	maxDoublings = 7
	// maxLeaderDoublings is the number of doublings that apply to every wait. The others apply only while this replica
	// waits for the votes or claims of a quorum, which no leader can replace.
	maxLeaderDoublings = 3
	// decayTimeouts is the time without a long wait after which the timeout halves.
	decayTimeouts = 10
)

// backoff doubles the timeout after f+1 consecutive failed views, because one of them had a correct leader. Its only
// inputs are this replica's own waits and verified view changes. See journal/view-timeout-backoff.md.
type backoff struct {
	// doublings is in [0, maxDoublings].
	doublings int
	// failedViewCount counts the failed views since the last doubling or the last timeout without a long wait.
	failedViewCount int
	// timelyDuration is for how long no pending commit would have been late at half the timeout.
	timelyDuration time.Duration
}

// recordFailedView reports whether the timeout has doubled.
func (b *backoff) recordFailedView(maxFaulty int) bool {
	b.failedViewCount++
	if b.failedViewCount <= maxFaulty {
		return false
	}
	b.failedViewCount = 0
	if b.doublings == maxDoublings {
		return false
	}
	b.doublings++
	return true
}

// recordObservation takes an observation that has held for elapsed, and reports whether the timeout has halved.
func (b *backoff) recordObservation(o observation, elapsed time.Duration) bool {
	if o.exceedsLimit(o.Age, latePercent/2) {
		b.timelyDuration = 0
		return false
	}
	b.timelyDuration += elapsed
	if b.timelyDuration > o.Timeout {
		b.failedViewCount = 0
	}
	if b.doublings == 0 || b.timelyDuration <= decayTimeouts*o.Timeout {
		return false
	}
	b.doublings--
	b.timelyDuration = 0
	return true
}

// computeExtensionPeriod returns the distance between the views to which the backoff applies. It exceeds f, so f
// consecutive faulty leaders get at most one extended view. It is coprime to n, so every voter leads some of them.
func computeExtensionPeriod(committee *protocol.Committee) protocol.View {
	voterCount := big.NewInt(int64(committee.VoterCount()))
	period := int64(committee.WeakQuorum())
	for new(big.Int).GCD(nil, nil, big.NewInt(period), voterCount).Int64() != 1 {
		period++
	}
	return protocol.View(period)
}
