package peers

import (
	"math/big"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// roundTripsPerTimeout leaves room for the four round trips from a batch to its commit, and for
	// TCP retransmissions among them.
	roundTripsPerTimeout = 12
	// timeoutsUntilShrink is the length of the period without a long wait after which the timeout halves.
	timeoutsUntilShrink = 10
	// maxDoublings bounds the allowance for delays that neither round trips nor write delays show.
	maxDoublings = 3
	// resetInterval is the least time between two resets of the backoff by the return of one voter.
	resetInterval = 10 * time.Minute
)

// timeoutBackoff grows only after f+1 consecutive failed views, one of which had a correct leader, and
// applies to at most one view of any f+1. So f faulty leaders in a row cost f network timeouts and one
// extension, whatever happened before. See journal/adaptive-timing.md.
type timeoutBackoff struct {
	doublings       int
	failedViewCount int
	shortWaitsSince time.Duration
	isViewExtended  bool
}

// NetworkTimeout returns the base timeout, or more for long round trips. Repair and pacing use it.
func (t *Timing) NetworkTimeout() time.Duration { return t.getTimeoutFor(t.roundTrip) }

func (t *Timing) getTimeoutFor(roundTrip time.Duration) time.Duration {
	return max(t.committee.BaseTimeout, roundTripsPerTimeout*roundTrip)
}

// ViewTimeout returns the timeout of the entered view: NetworkTimeout, or a multiple in an extended view.
func (t *Timing) ViewTimeout() time.Duration {
	if t.backoff.isViewExtended {
		return t.NetworkTimeout() << t.backoff.doublings
	}
	return t.NetworkTimeout()
}

// getExtensionPeriod returns the distance between extended views: the lowest number above f that shares
// no factor with n, so that every voter leads some of them.
func getExtensionPeriod(committee *protocol.Committee) protocol.View {
	voterCount := big.NewInt(int64(committee.VoterCount()))
	period := int64(committee.WeakQuorum())
	for new(big.Int).GCD(nil, nil, big.NewInt(period), voterCount).Int64() != 1 {
		period++
	}
	return protocol.View(period)
}

// EnterView selects the timeout of view.
func (t *Timing) EnterView(view protocol.View) {
	t.grace.leaveView(t.GetRecentWeight() > 0)
	t.backoff.isViewExtended = view%getExtensionPeriod(t.committee) == 0
}

// RecordFailedView notes that a deadline expired early in a view.
func (t *Timing) RecordFailedView() {
	b := &t.backoff
	b.shortWaitsSince = t.runtime.Now()
	if b.failedViewCount++; b.failedViewCount > t.committee.MaxFaulty() {
		t.runtime.Mark("timeout_doubled")
		b.failedViewCount, b.doublings = 0, min(b.doublings+1, maxDoublings)
	}
}

// RecordSuccessfulView ends a run of failed views, and renews the grace periods.
func (t *Timing) RecordSuccessfulView() {
	t.backoff.failedViewCount, t.grace.usedCount, t.grace.hasReplacedLiveLeader = 0, 0, false
}

// RecordLeaderWait takes the longest current wait for the leader.
func (t *Timing) RecordLeaderWait(wait time.Duration) {
	b, now := &t.backoff, t.runtime.Now()
	t.grace.isUsed = t.grace.isUsed || wait > t.ViewTimeout()
	if wait > t.ViewTimeout()/4 {
		b.shortWaitsSince = now
	}
	if b.doublings > 0 && now-b.shortWaitsSince > timeoutsUntilShrink*t.ViewTimeout() {
		t.runtime.Mark("timeout_halved")
		b.doublings, b.shortWaitsSince = b.doublings-1, now
	}
}

// recordReturn ends the backoff when an absent voter is heard again, since its absence may explain the
// failed views. Liars that take turns at returning cannot do so often enough to keep the timeout short.
func (t *Timing) recordReturn(peer *Peer) {
	if b, now := &t.backoff, t.runtime.Now(); b.doublings > 0 && (peer.resetBackoffAt == 0 || now-peer.resetBackoffAt > resetInterval) {
		t.runtime.Mark("timeout_reset")
		b.doublings, b.failedViewCount, peer.resetBackoffAt = 0, 0, now
	}
}
