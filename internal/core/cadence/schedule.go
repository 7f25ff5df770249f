// Package cadence aligns the work of a replica with the proposals of its leader. Only the leader chooses an interval, and
// announces it with each proposal. docs/internals/timing.md describes the rules. The package is deterministic and performs no I/O.
package cadence

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
)

const (
	// slackDivisor divides the interval into the slack, which is the time by which a step may be early or late and still
	// belong to its proposal.
	slackDivisor = 4
	// marginDivisor divides the interval into the time by which a batch should reach the leader before its proposal.
	marginDivisor = 6
	// maxSharingSize is the mean size in bytes up to which the batches of a busy origin may leave with its PREPAREs.
	// Larger ones go through relays or the batch connection, so they would save no write.
	maxSharingSize = 1536
	// submitLead is the time that a client needs from its timer to the admission of its request. A Go timer fires up
	// to 1 ms late.
	submitLead = 2 * time.Millisecond
	// minSubmitDelay keeps a request that is slightly early from being followed by a second one for the same batch.
	minSubmitDelay = time.Millisecond
)

// Route describes how this replica takes part in the next proposal.
type Route uint8

// Routes.
const (
	// RouteLeader is that of the leader, whose batch needs no time to arrive.
	RouteLeader Route = iota
	// RouteToLeader is that of a follower that sends its votes to the leader alone.
	RouteToLeader
	// RouteBroadcast is that of a follower that sends its votes to every replica.
	RouteBroadcast
)

// Schedule decides when this replica seals a partly filled batch, and when it writes a COMMIT. No announcement can
// delay either by more than peers.Timing.GetMaxInterval.
type Schedule struct {
	clock  environment.Clock
	timing *peers.Timing
	tuning *environment.Tuning

	// interval and route are those of the last announcement, which arrived at announcedAt. It was regular if it
	// followed the one before it by about one interval.
	interval    time.Duration
	route       Route
	announcedAt time.Duration
	wasRegular  bool

	// preparedAt is when the last PREPARE was queued for the log. prepareDelay is the time from a proposal to the
	// sending of its PREPARE.
	preparedAt   time.Duration
	prepareDelay peers.Latency
	// commitDeadline ends the wait of a COMMIT for the next PREPARE. It is 0 unless one waits.
	commitDeadline time.Duration

	// sealAt is when the next batch is expected to be sealed. While awaitsPrepare is set, that batch leaves with the next
	// PREPARE, or one slack after sealAt.
	sealAt        time.Duration
	awaitsPrepare bool
	// sharesWrite is set if the last announcement made a batch wait for a PREPARE.
	sharesWrite bool
	// The last partly filled batch was sealed at sealedAt. meanSize is the moving average of their sizes.
	sealedAt time.Duration
	meanSize int

	sealTimer, commitTimer *environment.Pacer
}

// NewSchedule returns a schedule that has seen no proposal, and so delays nothing.
func NewSchedule(clock environment.Clock, timing *peers.Timing, tuning *environment.Tuning) *Schedule {
	return &Schedule{
		clock: clock, timing: timing, tuning: tuning,
		sealTimer: environment.NewPacer(clock), commitTimer: environment.NewPacer(clock),
	}
}

func (s *Schedule) getSlack() time.Duration { return s.interval / slackDivisor }

// IsSteady reports whether the leader proposes once in each interval, so that its next proposal can be predicted.
func (s *Schedule) IsSteady() bool {
	return s.wasRegular && s.clock.Now()-s.announcedAt < 2*s.interval
}

// RecordAnnouncement takes the interval after which the leader proposes again. leaderDistance is the round trip to it.
func (s *Schedule) RecordAnnouncement(interval time.Duration, route Route, leaderDistance time.Duration) {
	now := s.clock.Now()
	s.wasRegular = now-s.announcedAt < s.interval*3/2
	s.interval = min(max(interval, 0), s.timing.GetMaxInterval())
	s.route = route
	s.announcedAt = now
	s.sharesWrite, s.awaitsPrepare = false, false
	if route == RouteLeader || s.interval == 0 {
		s.sealAt = now + s.interval
		return
	}
	// leadTime is the time from a seal to the arrival of the proposal for which it is scheduled.
	leadTime := leaderDistance + s.interval/marginDivisor
	delay, prepareDelay := s.interval-leadTime%s.interval, min(s.prepareDelay.GetMinimum(), s.interval/2)
	isBusy := now-s.sealedAt < 3*s.interval
	mayShare := route == RouteBroadcast && s.wasRegular && isBusy && s.meanSize <= maxSharingSize
	switch sharingWait := (delay - prepareDelay + s.interval) % s.interval; {
	case mayShare && sharingWait <= s.interval/2:
		s.sharesWrite, s.awaitsPrepare = true, true
		delay = prepareDelay
	case delay > s.interval-s.getSlack() && s.sealAt > now && s.sealAt < now+s.getSlack():
		// This announcement is early, and must not postpone the imminent batch by an interval.
		delay = 0
	}
	s.sealAt = now + delay
}

// RecordPrepareQueued notes that a PREPARE waits for the log.
func (s *Schedule) RecordPrepareQueued() {
	s.preparedAt = s.clock.Now()
	s.commitDeadline = 0
}

// RecordPrepareSent notes that the PREPARE for a proposal that arrived at proposedAt has been sent.
func (s *Schedule) RecordPrepareSent(proposedAt time.Duration) {
	now := s.clock.Now()
	s.prepareDelay.AddSample(now - proposedAt)
	if s.awaitsPrepare && s.sealedAt <= s.announcedAt {
		s.awaitsPrepare = false
		s.sealAt = now
	}
}

// IsSealDue reports whether a partly filled batch, whose first request was admitted at queuedAt, is sealed now. If not,
// it schedules an event for then.
func (s *Schedule) IsSealDue(queuedAt time.Duration) bool {
	dueAt := s.sealAt
	isLate := s.IsSteady() && queuedAt > s.sealAt+s.getSlack()
	if isLate {
		// The batch would reach the same proposal as the next one.
		dueAt += s.interval
	}
	if s.awaitsPrepare || isLate && s.sharesWrite {
		dueAt += s.getSlack()
	}
	dueAt = min(dueAt, queuedAt+s.timing.GetMaxInterval())
	return s.sealTimer.IsDue(max(dueAt, s.sealedAt+s.tuning.BatchInterval))
}

// getSealInterval returns the time between two batches unless an announcement comes first.
func (s *Schedule) getSealInterval() time.Duration {
	if s.announcedAt > 0 && s.clock.Now()-s.announcedAt < s.timing.NetworkTimeout() {
		return max(s.interval, s.tuning.BatchInterval)
	}
	return max(s.timing.GetShortestInterval(s.tuning.BatchInterval), s.timing.GetLoadInterval())
}

// RecordSeal notes that a partly filled batch of size bytes has been sealed.
func (s *Schedule) RecordSeal(size int) {
	s.meanSize += (size - s.meanSize) / smoothingDivisor
	s.sealedAt = s.clock.Now()
	s.sealAt = s.sealedAt + s.getSealInterval()
	s.awaitsPrepare = s.IsSteady() && s.sharesWrite
}

// GetSubmitTime returns the delay after which a client should send its next requests, so that they arrive just in time
// for a batch. interval is the period of later such times, or 0 if they cannot be predicted.
func (s *Schedule) GetSubmitTime() (delay, interval time.Duration) {
	period := max(s.getSealInterval(), minSubmitDelay)
	delay = s.sealAt - submitLead - s.clock.Now()
	if shortfall := minSubmitDelay - delay; shortfall > 0 {
		delay += (shortfall + period - 1) / period * period
	}
	if s.IsSteady() {
		return delay, period
	}
	return delay, 0
}

// IsCommitDue reports whether a COMMIT is written now. If not, a PREPARE is about to be queued, with which it will share
// one sync and one write to each peer, and an event is scheduled for the end of that wait.
func (s *Schedule) IsCommitDue() bool {
	if s.route != RouteBroadcast || !s.IsSteady() {
		return true
	}
	expectedAt := s.announcedAt
	if s.preparedAt >= s.announcedAt {
		expectedAt += s.interval
	}
	if s.commitDeadline == 0 && s.clock.Now() >= expectedAt-s.getSlack() {
		s.commitDeadline = expectedAt + s.getSlack()/2
	}
	if !s.commitTimer.IsDue(s.commitDeadline) {
		return false
	}
	s.commitDeadline = 0
	return true
}
