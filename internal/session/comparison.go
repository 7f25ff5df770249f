package session

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/clientapi"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// The number of rounds between two trials doubles from the first to the maximum.
	firstTrialInterval = 16
	maxTrialInterval   = 256
	// maxTrialWeight bounds the requests that one trial copies.
	maxTrialWeight = 256 << 10
)

// comparison blames an origin only if another is faster, because a slow cluster is slow through all.
// It follows a change of origin for lateness. It also runs as a periodic trial, which finds an origin
// that was always slow or became slow gradually, and so never made a request late.
type comparison struct {
	// suspect is blamed if the first request that is signed from startAt takes less than latencyLimit.
	// latencyLimit is 0 between comparisons.
	suspect      protocol.ReplicaID
	startAt      time.Duration
	latencyLimit time.Duration

	// target received the copies of the latest trial.
	target           protocol.ReplicaID
	trialInterval    int
	roundsSinceTrial int
}

func (s *Session) startComparison(now, latencyLimit time.Duration) {
	c := &s.comparison
	c.suspect, c.startAt, c.latencyLimit = s.sender.origin, now, latencyLimit
}

// startTrialIfDue copies the requests in flight to another replica. The newest cannot execute without the others.
func (s *Session) startTrialIfDue(now time.Duration) {
	t, c := &s.sender, &s.comparison
	if c.roundsSinceTrial < c.trialInterval || c.latencyLimit > 0 || t.sentWeight > maxTrialWeight || s.calls[t.sentCount-1].signedAt != now {
		return
	}
	c.roundsSinceTrial, c.trialInterval = 0, min(2*c.trialInterval, maxTrialInterval)
	// A faster origin must save at least minLateAge, so a fast one needs no trial.
	latencyLimit := min(t.roundLatency.value/lateFactor, t.roundLatency.value-minLateAge)
	if target, found := s.origins.selectAlternative(now, t.origin); found && latencyLimit > 0 {
		s.startComparison(now, latencyLimit)
		c.target = target
		s.statistics.ResentRequests += t.sentCount
		for calls := range slices.Chunk(s.calls[:t.sentCount], clientapi.MaxSubmitRequests) {
			s.sendSubmit(target, copyRequests(calls))
		}
	}
}

// finishComparison takes a call that has just been confirmed.
func (s *Session) finishComparison(now time.Duration, call *Call) {
	c := &s.comparison
	if c.latencyLimit == 0 || call.signedAt < c.startAt {
		return
	}
	isFaster, isTrial := now-call.signedAt < c.latencyLimit, s.sender.isOrigin(c.suspect)
	c.latencyLimit = 0
	switch {
	case isFaster && isTrial:
		s.abandonOrigin(now, timeoutPenalty)
	case isFaster:
		s.origins.extendPenalty(now, c.suspect)
	case isTrial:
		s.origins.moveToBack(c.target)
	}
}
